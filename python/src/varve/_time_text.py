"""Keeps DuckDB 1 from printing a stored time with another offset (journal/bugs/bug-python-query-changed-offset.md)."""

import pyarrow as pa
import pyarrow.compute as pc

from varve._sql_types import get_type_name
from varve._types import iterate_leaves

ZONED_TIME_TYPE = "TIME WITH TIME ZONE"
_MISPRINTED_TIME = r"^\d\d:\d\d:[\d.]+[+-]\d\d:00:\d\d$"


def check_printable_times(batch: pa.RecordBatch, schema: pa.Schema) -> None:
    """`schema` has the SQL types of the columns of `batch`."""
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        if ZONED_TIME_TYPE in get_type_name(schema.field(name)):
            for leaf in iterate_leaves(column):
                texts = leaf.dictionary_decode() if pa.types.is_dictionary(leaf.type) else leaf
                if texts.type == pa.string() and pc.any(pc.match_substring_regex(texts, _MISPRINTED_TIME)).as_py():
                    raise ValueError(
                        f"Column '{name}' has a time whose offset has seconds but no minutes, which DuckDB 1 converts "
                        "to wrong text; select the time itself, or use 'varve sql'"
                    )
