"""New request ids."""

import os
import random
import time

# os.urandom releases the interpreter lock, which costs a thread switch in a busy client.
_ID_RANDOM = random.Random()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_ID_RANDOM.seed)


def generate_request_id() -> str:
    """Returns a bare version 7 UUID, to save before a call. `Client.generate_request_id` also names the cluster."""
    bits = (time.time_ns() // 1_000_000) << 80 | _ID_RANDOM.getrandbits(80)
    digits = f"{bits & ~(0xF << 76 | 0x3 << 62) | 0x7 << 76 | 0x2 << 62:032x}"
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
