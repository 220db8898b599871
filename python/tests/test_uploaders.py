"""A leader names other nodes that upload the blocks of a database."""

import random
import time

import pytest
import scripted_node
from scripted_node import ScriptedNode

import varve
from varve.v1.service_pb2 import Response


def test_sends_only_large_commits_to_named_uploader(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    uploader = ScriptedNode()
    parse_response = scripted_node.parse_response

    def add_addresses(text: str) -> Response:
        response = parse_response(text)
        if text == "RECEIPT":
            response.uploader_addresses.append(uploader.address)
        elif text == "EMPTY":
            response.cluster.shards.add(leader_address=node.address)
        return response

    monkeypatch.setattr(scripted_node, "parse_response", add_addresses)
    node.scripts["commit"] = uploader.scripts["commit"] = "RECEIPT"
    block = random.Random(1).randbytes(64 << 10)
    try:
        with varve.connect(node.address) as client:
            database = client.get_database("acme")
            # The client uses the uploader once its connection is ready.
            deadline = time.monotonic() + 60
            while not uploader.requests["commit"]:
                assert time.monotonic() < deadline, "No commit reached the uploader"
                database.new_commit().add_block("events", block).commit()
            leader_commit_count = len(node.requests["commit"])

            database.new_commit().add_block("events", block).commit()
            database.new_commit().add_block("events", b"small").commit()

        assert len(uploader.requests["commit"]) == 2
        assert len(node.requests["commit"]) == leader_commit_count + 1
    finally:
        uploader.server.stop(None).wait()
