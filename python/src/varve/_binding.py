"""R17: ties a client to one cluster for its lifetime: the one that its caller declared, or the first that answers."""

import re

from varve._connection import create_failure_response
from varve.v1 import failure_pb2 as failures
from varve.v1.service_pb2 import Request, Response

_SCHEME = "varve://"


def parse_connection_string(text: str, cluster_id: str | None) -> tuple[list[str], str]:
    """Returns the addresses in `text`, and the cluster id that it or `cluster_id` declares, which may be empty."""
    endpoints = text.strip()
    if endpoints.startswith(_SCHEME) and "@" in endpoints:
        named_id, endpoints = endpoints.removeprefix(_SCHEME).split("@", 1)
        if cluster_id not in (None, named_id):
            raise ValueError(f"endpoints names cluster '{named_id}', but cluster_id is '{cluster_id}'")
        cluster_id = named_id
    addresses = list(dict.fromkeys(address.strip() for address in endpoints.split(",")))
    if not all(re.fullmatch(r"([\w.-]+|\[[\da-fA-F:.]+\]):\d{1,5}", address) for address in addresses):
        raise ValueError(f"endpoints is '{text}'; expected varve://CLUSTER_ID@HOST:PORT,... or HOST:PORT,...")
    if cluster_id is not None and not re.fullmatch(r"[0-9a-f]{16}", cluster_id):
        raise ValueError(f"cluster_id is '{cluster_id}'; expected 16 lowercase hexadecimal digits")
    return addresses, cluster_id or ""


class ClusterBinding:
    """Each request names the cluster, and a node of another refuses it."""

    def __init__(self, declared_id: str) -> None:
        self.cluster_id = declared_id
        self.is_declared = bool(declared_id)
        self.has_answer = False

    def add_cluster_id(self, request_id: str) -> str:
        """Returns `request_id` with the cluster's id, once that is known. Only this client may have sent it (R8)."""
        return f"{request_id}@{self.cluster_id}" if self.cluster_id and "@" not in request_id else request_id

    def set_receiver(self, request: Request) -> None:
        request.receiver.cluster_id = self.cluster_id
        request.receiver.is_learned = not self.is_declared

    def verify_response(self, address: str, response: Response) -> Response:
        """Returns the `response` from `address`, or a connection failure if it is not from this client's cluster."""
        if response.failure.code == failures.WRONG_CLUSTER:
            return self._describe_mismatch(failures.UNREACHABLE, address)
        if response.HasField("responder") or _reports_cluster_state(response):
            self.cluster_id = self.cluster_id or response.responder.cluster_id
            if response.responder.cluster_id != self.cluster_id:
                # A server that ignores the receiver may have executed the request.
                return self._describe_mismatch(failures.CONNECTION_LOST, address)
            self.has_answer = True
        return response

    def find_mismatch(self, answers: dict[str, Response]) -> Response | None:
        """Returns a failure if one of the `answers`, by address, is another cluster's. The binding was then chance."""
        for address, answer in answers.items():
            if answer.responder.cluster_id not in ("", self.cluster_id):
                return create_failure_response(
                    failures.WRONG_CLUSTER,
                    f"The endpoints belong to different clusters: one answers for {self.cluster_id}, and {address} for "
                    f"{answer.responder.cluster_id}. Correct them, or name the cluster: varve://CLUSTER_ID@HOST:PORT,...",
                )
        return None

    def _describe_mismatch(self, code: failures.FailureCode, address: str) -> Response:
        return create_failure_response(
            code,
            f"Cannot reach cluster {self.cluster_id} at {address}: another cluster answers there. "
            "A restore or a fork of the store makes a new cluster id",
        )


def _reports_cluster_state(response: Response) -> bool:
    """Returns false for the failures that a connection or a listener can produce before any identity is checked."""
    outcome_class = response.failure.outcome_class
    return not response.HasField("failure") or outcome_class in (failures.REFUSED, failures.IDENTITY_REUSED)
