"""R17: another cluster takes the address of a leader."""

from collections.abc import Iterator

import pytest
import scripted_node
from scripted_node import ScriptedNode

import varve
from varve.v1.cluster_pb2 import NodeIdentity
from varve.v1.service_pb2 import Response


@pytest.fixture
def former_leader(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> Iterator[ScriptedNode]:
    """Adds the step OWN_x: the response x from the client's cluster, whose status names this leader."""
    other = ScriptedNode()
    parse_response = scripted_node.parse_response

    def parse_own_response(text: str) -> Response:
        response = parse_response(text.removeprefix("OWN_"))
        if text.startswith("OWN_"):
            response.responder.MergeFrom(NodeIdentity(cluster_id="production", store_id="bucket"))
        if text == "OWN_EMPTY":
            response.cluster.shards.add(leader_address=other.address, leader_node_id="leader")
        return response

    monkeypatch.setattr(scripted_node, "parse_response", parse_own_response)
    node.scripts.update(get_cluster_status="OWN_EMPTY", commit="OWN_RECEIPT+replayed")
    yield other
    other.server.stop(None).wait()


@pytest.mark.parametrize(
    "foreign_response", ["WRONG_CLUSTER", "PERMISSION_DENIED", "UNAUTHENTICATED", "RECEIPT", "DATABASE_NOT_FOUND"]
)
def test_other_cluster_settles_no_call(node: ScriptedNode, former_leader: ScriptedNode, foreign_response: str) -> None:
    former_leader.scripts.update(commit=foreign_response, get_cluster_status="WRONG_CLUSTER")
    with varve.connect(node.address) as client:
        # The client uses the leader once its connection is ready.
        while not former_leader.requests["commit"]:
            assert client.get_database("acme").new_commit().commit().replayed

    assert former_leader.requests["commit"][0].receiver == NodeIdentity(cluster_id="production", node_id="leader")
    assert node.requests["commit"][0].receiver == NodeIdentity(cluster_id="production", store_id="bucket")


@pytest.mark.usefixtures("former_leader")
def test_client_with_cluster_id_sends_no_commit_to_other_cluster(node: ScriptedNode) -> None:
    with (
        varve.connect(node.address, timeout=2, cluster_id="0123456789abcdef") as client,
        pytest.raises(varve.RejectedError),
    ):
        client.get_database("acme").new_commit().commit()

    assert not node.requests["commit"]
