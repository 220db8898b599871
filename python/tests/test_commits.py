import datetime as dt
import multiprocessing
from pathlib import Path

import pytest
from local_cluster import LocalCluster

import varve


def test_commits_and_reads_raw_blocks(database: varve.Database, cluster: LocalCluster) -> None:
    first = database.new_commit(idempotency_key="job").add_block("notes", b"one", b"metadata").commit()
    replay = database.new_commit(idempotency_key="job").add_block("notes", b"one", b"metadata").commit()
    database.new_commit().remove_block("notes", first.block_ids[0]).add_block("notes", b"").expect_version(1).commit()
    with pytest.raises(varve.VersionConflictError) as conflict:
        database.new_commit().drop_table("notes").expect_version(1).commit()
    with pytest.raises(varve.InvalidRequestError, match="raw blocks"):
        database.get_table("notes").append({"id": [1]})

    assert (replay.version, replay.replayed, conflict.value.current_version) == (1, True, 2)
    old, latest = database.get_snapshot(1), database.get_snapshot(dt.datetime.now())
    assert [(block.metadata, old.read_block("notes", block.id)) for block in old.list_blocks("notes")] == [
        (b"metadata", b"one")
    ]
    assert [latest.read_block("notes", block.id) for block in latest.list_blocks("notes")] == [b""]
    assert database.get_snapshot(0).list_tables() == []
    cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")
    with pytest.raises(varve.VersionExpiredError):
        old.list_tables()


def test_resolve_cancels_saved_id(database: varve.Database) -> None:
    committed_id, cancelled_id = varve.generate_request_id(), varve.generate_request_id()
    database.get_table("events").append({"id": [1]}, request_id=committed_id)

    assert database.get_table("events").append({"id": [1]}, request_id=committed_id).replayed
    assert database.resolve(request_id=committed_id).state is varve.OutcomeState.COMMITTED
    assert database.get_outcome(request_id=cancelled_id).state is varve.OutcomeState.NOT_FOUND
    assert database.resolve(request_id=cancelled_id).state is varve.OutcomeState.CANCELLED
    with pytest.raises(varve.RejectedError):
        database.get_table("events").append({"id": [2]}, request_id=cancelled_id)


def test_offset_fences_stale_consumer(database: varve.Database) -> None:
    events = database.get_table("events")
    events.append({"id": [0, 1]}, offsets={"orders/10": (0, 2)})
    with pytest.raises(varve.OffsetConflictError):
        events.append({"id": [0]}, offsets={"orders/10": (0, 1)})
    database.new_commit().add_block("notes", b"2").advance_offset("orders/10", 2, 3).commit()

    assert (database.get_offset("orders/10"), database.get_offset("orders/1")) == (3, 0)
    assert database.get_snapshot(1).list_offsets("orders/") == {"orders/10": 2}


def test_tls_and_tokens(tmp_path: Path) -> None:
    with LocalCluster(tmp_path, 10, 1, "--tls", "--store-profile=none") as cluster:
        ca_file, token_file = next(tmp_path.rglob("ca.crt")), next(tmp_path.rglob("admin.token"))
        with varve.connect(cluster.endpoints, ca_file=ca_file, token_file=token_file) as client:
            client.create_database("acme")
            assert client.get_database("acme").get_table("events").append({"id": [1]}).version == 1

        for client, code in [
            (varve.connect(cluster.endpoints, ca_file=ca_file, token="varve_" + 64 * "0"), "UNAUTHENTICATED"),
            (varve.connect(cluster.endpoints, tls=True, token_file=token_file, timeout=0.5), "UNREACHABLE"),
        ]:
            with client, pytest.raises(varve.RejectedError) as error:
                client.create_database("other")
            assert error.value.code == code


def test_clients_share_a_process(
    database: varve.Database, cluster: LocalCluster, caplog: pytest.LogCaptureFixture
) -> None:
    with varve.connect(cluster.endpoints) as other:
        futures = [handle.new_commit().commit_async() for handle in 200 * [database, other.get_database(database.name)]]

    assert len({future.result().version for future in futures}) == 400
    assert caplog.records == []


def test_forked_process_fails_at_once(database: varve.Database, cluster: LocalCluster) -> None:
    with multiprocessing.get_context("fork").Pool(1) as pool, pytest.raises(RuntimeError, match="spawn"):
        pool.apply_async(varve.connect, [cluster.endpoints]).get(60)
