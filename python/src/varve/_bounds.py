"""Describes the rows that a change inserts and selects, so that it conflicts only with changes of the same ranges."""

import functools
from collections.abc import Collection, Iterable

from varve.v1.filter_pb2 import KeyFilter
from varve.v1.insertion_pb2 import ColumnBounds

Bounds = dict[str, tuple[bytes, bytes]]
"""The least and the greatest sort key, by stored name. A column without an entry is unbounded."""

# This many fit the limit of a request.
_MAX_COLUMN_COUNT = 48
_HEADER_BYTES = 8


def parse_block_bounds(metadata: bytes) -> Bounds:
    """After its header, the metadata has a name and two keys for each column, each with a length of one byte."""
    fields = []
    position = _HEADER_BYTES
    while position < len(metadata):
        end = position + 1 + metadata[position]
        fields.append(metadata[position + 1 : end])
        position = end
    return {fields[index].decode(): (fields[index + 1], fields[index + 2]) for index in range(0, len(fields), 3)}


def unite_bounds(first: Bounds, second: Bounds) -> Bounds:
    return {
        name: (min(lower, second[name][0]), max(upper, second[name][1]))
        for name, (lower, upper) in first.items()
        if name in second
    }


def compute_filter_bounds(key_filter: KeyFilter) -> Bounds:
    """Returns bounds that enclose all rows that `key_filter` selects."""
    if key_filter.stored_name:
        ranges = key_filter.ranges
        return {key_filter.stored_name: (ranges[0].lower, ranges[-1].upper)} if ranges else {}
    terms = [compute_filter_bounds(term) for term in key_filter.terms]
    return functools.reduce(unite_bounds if key_filter.is_union else _intersect_bounds, terms) if terms else {}


def _intersect_bounds(first: Bounds, second: Bounds) -> Bounds:
    common = {
        name: (max(first[name][0], second[name][0]), min(first[name][1], second[name][1]))
        for name in first.keys() & second.keys()
    }
    # Either term encloses an empty intersection.
    return first | second | {name: keys for name, keys in common.items() if keys[0] <= keys[1]}


def encode_bounds(
    bounds: Bounds, declared: Iterable[ColumnBounds] = (), preferred_names: Collection[str] = ()
) -> list[ColumnBounds]:
    """Returns the messages that may follow `declared`. Omitted columns only make a conflict more likely."""
    declared_names = {message.column for message in declared}
    names = sorted(bounds.keys() - declared_names, key=lambda name: (name not in preferred_names, name))
    return [
        ColumnBounds(column=name, lower=bounds[name][0], upper=bounds[name][1])
        for name in names[: max(0, _MAX_COLUMN_COUNT - len(declared_names))]
    ]
