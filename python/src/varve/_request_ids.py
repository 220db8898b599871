"""New request ids."""

import os
import random
import time

# os.urandom releases the interpreter lock, which costs a thread switch in a busy client.
_ID_RANDOM = random.Random()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_ID_RANDOM.seed)

# The fourth group of a keyed call's UUID, as in Java's `RequestId.toKeyedId`.
_KEYED_MARKER = "e000"


class KeyedRequestId(str):
    """The id of a keyed call. It brings the key along, because another run may have committed the job."""

    idempotency_key: str


def attach_key(request_id: str, idempotency_key: str | None) -> str:
    if idempotency_key is None:
        return request_id
    keyed_id = KeyedRequestId(request_id)
    keyed_id.idempotency_key = idempotency_key
    return keyed_id


def select_key(idempotency_key: str | None, request_id: str | None) -> str | None:
    """Returns `idempotency_key`, or else the key of the call that `request_id` came from."""
    if idempotency_key is None and isinstance(request_id, KeyedRequestId):
        return request_id.idempotency_key
    return idempotency_key


def generate_keyed_request_id() -> str:
    """Returns an id for which a leader that has no record of it answers only together with its key."""
    groups = generate_request_id().split("-")
    groups[3] = _KEYED_MARKER
    return "-".join(groups)


def generate_request_id() -> str:
    """Returns a bare version 7 UUID, to save before a call. `Client.generate_request_id` also names the cluster."""
    bits = (time.time_ns() // 1_000_000) << 80 | _ID_RANDOM.getrandbits(80)
    digits = f"{bits & ~(0xF << 76 | 0x3 << 62) | 0x7 << 76 | 0x2 << 62:032x}"
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
