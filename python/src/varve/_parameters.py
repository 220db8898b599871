"""Binds the parameters of a query exactly, or not at all."""

import datetime as dt
import reprlib
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import duckdb

from varve._objects import is_same_value

_MAX_DECIMAL_EXPONENT = 38


def convert_parameter(value: object) -> object:
    """Returns `value` in the Python types that DuckDB reads."""
    return _map_scalars(value, _convert_scalar)


def check_parameter(connection: duckdb.DuckDBPyConnection, value: object) -> None:
    """Raises `ValueError` unless DuckDB returns the converted parameter `value` unchanged."""
    sent = _map_scalars(value, _make_fetchable)
    try:
        [(received,)] = connection.execute("SELECT ?", [sent]).fetchall()
    except (duckdb.InvalidInputException, duckdb.ConversionException) as error:
        raise _create_inexact_error(value) from error
    if not is_same_value(sent, received) and not _is_same_map(sent, received):
        raise _create_inexact_error(value)


def _map_scalars(value: object, function: Callable[[object], object]) -> object:
    if _has_inexact_time(value):
        raise _create_inexact_error(value)
    if hasattr(value, "tolist") and not isinstance(value, memoryview):
        value = value.tolist()
    if isinstance(value, dict):
        return {key: _map_scalars(field, function) for key, field in value.items()}
    if isinstance(value, list | tuple):
        return [_map_scalars(element, function) for element in value]
    return function(value)


def _has_inexact_time(value: Any) -> bool:  # noqa: ANN401
    """NumPy's tolist returns a bare integer for a time that Python cannot hold, such as a month or a nanosecond."""
    dtype = getattr(value, "dtype", None)
    if names := getattr(dtype, "names", None):
        return any(_has_inexact_time(value[name]) for name in names)
    if getattr(dtype, "kind", None) not in ("m", "M"):
        return False
    return any(isinstance(time, int) for time in (value if value.ndim == 1 else value.ravel()).tolist())


def _convert_scalar(value: object) -> object:
    if isinstance(value, Decimal) and value.is_finite() and 0 <= value.adjusted() < _MAX_DECIMAL_EXPONENT:
        # DuckDB misreads a positive exponent.
        return Decimal(format(value, "f"))
    return None if type(value).__name__ in ("NAType", "NaTType") else value


def _make_fetchable(value: object) -> object:
    if isinstance(value, dt.datetime) and value.tzinfo is not None:
        # DuckDB needs pytz to return a time with a zone.
        return value.astimezone(dt.UTC).replace(tzinfo=None)
    # The caller asked for the cast to the type of a Value.
    return None if isinstance(value, duckdb.Value) else value


def _is_same_map(sent: object, received: object) -> bool:
    """DuckDB reads a dictionary with the lists `key` and `value` as a MAP."""
    return isinstance(received, dict) and is_same_value(sent, {"key": [*received], "value": [*received.values()]})


def _create_inexact_error(value: object) -> ValueError:
    return ValueError(
        f"DuckDB cannot bind the parameter {reprlib.repr(value)} exactly; pass it as text, and cast it in the query"
    )
