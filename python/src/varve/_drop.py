"""Rule R19: a removal or a publication names the target that its caller saw."""

from varve._branches import join_name
from varve._job import Job
from varve.errors import VersionConflictError, create_rejection
from varve.results import CommitResult
from varve.v1 import failure_pb2 as failures
from varve.v1.branch_pb2 import PublishBranch
from varve.v1.commit_pb2 import DropDatabase
from varve.v1.history_pb2 import DeleteHold, DeleteTag
from varve.v1.read_pb2 import GetSnapshot
from varve.v1.service_pb2 import Request

# No database reaches this version, and no tag this id.
_ABSENT_VERSION = (1 << 63) - 1


async def drop_by_name(job: Job) -> CommitResult:
    """Reads the name once, and drops what it found.

    The drop is sent even if the database is absent, because an earlier run with the same request id may have
    dropped it. The leader then replays that run.
    """
    head = await job.send_first_read(Request(get_snapshot=GetSnapshot()), failures.DATABASE_NOT_FOUND)
    if head.failure.HasField("unfinished_restore_id"):
        drop = DropDatabase(unfinished_restore_id=head.failure.unfinished_restore_id)
        return await job.run_mutation(Request(drop_database=drop))
    version = _ABSENT_VERSION if head.HasField("failure") else head.snapshot.version
    drop = DropDatabase(observed_version=version, observed_import_id=head.snapshot.import_id)
    try:
        return await job.run_mutation(Request(drop_database=drop))
    except VersionConflictError:
        # The leader found a namesake, so the name had no database at some moment of this call.
        message = (
            f"Database '{job.database}' did not exist during this call. The one that was created since is unchanged"
        )
        failure = failures.Failure(code=failures.DATABASE_NOT_FOUND, outcome_class=failures.REFUSED, message=message)
        raise create_rejection(failure) from None


async def delete_tag_by_name(job: Job, name: str) -> CommitResult:
    """Like `drop_by_name`, for a tag."""
    read = Request(get_snapshot=GetSnapshot(tag=name))
    tag = await job.send_first_read(read, failures.DATABASE_NOT_FOUND, failures.TAG_NOT_FOUND)
    try:
        return await job.run_mutation(
            Request(delete_tag=DeleteTag(name=name, tag_id=tag.snapshot.tag_id or _ABSENT_VERSION))
        )
    except VersionConflictError:
        message = f"Tag '{name}' did not exist during this call. The one that was created since is unchanged"
        failure = failures.Failure(code=failures.TAG_NOT_FOUND, outcome_class=failures.REFUSED, message=message)
        raise create_rejection(failure) from None


async def delete_hold_by_name(job: Job, name: str) -> CommitResult:
    """Keeps a hold that is set after this call has read the log position."""
    await job.fetch_confirmed_position()
    return await job.run_mutation(Request(delete_hold=DeleteHold(name=name)))


async def publish_by_name(job: Job, publish: PublishBranch) -> CommitResult:
    """Like `drop_by_name`, for the branch of `publish`."""
    if not publish.HasField("branch_version"):
        read = Request(database=join_name(job.database, publish.branch), get_snapshot=GetSnapshot())
        head = await job.send_first_read(read, failures.DATABASE_NOT_FOUND)
        publish.observed_version = _ABSENT_VERSION if head.HasField("failure") else head.snapshot.version
    return await job.run_mutation(Request(publish_branch=publish))
