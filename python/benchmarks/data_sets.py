"""Generated tables, and the queries of a dashboard on each."""

from pathlib import Path
from typing import NamedTuple

import duckdb

FILE_COUNT = 90
AREAS = "SELECT 'area-' || range AS area, range % 3 AS zone FROM range(16)"


class DataSet(NamedTuple):
    row_count: int
    columns: str
    """A select list over the row number `n` and its `share` of all rows."""
    queries: dict[str, str]
    compared_queries: list[str]
    """Those that other table formats run too."""
    key: str
    deleted_rows: str
    """A predicate for a few hundred scattered rows."""

    def select_rows(self, numbers: str, row_count: int) -> str:
        """Returns a query of the rows whose numbers the table function `numbers` gives."""
        return f"SELECT {self.columns} FROM (SELECT n, n / {row_count} AS share FROM {numbers} AS numbers(n))"


def create_orders() -> DataSet:
    """Narrow rows of 90 days, in time order."""
    day = "placed >= '2027-02-10' AND placed < '2027-02-11'"
    totals = "SELECT count(*), sum(price) FROM t WHERE "
    return DataSet(
        20_000_000,
        """n AS id, TIMESTAMP '2027-01-01' + to_microseconds((share * 90 * 86400e6)::BIGINT) AS placed,
        (hash(n, 'buyer') % 200000)::BIGINT AS buyer, 'area-' || buyer % 16 AS area,
        ['new', 'packed', 'sent', 'refunded'][(hash(n, 'state') % 4)::INTEGER + 1] AS state,
        'item-' || hash(n, 'item') % 50000 AS item, (hash(n, 'units') % 9 + 1)::INTEGER AS units,
        ((hash(n, 'price') % 50000)::INTEGER * 0.01)::DECIMAL(12, 2) AS price, buyer || '@example.org' AS contact""",
        {
            "constant": "SELECT 1",
            "all_days": "SELECT area, sum(price) FROM t WHERE placed < '2027-03-31' GROUP BY area ORDER BY area",
            "day": totals + day,
            "day_cast": totals + "placed::DATE = '2027-02-10'",
            "day_interval": totals + "placed BETWEEN DATE '2027-02-11' - INTERVAL 1 DAY AND DATE '2027-02-11'",
            "day_join": f"SELECT zone, sum(price) FROM t JOIN areas USING (area) WHERE {day} GROUP BY 1 ORDER BY 1",
            "day_cte": f"WITH selected AS (FROM t WHERE {day}) SELECT count(*), sum(price) FROM selected",
            "latest": "FROM t ORDER BY placed DESC LIMIT 20",
            "latest_refunds": "FROM t WHERE state = 'refunded' ORDER BY placed DESC LIMIT 20",
            "buyer": "FROM t WHERE buyer = 777 ORDER BY id",
            "id": "FROM t WHERE id = 100000",
            "id_list": "FROM t WHERE id IN (100000, 100001, 100002, 100003, 100004, 100005) ORDER BY id",
        },
        ["all_days", "day", "buyer", "id"],
        "id",
        "buyer = 777",
    )


def create_profiles() -> DataSet:
    """Rows of about 600 bytes in 45 columns, with text keys, in no order."""
    measures = ", ".join(f"(hash(n, {index}) % 100000) / 100 AS measure_{index}" for index in range(30))
    labels = ", ".join(f"'label-' || hash(n, {index}, 'label') % 3000 AS label_{index}" for index in range(10))
    return DataSet(
        2_000_000,
        f"""md5(n::VARCHAR) AS key, 'org-' || hash(n, 'org') % 5000 AS organization, 'area-' || hash(n) % 16 AS area,
        TIMESTAMP '2020-01-01' + to_seconds((hash(n, 'seen') % 200000000)::BIGINT) AS seen,
        sha256(n || 'a') || sha256(n || 'b') AS notes, {measures}, {labels}""",
        {
            "all_rows": "SELECT area, max(measure_3) FROM t GROUP BY area ORDER BY area",
            "key": "FROM t WHERE key = md5('100000')",
            "key_list": "FROM t WHERE key IN (md5('1'), md5('20'), md5('300'), md5('4000'), md5('50000')) ORDER BY key",
            "key_prefix": "SELECT count(*), max(measure_1) FROM t WHERE key LIKE 'abc%'",
            "organization": "FROM t WHERE organization = 'org-42' ORDER BY key",
            "latest": "FROM t ORDER BY seen DESC, key LIMIT 20",
        },
        ["all_rows", "key", "organization"],
        "key",
        "organization = 'org-42'",
    )


DATA_SETS = {"orders": create_orders, "profiles": create_profiles}


def write_files(
    connection: duckdb.DuckDBPyConnection, data_set: DataSet, row_count: int, directory: Path
) -> list[Path]:
    files = [directory / f"part-{index:02}.parquet" for index in range(FILE_COUNT)]
    for index, file in enumerate(files):
        numbers = f"range({index * row_count // FILE_COUNT}, {(index + 1) * row_count // FILE_COUNT})"
        connection.sql(data_set.select_rows(numbers, row_count)).write_parquet(str(file), compression="zstd")
    return files
