"""A cluster of separate processes, through the command line."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any, Self

PROJECT_DIRECTORY = Path(__file__).parents[2]
BASE_PORT = int(os.getenv("VARVE_TEST_BASE_PORT", "11510"))


class LocalCluster:
    def __init__(self, directory: Path, port_offset: int, node_count: int, *options: str) -> None:
        self.directory = directory
        self.environment: dict[str, str] = {}
        base_port = BASE_PORT + port_offset
        self.endpoints = ",".join(f"127.0.0.1:{base_port + index}" for index in range(node_count))
        self._up_options = (f"--dir={directory}", f"--base-port={base_port}", f"--nodes={node_count}", *options)

    def __enter__(self) -> Self:
        self.run_command("up", "--detach", "--shards=4", *self._up_options)
        return self

    def __exit__(self, *exception: object) -> None:
        self.run_command("down", f"--dir={self.directory}")

    def run_command(self, *arguments: str) -> dict[str, Any]:
        process = subprocess.run(
            [PROJECT_DIRECTORY / "bin/varve", *arguments, "--output=json"],
            env=os.environ | {"VARVE_ENDPOINTS": self.endpoints} | self.environment,
            stdout=subprocess.PIPE,
            check=True,
        )
        return dict(json.loads(process.stdout))
