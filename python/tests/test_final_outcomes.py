"""Nothing commits after the outcome "cancelled"."""

import asyncio
import pickle

import pytest
from local_cluster import LocalCluster
from scripted_node import ScriptedNode

import varve
from varve._job import Job
from varve.v1.service_pb2 import Request, Response


def test_resolve_of_other_client_stops_call_that_has_sent_nothing(
    database: varve.Database, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    begin_run = Job.begin_run
    with varve.connect(cluster.endpoints) as supervisor, monkeypatch.context() as patch:

        async def begin_after_resolve(job: Job) -> None:
            outcome = await asyncio.to_thread(supervisor.get_database(database.name).resolve, idempotency_key="job")
            assert outcome.state is varve.OutcomeState.CANCELLED
            await begin_run(job)

        patch.setattr(Job, "begin_run", begin_after_resolve)
        with pytest.raises(varve.SupersededError) as error:
            database.get_table("events").append({"id": [1]}, idempotency_key="job")
    assert error.value.code == "SUPERSEDED"
    assert not database.get_table("events").append({"id": [1]}, idempotency_key="job").replayed


def test_drop_by_name_reads_its_target_once(node: ScriptedNode) -> None:
    node.scripts.update(get_snapshot="VERSION+17 VERSION+99", drop_database="NOT_LEADER RECEIPT")
    with varve.connect(node.address) as client:
        client.drop_database("acme")
    assert [request.drop_database.observed_version for request in node.requests["drop_database"]] == [17, 17]


@pytest.mark.parametrize("exists", [False, True])
def test_stalled_drop_by_name_spares_new_database(
    cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, exists: bool
) -> None:
    name = varve.generate_request_id()
    send_attempt = Job.send_attempt
    with varve.connect(cluster.endpoints) as client, varve.connect(cluster.endpoints) as operator:

        def replace_database() -> None:
            if exists:
                operator.drop_database(name)
            operator.create_database(name)

        async def send_after_replacement(job: Job, request: Request) -> Response:
            monkeypatch.undo()
            await asyncio.to_thread(replace_database)
            return await send_attempt(job, request)

        if exists:
            operator.create_database(name)
        monkeypatch.setattr(Job, "send_attempt", send_after_replacement)
        with pytest.raises(varve.NotFoundError, match="did not exist during this call"):
            client.drop_database(name)
        assert operator.get_database(name).get_snapshot().version == int(exists)


def test_drop_of_observed_version_spares_new_database(cluster: LocalCluster) -> None:
    name, request_id = varve.generate_request_id(), varve.generate_request_id()
    with varve.connect(cluster.endpoints) as client:
        observed_version = client.create_database(name).version
        assert not client.drop_database(name, observed_version=observed_version, request_id=request_id).replayed
        assert client.drop_database(name, request_id=request_id).replayed
        new_version = client.create_database(name).version
        with pytest.raises(varve.VersionConflictError):
            client.drop_database(name, observed_version=observed_version)
        assert client.drop_database(name, request_id=request_id).replayed
        assert client.drop_database(name, observed_version=new_version).version == new_version


def test_request_id_of_unsent_keyed_call_neither_denies_nor_repeats_its_job(
    database: varve.Database, node: ScriptedNode
) -> None:
    table = database.get_table("events")
    version = table.append({"id": [1]}, idempotency_key="job").version
    node.scripts["get_log_position"] = "SILENCE"
    with varve.connect(node.address) as client, pytest.raises(varve.UncertainOutcomeError) as error:
        client.get_database(database.name).new_commit(idempotency_key="job").commit(timeout=0.1)
    request_id = pickle.loads(pickle.dumps(error.value)).request_id

    commit = database.resolve(request_id=request_id).commit
    assert commit is not None
    assert commit.version == version
    # As plain text, the id has lost its key.
    with pytest.raises(varve.UncertainOutcomeError):
        database.resolve(request_id=str(request_id))
    with pytest.raises(varve.UncertainOutcomeError):
        table.append({"id": [1]}, request_id=str(request_id))
    assert table.append({"id": [1]}, request_id=request_id).replayed
    assert database.get_snapshot().version == version


def test_publication_and_hold_deletion_name_what_they_saw(node: ScriptedNode) -> None:
    node.scripts.update(
        get_snapshot="VERSION+17 VERSION+99", publish_branch="NOT_LEADER RECEIPT", delete_hold="NOT_LEADER RECEIPT"
    )
    with varve.connect(node.address) as client:
        client.get_database("acme").publish_branch("fix")
        client.get_database("acme").delete_hold("consumer")
    assert [request.database for request in node.requests["get_snapshot"]] == ["acme\x1ffix"]
    assert [request.publish_branch.observed_version for request in node.requests["publish_branch"]] == [17, 17]
    assert [request.log_position for request in node.requests["delete_hold"]] == [17, 17]
