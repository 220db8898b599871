#!/usr/bin/env python3
"""Commits each file exactly once over HTTP/JSON, however often it is killed and run again.

It follows the retry rules in docs/protocol.md. For a secured cluster, pass https:// URLs and set
VARVE_CACERT and VARVE_TOKEN_FILE. Nodes that listen beyond loopback also need --cluster-id.
"""

import argparse
import base64
import http.client
import json
import os
import random
import ssl
import sys
import time
import uuid
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

ATTEMPT_TIMEOUT_SECONDS = 5.0
TRANSIENT_CODES = {
    "CONNECTION_LOST",
    "LEADERSHIP_LOST",
    "NOT_LEADER",
    "OVERLOADED",
    "STORE_UNAVAILABLE",
    "TIMEOUT",
    "UNREACHABLE",
    "WRONG_CLUSTER",
}


class JobError(Exception):
    """A job that did not return a commit. The exit codes are those of the command line."""

    exit_code: int


class RejectedError(JobError):
    """No attempt of the job had an effect, and none will."""

    exit_code = 1


class UncertainOutcomeError(JobError):
    """The job may have committed. Running it again with the same key is safe."""

    exit_code = 4


class AlreadyCommittedError(JobError):
    """The key was committed with other content."""

    exit_code = 5


class SupersededError(JobError):
    """This run had no effect, but another may commit the job. Run it again with the same key, and do not resolve it."""

    exit_code = 6


def generate_request_id(cluster_id: str) -> str:
    """Returns a version 7 UUID that only this cluster runs."""
    random_bits = uuid.uuid4().int & ((1 << 76) - 1)
    return f"{uuid.UUID(int=(time.time_ns() // 1_000_000) << 80 | 7 << 76 | random_bits)}@{cluster_id}"


class Client:
    def __init__(self, urls: list[str], cluster_id: str, timeout_seconds: float) -> None:
        self._urls = [urlsplit(url) for url in urls]
        self._timeout_seconds = timeout_seconds
        # Without a cluster_id, the first answer supplies it. No other cluster may execute a later request.
        self._receiver: Json = {"cluster_id": cluster_id, "is_learned": not cluster_id}
        # By database, the latest position in a response. A store that was rolled back lacks it.
        self._witnessed_positions: dict[str, list[Json]] = {}
        self._token_file = os.environ.get("VARVE_TOKEN_FILE")
        self._tls = ssl.create_default_context(cafile=os.environ.get("VARVE_CACERT"))
        # A token must not travel in clear text.
        schemes = ["https"] if self._token_file else ["http", "https"]
        if any(url.scheme not in schemes for url in self._urls):
            raise ValueError(f"URLs are {urls}; expected the scheme {' or '.join(schemes)}")

    def commit_block(self, database: str, key: str, table: str, content: bytes) -> Json:
        """Returns the response with the job's receipt, or raises a JobError."""
        start_time = time.monotonic()
        position = self._send_request("get_log_position", {"database": database})
        elapsed_us = int((time.monotonic() - start_time) * 1.001e6)
        if "failure" in position:
            # An earlier run may have committed the job.
            raise UncertainOutcomeError(position["failure"]["message"])
        job = {"database": database, "idempotency_key": key}
        block = {"uncompressed_data": base64.b64encode(content).decode()}
        request: Json = {
            **job,
            "request_id": generate_request_id(self._receiver["cluster_id"]),
            "log_position": position["log_status"]["log_position"],
            "changes": [{"table": table, "added_blocks": [block]}],
        }
        if "shard_time_us" in position["log_status"]:
            request["run_start"] = {"shard_time_us": int(position["log_status"]["shard_time_us"]) - elapsed_us}
        response = self._send_request("commit", request)
        if "failure" in response:
            raise self._classify_failure(job, response["failure"])
        return response

    def _classify_failure(self, job: Json, failure: Json) -> JobError:
        outcome_class, message = failure["outcome_class"], failure["message"]
        if failure["code"] == "SUPERSEDED":
            return SupersededError(message)
        if outcome_class == "IDENTITY_REUSED":
            return AlreadyCommittedError(message)
        if outcome_class == "REFUSED" and int(failure["log_position"]) != 0:
            return RejectedError(message)
        if outcome_class in ("REFUSED", "INVALID"):
            # This request had no effect, but another one with its key may have.
            resolution = self._send_request("resolve", job)
            state = resolution.get("outcome", {}).get("state")
            if state in ("CANCELLED", "REFUSED") or resolution.get("failure", {}).get("code") == "DATABASE_NOT_FOUND":
                return RejectedError(message)
            if state == "COMMITTED" and outcome_class == "INVALID":
                return AlreadyCommittedError(f"The key is committed, and this request is invalid: {message}")
        return UncertainOutcomeError(message)

    def _send_request(self, operation: str, request: Json) -> Json:
        """Sends identical bytes to each node in turn, until a final response or the timeout."""
        positions = self._witnessed_positions.get(request["database"], [])
        body = json.dumps({**request, "receiver": self._receiver, "witnessed_positions": positions}).encode()
        deadline = time.monotonic() + self._timeout_seconds
        backoff_seconds = 0.01
        while True:
            response = self._send_attempt(operation, body)
            if "responder" in response:
                self._receiver["cluster_id"] = response["responder"]["cluster_id"]
            if "epoch_position" in response:
                self._witnessed_positions[request["database"]] = [response["epoch_position"]]
            failure = response.get("failure", {})
            if failure.get("code") not in TRANSIENT_CODES or time.monotonic() >= deadline:
                return response
            self._urls.append(self._urls.pop(0))
            time.sleep(max(backoff_seconds, failure.get("retry_delay_ms", 0) / 1000) * random.uniform(1, 2))
            backoff_seconds = min(2 * backoff_seconds, 0.5)

    def _send_attempt(self, operation: str, body: bytes) -> Json:
        url = self._urls[0]
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=ATTEMPT_TIMEOUT_SECONDS)
        )
        try:
            headers = {"Content-Type": "application/json"}
            if self._token_file:
                headers["Authorization"] = f"Bearer {Path(self._token_file).read_text().strip()}"
            connection.request("POST", f"/v1/{operation}", body, headers)
            response = json.load(connection.getresponse())
            # A proxy's error page is not a node's answer, even if it is JSON.
            if isinstance(response, dict) and "replayed" in response:
                return response
            reason = "the body is not a Response"
        except (OSError, http.client.HTTPException, json.JSONDecodeError, UnicodeError) as error:
            reason = str(error)
        finally:
            connection.close()
        message = f"No response from {url.netloc}: {reason}"
        return {"failure": {"outcome_class": "UNCERTAIN", "code": "CONNECTION_LOST", "message": message}}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("database")
    parser.add_argument("table")
    parser.add_argument("files", nargs="+", type=Path, help="the table and each path form an idempotency key")
    parser.add_argument("--urls", default="http://127.0.0.1:8400", help="comma-separated URLs of nodes")
    parser.add_argument("--cluster-id", default=os.environ.get("VARVE_CLUSTER_ID", ""), help="from `varve status`")
    parser.add_argument("--timeout", type=float, default=30, help="seconds for each request and its re-sends")
    arguments = parser.parse_args()
    try:
        client = Client(arguments.urls.split(","), arguments.cluster_id, arguments.timeout)
    except (OSError, ValueError) as error:
        parser.error(str(error))
    for path in arguments.files:
        key = f"{arguments.table}:{path}"
        try:
            response = client.commit_block(arguments.database, key, arguments.table, path.read_bytes())
        except OSError as error:
            parser.error(str(error))
        except JobError as error:
            print(f"{key}: {type(error).__name__}: {error}", file=sys.stderr)
            return error.exit_code
        version = int(response["receipt"]["version"])
        print(json.dumps({"key": key, "version": version, "replayed": response["replayed"]}), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
