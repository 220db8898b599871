"""The Java library in another process, through SqlDriver.java."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

from local_cluster import PROJECT_DIRECTORY


class JavaError(Exception):
    """The library refused the statement."""


class JavaDriver:
    def __init__(self, directory: Path, endpoints: str, database: str) -> None:
        settings = subprocess.run(
            [PROJECT_DIRECTORY / "bin/varve", "--version"],
            env=os.environ | {"VARVE_JAVA_OPTS": "-XshowSettings:properties"},
            capture_output=True,
            text=True,
            check=True,
        ).stderr
        [java_home] = re.findall(r"java\.home = (.*)", settings)
        [library_directory] = re.findall(r"(/.*)/varve-sql-[^/]*\.jar", settings)
        class_path = f"{directory}:{library_directory}/*"
        source = shutil.copy(Path(__file__).with_name("SqlDriver.java"), directory)
        # The empty source path hides the Java sources in the jars.
        subprocess.run(
            [f"{java_home}/bin/javac", "-proc:none", "-sourcepath", "", "-cp", class_path, source], check=True
        )
        options = [f"@{PROJECT_DIRECTORY}/conf/{role}.jvm.options" for role in ("common", "client")]
        self._process = subprocess.Popen(
            [f"{java_home}/bin/java", *options, "-Xmx512m", "-cp", class_path, "SqlDriver", endpoints, database],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )

    def run_query(self, query: str) -> list[tuple[Any, ...]]:
        return self._run_statement(query=query)

    def delete_rows(self, table: str, predicate: str) -> None:
        self._run_statement(table=table, predicate=predicate)

    def close(self) -> None:
        self._process.communicate()

    def _run_statement(self, **statement: str) -> list[tuple[Any, ...]]:
        assert self._process.stdin is not None
        assert self._process.stdout is not None
        self._process.stdin.write(json.dumps(statement).encode() + b"\n")
        self._process.stdin.flush()
        reply = json.loads(self._process.stdout.readline())
        if "error" in reply:
            raise JavaError(reply["error"])
        return list(map(tuple, reply["rows"]))
