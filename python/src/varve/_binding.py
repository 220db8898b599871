"""R17: binds a client to the cluster and the store of its first answer, for its lifetime."""

from varve._connection import create_failure_response
from varve.v1 import failure_pb2 as failures
from varve.v1.cluster_pb2 import NodeIdentity
from varve.v1.service_pb2 import Request, Response


class ClusterBinding:
    def __init__(self, endpoints: list[str], cluster_id: str) -> None:
        self.is_bound = False
        self._endpoints = endpoints
        # Nodes of release 0.3.0 report no store id.
        self._cluster_id, self._store_id = cluster_id, ""
        # What the cluster has reported for each address. None denotes a node of release 0.3.0.
        self._nodes: dict[str, NodeIdentity | None] = {}
        self._responders: dict[str, NodeIdentity] = {}

    def set_receiver(self, request: Request, address: str, is_last_resort: bool) -> None:
        request.ClearField("receiver")
        node = self._nodes.get(address, NodeIdentity())
        if address not in self._nodes:
            # An endpoint that no node advertises may be a load balancer for any of them.
            node = None if None in self._nodes.values() else self._responders.get(address, node)
        if self._store_id and node is not None:
            request.receiver.cluster_id = self._cluster_id
            request.receiver.node_id = node.node_id
            # Two stores can have one URI, so an endpoint must report a restart at a learned address, if any answers.
            if address in self._endpoints or not node.node_id or is_last_resort:
                request.receiver.store_id = node.store_id or self._store_id
        elif not request.request_id:
            # A node of release 0.3.0 includes unknown fields in the digest of a mutation.
            request.receiver.cluster_id = self._cluster_id

    def verify_response(self, request: Request, address: str, response: Response) -> Response:
        """Returns `response`, or a connection failure if it is not from this client's cluster."""
        if response.failure.code == failures.WRONG_CLUSTER:
            return self._describe_mismatch(address)
        if response.HasField("responder") or _reports_cluster_state(response):
            if not (request.receiver.store_id or request.receiver.node_id):
                if response.HasField("responder") and address in self._nodes:
                    self._nodes[address] = self._nodes[address] or NodeIdentity()
                if not self._try_bind(response):
                    return self._describe_mismatch(address, was_executed=not request.HasField("receiver"))
            elif not response.HasField("responder"):
                message = f"The node at {address} did not confirm that it belongs to the cluster"
                return create_failure_response(failures.CONNECTION_LOST, message)
            else:
                (self._nodes if address in self._nodes else self._responders)[address] = NodeIdentity(
                    store_id=response.responder.store_id, node_id=response.responder.node_id
                )
            self._record_nodes(response)
        return response

    def _try_bind(self, response: Response) -> bool:
        cluster_id = response.responder.cluster_id or response.cluster.cluster_id or self._cluster_id
        store_id = response.responder.store_id or self._store_id
        if self._cluster_id not in ("", cluster_id) or self._store_id not in ("", store_id):
            return False
        self._cluster_id, self._store_id, self.is_bound = cluster_id, store_id, True
        return True

    def _record_nodes(self, response: Response) -> None:
        if response.HasField("cluster"):
            for node in response.cluster.nodes:
                identity = NodeIdentity(store_id=node.store_id, node_id=node.id)
                self._nodes[node.address] = identity if node.store_id else None
            for shard in response.cluster.shards:
                self._record_node_id(shard.leader_address, shard.leader_node_id)
        self._record_node_id(response.leader_address, response.leader_node_id)

    def _record_node_id(self, address: str, node_id: str) -> None:
        if node_id:
            node = self._nodes[address] = self._nodes.get(address) or NodeIdentity()
            node.node_id = node_id

    def _describe_mismatch(self, address: str, was_executed: bool = False) -> Response:
        return create_failure_response(
            failures.CONNECTION_LOST if was_executed else failures.UNREACHABLE,
            f"Cannot reach cluster {self._cluster_id} at {address}: another cluster or store answers there. "
            "After a restore or a move of the store, create a new client",
        )


def _reports_cluster_state(response: Response) -> bool:
    """Returns false for the failures that a connection or a listener can produce before any identity is checked."""
    outcome_class = response.failure.outcome_class
    return not response.HasField("failure") or outcome_class in (failures.REFUSED, failures.IDENTITY_REUSED)
