"""R17: another cluster takes the address of a leader."""

from collections.abc import Iterator

import pytest
import scripted_node
from local_cluster import LocalCluster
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
            response.responder.MergeFrom(NodeIdentity(cluster_id="production"))
        if text == "OWN_EMPTY":
            response.cluster.shards.add(leader_address=other.address)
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

    for receiver in (former_leader, node):
        commit = receiver.requests["commit"][0]
        assert commit.receiver == NodeIdentity(cluster_id="production", is_learned=True)
        assert commit.request_id.endswith("@production")


@pytest.mark.usefixtures("former_leader")
def test_client_with_cluster_id_sends_no_commit_to_other_cluster(node: ScriptedNode) -> None:
    with (
        varve.connect(node.address, timeout=2, cluster_id="0123456789abcdef") as client,
        pytest.raises(varve.RejectedError),
    ):
        client.get_database("acme").new_commit().commit()

    assert not node.requests["commit"]


@pytest.mark.parametrize("endpoints", ["varve://a:1", "varve://@a:1", "varve://0123@a:1", "0123456789abcdef@a:1"])
def test_malformed_connection_string_is_refused(endpoints: str) -> None:
    with pytest.raises(ValueError, match="expected"):
        varve.connect(endpoints)


def test_connection_string_declares_the_cluster(cluster: LocalCluster, node: ScriptedNode) -> None:
    status = cluster.run_command("status")
    with varve.connect(status["connection_string"]) as client:
        request_id = client.generate_request_id()
        assert request_id.endswith("@" + status["cluster_id"])
        assert client.create_database("declared", request_id=request_id).request_id == request_id
    with pytest.raises(ValueError, match="names cluster"):
        varve.connect(status["connection_string"], cluster_id="0123456789abcdef")

    with (
        varve.connect(f"varve://0123456789abcdef@{node.address}", timeout=0.5) as client,
        pytest.raises(varve.VarveError),
    ):
        client.create_database("acme")
    assert node.requests["get_cluster_status"][0].receiver == NodeIdentity(cluster_id="0123456789abcdef")


def test_first_request_id_names_the_cluster(cluster: LocalCluster) -> None:
    with varve.connect(cluster.endpoints) as client:
        request_id = client.create_database("first-id").request_id
        assert request_id.endswith("@" + cluster.run_command("status")["cluster_id"])
        with pytest.raises(varve.UncertainOutcomeError, match="another cluster"):
            client.get_database("first-id").resolve(request_id=varve.generate_request_id() + "@0123456789abcdef")


@pytest.mark.usefixtures("former_leader")
def test_endpoints_of_two_clusters_get_no_mutation(cluster: LocalCluster, node: ScriptedNode) -> None:
    with (
        varve.connect(f"{cluster.endpoints},{node.address}") as client,
        pytest.raises(varve.RejectedError, match="different clusters"),
    ):
        client.create_database("ambiguous")

    assert not node.requests["create_database"]
    with varve.connect(cluster.endpoints) as client, pytest.raises(varve.NotFoundError):
        client.get_database("ambiguous").get_snapshot()
