"""Appends the numbers from 0 on, in batches of random sizes, and prints the outcome of each batch."""

import random
import sys

import varve


def consume_partition(endpoints: str, partition: str, seed: int) -> None:
    generator = random.Random(seed)
    # With the short timeout, some calls end with an uncertain outcome.
    with varve.connect(endpoints, timeout=generator.choice([0.3, 30])) as client:
        database = client.get_database("stream")
        position = None
        while True:
            batch = generator.getrandbits(63)
            try:
                if position is None:
                    position = database.get_offset(partition)
                count = generator.choice([1, 7, 100, 2000])
                rows = {
                    "source": count * [partition],
                    "number": range(position, position + count),
                    "batch": count * [batch],
                }
                database.get_table("events").append(
                    rows,
                    offsets={partition: (position, position + count)},
                    idempotency_key=generator.choice([None, str(batch)]),
                )
                position += count
                print(batch, "committed", flush=True)
            except varve.RejectedError:
                position = None
                print(batch, "rejected", flush=True)
            except varve.UncertainOutcomeError:
                position = None
                print(batch, "uncertain", flush=True)


if __name__ == "__main__":
    consume_partition(sys.argv[1], sys.argv[2], int(sys.argv[3]))
