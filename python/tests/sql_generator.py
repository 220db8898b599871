"""Values of every column type, and seeded predicates and queries on them."""

import random
from collections.abc import Mapping, Sequence
from typing import NamedTuple

UNITS = ("hour", "day", "week", "month", "year")


class TypedColumn(NamedTuple):
    sql_type: str
    values: list[str]
    """The texts of eight values, in ascending order."""
    operands: Mapping[str, Sequence[str]]
    """Expressions of the column X, each with constants to compare it with."""


def quote(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


NUMBERS = ["-1", "0", "2", "2.5", "50", "100", "127", "300", "1e3", "5000000000", "40 + 60"]
NUMBER_OPERANDS = dict.fromkeys(["X", "TRY_CAST(X AS TINYINT)", "TRY(X::SMALLINT)", "X::DOUBLE"], NUMBERS)
INTEGER_OPERANDS = NUMBER_OPERANDS | dict.fromkeys(["X // 2", "X % 3", "X::HUGEINT // 4 * 3 - 1"], NUMBERS[:3])
DAYS = ["1969-12-31", "2026-12-31", "2027-01-01", "2027-01-04", "2027-01-08", "2027-01-10", "2027-02-01"]
TIMES = [
    "DATE '2027-01-04'",
    "DATE '2027-01-01' + 9",
    "TIMESTAMP '2027-01-08 00:00:00'",
    "TIMESTAMP '2027-01-08 05:00:00'",
    "TIMESTAMP '2027-02-01' - INTERVAL 1 MONTH",
    "'1969-12-31'",
]
TIME_OPERANDS: dict[str, Sequence[str]] = {
    **dict.fromkeys(["X", "X::DATE", "X + INTERVAL 1 DAY", *(f"date_trunc('{unit}', X)" for unit in UNITS)], TIMES),
    **dict.fromkeys(["year(X)", "extract(year FROM X)"], ("40", "44", "50", "2026", "2027")),
}
TEXTS = ["", "10", "9", "B", "a", "a%b", "ab", "é"]


def create_time_column(sql_type: str, first_value: str, time: str) -> TypedColumn:
    values = [first_value, *(day + time * (index % 2) for index, day in enumerate(DAYS))]
    return TypedColumn(sql_type, values, TIME_OPERANDS)


def create_plain_column(
    sql_type: str, values: list[str], operands: Mapping[str, Sequence[str]] | None = None
) -> TypedColumn:
    return TypedColumn(sql_type, (values * 8)[:8], {"X": list(map(quote, values)), **(operands or {})})


COLUMNS = {
    "flag": create_plain_column("BOOLEAN", ["false", "true"]),
    "tiny": TypedColumn("TINYINT", ["-128", "-1", "0", "2", "5", "50", "100", "127"], INTEGER_OPERANDS),
    "number": TypedColumn("INTEGER", ["-70000", "0", "1", "5", "100", "127", "300", "70000"], INTEGER_OPERANDS),
    "big": TypedColumn("BIGINT", f"-1 0 2 5 100 300 5000000000 {2**63 - 1}".split(), INTEGER_OPERANDS),
    "unsigned": TypedColumn("UBIGINT", f"0 1 2 5 100 300 {2**63} {2**64 - 1}".split(), INTEGER_OPERANDS),
    "huge": TypedColumn("HUGEINT", f"-1 0 2 4 5 100 300 {2**127 - 1}".split(), INTEGER_OPERANDS),
    "uhuge": create_plain_column("UHUGEINT", f"0 2 4 5 9 10 100 {2**128 - 1}".split(), {"X // 2": ["2"]}),
    "bignum": create_plain_column("BIGNUM", f"-10 -9 0 9 10 50 100 {10**50}".split()),
    "amount": TypedColumn("DECIMAL(12,2)", ["-1.25", "0", "0.1", "2", "2.5", "99.5", "100", "300"], NUMBER_OPERANDS),
    "wide": TypedColumn("DECIMAL(38,18)", ["-1.25", "0", "0.1", "2", "2.5", "99.5", "100", "300"], NUMBER_OPERANDS),
    "single": TypedColumn("FLOAT", ["-inf", "-1", "0", "2.5", "100", "300", "inf", "nan"], NUMBER_OPERANDS),
    "score": TypedColumn("DOUBLE", ["-inf", "-1", "-0.0", "2.5", "100", "300", "inf", "nan"], NUMBER_OPERANDS),
    "label": create_plain_column(
        "VARCHAR",
        TEXTS,
        {
            **dict.fromkeys(["X.lower()", "X COLLATE NOCASE"], tuple(map(quote, TEXTS))),
            **dict.fromkeys(["X LIKE 'a%'", "X LIKE 'a_b'", "X LIKE '_'", "X LIKE 'a!%%' ESCAPE '!'"], ("true",)),
        },
    ),
    "bytes": create_plain_column("BLOB", ["", "A", "a", "ab"]),
    "document": create_plain_column(
        "JSON", ['{"a":1}', '{"a":2}', '{"b":1}', "[1]", '"a"', "5"], {"X.a": ["'1'"], "to_json(X)": ["'5'", "'[1]'"]}
    ),
    "size": create_plain_column(
        "ENUM('small', 'medium', 'large')",
        ["small", "medium", "large"],
        {"enum_code(X)": ["1"], "X < 'medium'::ENUM('small', 'medium', 'large')": ["true"]},
    ),
    "bits": create_plain_column("BIT", ["0", "01", "1", "101"], {"bit_count(X)": ["1"], "bit_length(X)": ["2"]}),
    "token": create_plain_column("UUID", [f"{digit * 8}-0000-0000-0000-000000000000" for digit in "01378aef"]),
    "day": create_time_column("DATE", "0044-03-15 (BC)", ""),
    "seconds": create_time_column("TIMESTAMP_S", "1700-01-01", " 05:00:01"),
    "stamp": create_time_column("TIMESTAMP", "0044-03-15 (BC) 12:00:00", " 23:59:59.999999"),
    "nanos": create_time_column("TIMESTAMP_NS", "1700-01-01", " 05:00:00.000001"),
    "instant": create_time_column("TIMESTAMP WITH TIME ZONE", "0044-03-15 (BC) 12:00:00+00", " 01:00:00+02"),
    "clock": create_plain_column("TIME", ["00:00:00", "09:00:00", "11:00:00.5", "23:59:59"]),
    "zoned": create_plain_column("TIME WITH TIME ZONE", ["12:00:00+05", "10:00:00+00", "11:00:00+00", "09:00:00-05"]),
    "period": create_plain_column("INTERVAL", ["01:00:00", "1 day", "25:00:00", "1 month"]),
    "numbers": create_plain_column("INTEGER[]", ["[]", "[1]", "[1, 2]", "[2]"], {"X[1]": ["1"], "len(X)": ["1"]}),
    "pair": create_plain_column("HUGEINT[2]", ["[4, 5]", "[5, 100]"], {"X[2] // 2": ["2"]}),
    "address": create_plain_column(
        "STRUCT(code BIGNUM, size ENUM('s', 'l'))",
        ["{'code': 9, 'size': s}", "{'code': 10, 'size': l}", "{'code': 100, 'size': l}"],
        {"X.code": ["'50'", "'10'"], "enum_code(X.size)": ["1"]},
    ),
    "counts": TypedColumn("MAP(VARCHAR, BIGNUM)", ["{}", "{a=9}", "{a=10, b=1}", "{a=100}"] * 2, {"X['a']": ["'50'"]}),
    "choice": TypedColumn("UNION(n INTEGER, t VARCHAR)", ["a", "b"] * 4, {"union_tag(X)": ["'t'"], "X.t": ["'a'"]}),
}

# DuckDB 1.5 fails on a range of nested values, and orders bit strings unlike DuckDB 2.0.
UNORDERED_COLUMNS = {"bits", "numbers", "pair", "address"}

# Each has the placeholders P and Q for predicates, and C for a column. All values of a result are integers.
QUERY_TEMPLATES = [
    "SELECT id FROM t WHERE {P} ORDER BY {C} DESC NULLS LAST, id LIMIT 7",
    "SELECT count(*), min(id) FROM t WHERE {P} GROUP BY {C} HAVING count(*) > 1",
    "SELECT count(DISTINCT {C}), count(*) FILTER ({Q}) FROM t WHERE {P}",
    "SELECT sum(1) OVER (PARTITION BY id % 3 ROWS UNBOUNDED PRECEDING)::BIGINT FROM t WHERE {P}",
    "SELECT id, rank() OVER (PARTITION BY id % 3 ORDER BY {C}) FROM t WHERE {P}",
    "SELECT id FROM t WHERE ({P}) AND id % 7 = 9 QUALIFY row_number() OVER (ORDER BY id DESC) = 1",
    "SELECT count(*) FILTER (isnan(score)) FROM (FROM t WHERE {P} QUALIFY row_number() OVER (ORDER BY score) <= 2)",
    "SELECT count(*) FROM t LEFT JOIN (SELECT k, unnest([1, 2, 3]) FROM (SELECT id AS k FROM t WHERE {P} GROUP BY 1))"
    " ON k = id",
    "SELECT id, k FROM t LEFT JOIN (SELECT id + 1 AS k, {C} AS v FROM t WHERE {Q}) ON k = id AND {C} = v WHERE {P}",
    "SELECT id, k FROM t FULL JOIN (SELECT id + 1 AS k FROM t WHERE {Q}) ON k = id WHERE ({P}) OR id IS NULL",
    "SELECT id, k FROM t, (SELECT id AS k FROM t WHERE {Q}) WHERE (k = id AND ({P})) OR (k = id AND k % 5 = 0)",
    "SELECT id, k FROM t JOIN (SELECT id AS k, {C} AS v FROM t WHERE {Q}) ON {C} = v OR ({C} IS NULL AND v IS NULL)",
    "SELECT id FROM t WHERE {C} IN (SELECT {C} FROM t WHERE {P})",
    "SELECT id FROM t a WHERE ({P}) AND NOT EXISTS (FROM t WHERE id = a.id + 1 AND ({Q}))",
    "SELECT id, (SELECT count(*) FROM t WHERE id < a.id AND ({Q})) FROM t a WHERE {P}",
    "WITH c AS (FROM t WHERE {P}) SELECT id FROM c WHERE {Q} UNION ALL SELECT id FROM c WHERE id > 20",
    "WITH c AS MATERIALIZED (FROM t) SELECT id FROM c WHERE {P} EXCEPT SELECT id FROM c WHERE {Q}",
    "SELECT id % 2, count(*) FROM t WHERE {P} GROUP BY ROLLUP (id % 2) HAVING id % 2 IS NULL OR count(*) > 1",
]


def generate_comparison(generator: random.Random, column: str) -> str:
    operand, constants = generator.choice(list(COLUMNS[column].operands.items()))
    # No other word of an operand has this letter in upper case.
    operand = "(" + operand.replace("X", column) + ")"
    first, second = generator.choices(constants, k=2)
    long_list = ", ".join([first, *[second] * 100])
    ranges = [
        *(f"{operand} {operator} {first}" for operator in ("<", "<=", ">", ">=")),
        f"{first} < {operand}",
        f"{operand} BETWEEN {first} AND {second}",
    ]
    forms: list[str] = [
        *(() if operand.strip("()") in UNORDERED_COLUMNS else ranges),
        *(f"{operand} {operator} {first}" for operator in ("=", "<>", "IS DISTINCT FROM")),
        f"NOT ({operand} = {first})",
        f"({operand} <> {first}) IS NULL",
        f"{operand} {generator.choice(['IN', 'NOT IN'])} ({first}, {generator.choice([second, 'NULL'])})",
        f"{operand} {generator.choice(['IN', 'NOT IN'])} ({long_list})",
    ]
    return generator.choice(forms)


def generate_predicate(generator: random.Random, column: str) -> str:
    comparison = generate_comparison(generator, column)
    if generator.randrange(3):
        return comparison
    other = generate_comparison(generator, generator.choice([column, *generator.sample(list(COLUMNS), 1)]))
    return f"{comparison} {generator.choice(['AND', 'OR'])} {other}"


def generate_query(generator: random.Random, template: str) -> str:
    first, second = generator.choices(list(COLUMNS), k=2)
    column = generator.choice([name for name in COLUMNS if name != "bits"])
    return template.format(P=generate_predicate(generator, first), Q=generate_predicate(generator, second), C=column)
