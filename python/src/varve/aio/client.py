"""The entry point."""

import math
import os
from collections.abc import Generator
from typing import Self

from varve._append import MetadataCache
from varve._binding import parse_connection_string
from varve._connection import Credentials, FilePath
from varve._drop import drop_by_name
from varve._router import Router
from varve._runner import AsyncioRunner, Runner
from varve._session import Session
from varve.aio.database import Database
from varve.results import CommitResult
from varve.v1.commit_pb2 import CreateDatabase, DropDatabase
from varve.v1.service_pb2 import Request


class Client:
    """Connections to one cluster. All tasks and event loops of a process can share one client."""

    def __init__(self, runner: Runner) -> None:
        self._runner = runner
        self._cache = MetadataCache()

    def __await__(self) -> Generator[object, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    def generate_request_id(self) -> str:
        """Returns a new id, to save before a call. It names the cluster, so no other can run it again or deny it.

        It is a bare UUID only if the endpoints had no cluster id and no node has answered yet.
        """
        return self._runner.session.router.generate_request_id()

    def get_database(self, name: str) -> Database:
        """Returns a handle, and sends no request."""
        return Database(self._runner, self._cache, name)

    async def create_database(
        self, name: str, *, request_id: str | None = None, timeout: float | None = None
    ) -> CommitResult:
        return await self._run_mutation(name, request_id, timeout, Request(create_database=CreateDatabase()))

    async def drop_database(
        self,
        name: str,
        *,
        observed_version: int | None = None,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> CommitResult:
        """Drops the database that this call finds under `name`.

        With `observed_version`, the latest version that the caller saw, it raises `VersionConflictError` if the name
        has another database by now.
        """
        if observed_version is None:
            job = self._runner.create_job(name, None, request_id, timeout)
            return await self._runner.run_mutation(job, lambda: drop_by_name(job))
        if observed_version < 0:
            raise ValueError(f"observed_version is {observed_version}; expected at least 0")
        request = Request(drop_database=DropDatabase(observed_version=observed_version))
        return await self._run_mutation(name, request_id, timeout, request)

    async def close(self) -> None:
        """Waits for the pending calls, and closes the connections."""
        await self._runner.wait_for_future(self._runner.session.start_close())

    async def _run_mutation(
        self, database: str, request_id: str | None, timeout: float | None, request: Request
    ) -> CommitResult:
        job = self._runner.create_job(database, None, request_id, timeout)
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))


def connect(
    endpoints: str | None = None,
    *,
    timeout: float = 30,
    tls: bool = False,
    ca_file: FilePath | None = None,
    token: str | None = None,
    token_file: FilePath | None = None,
    cluster_id: str | None = None,
) -> Client:
    """Returns a client, which connects at its first call. The arguments are those of `varve.connect`."""
    return Client(AsyncioRunner(create_session(endpoints, timeout, tls, ca_file, token, token_file, cluster_id)))


def create_session(
    endpoints: str | None,
    timeout: float,
    tls: bool,
    ca_file: FilePath | None,
    token: str | None,
    token_file: FilePath | None,
    cluster_id: str | None,
) -> Session:
    if endpoints is None:
        endpoints = os.getenv("VARVE_ENDPOINTS") or "127.0.0.1:7400"
    if cluster_id is None:
        cluster_id = os.getenv("VARVE_CLUSTER_ID") or None
    addresses, cluster_id = parse_connection_string(endpoints, cluster_id)
    if not 0 < timeout < math.inf:
        raise ValueError(f"timeout is {timeout}; expected a positive number of seconds")
    if token is not None and token_file is not None:
        raise ValueError("Both token and token_file are set")
    if token is None and token_file is None:
        token, token_file = os.getenv("VARVE_TOKEN") or None, os.getenv("VARVE_TOKEN_FILE") or None
    credentials = Credentials(tls, ca_file or os.getenv("VARVE_CACERT"), token, token_file)
    credentials.read_certificates()
    credentials.read_headers()
    return Session(Router(addresses, credentials, timeout, cluster_id))
