"""Imports files whose Arrow schema gives the stored values another meaning."""

import subprocess
from decimal import Decimal
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet
import pytest
from local_cluster import LocalCluster

import varve


def assert_refused(cluster: LocalCluster, database: varve.Database, path: Path) -> None:
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        cluster.run_command("import", database.name, "events", str(path))
    assert "column 'x'" in refusal.value.stdout.decode()
    assert database.get_snapshot().version == 0


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_refuses_integers_of_128_bits(
    cluster: LocalCluster, database: varve.Database, tmp_path: Path, file_format: str, is_nested: bool
) -> None:
    frame = pl.DataFrame(
        {"x": pl.Series([[5]], dtype=pl.List(pl.Int128)) if is_nested else pl.Series([5], dtype=pl.Int128)}
    )
    path = tmp_path / f"rows.{file_format}"
    (frame.write_parquet if file_format == "parquet" else frame.write_ipc)(path)
    assert_refused(cluster, database, path)


def test_imports_the_arrow_type_of_a_hugeint(cluster: LocalCluster, database: varve.Database, tmp_path: Path) -> None:
    path = tmp_path / "rows.arrow"
    pyarrow.feather.write_feather(pa.table({"x": pa.array([Decimal(2**127)], pa.decimal256(39, 0))}), path)
    assert_refused(cluster, database, path)

    values = [Decimal(-(2**127)), Decimal(2**127 - 1)]
    pyarrow.feather.write_feather(pa.table({"x": pa.array(values, pa.decimal256(39, 0))}), path)
    cluster.run_command("import", database.name, "events", str(path))
    assert database.get_snapshot().read_table("events").to_arrow()["x"].to_pylist() == values


@pytest.mark.parametrize("is_nested", [False, True])
def test_imports_the_greatest_uhugeint(
    cluster: LocalCluster, database: varve.Database, tmp_path: Path, is_nested: bool
) -> None:
    def write_value(number: int) -> object:
        value, arrow_type = Decimal(number), pa.decimal256(39, 0)
        column = pa.array([[value]], pa.list_(arrow_type)) if is_nested else pa.array([value], arrow_type)
        pyarrow.feather.write_feather(pa.table({"x": column}), path)
        return column.to_pylist()

    path = tmp_path / "rows.arrow"
    cluster.run_command("table", "create", database.name, "events", "x=UHUGEINT" + "[]" * is_nested)
    for number in (-1, 2**128):
        write_value(number)
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            cluster.run_command("import", database.name, "events", str(path))
        assert "column 'x'" in refusal.value.stdout.decode()

    expected = write_value(2**128 - 1)
    cluster.run_command("import", database.name, "events", str(path))
    assert database.get_snapshot().read_table("events").to_arrow()["x"].to_pylist() == expected


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_imports_tensor_only_in_its_logical_order(
    cluster: LocalCluster, database: varve.Database, tmp_path: Path, file_format: str
) -> None:
    write_table = pyarrow.parquet.write_table if file_format == "parquet" else pyarrow.feather.write_feather
    path = tmp_path / f"rows.{file_format}"
    transposed = np.arange(6).reshape(1, 2, 3).transpose(0, 2, 1)
    write_table(pa.table({"x": pa.FixedShapeTensorArray.from_numpy_ndarray(transposed)}), path)
    assert_refused(cluster, database, path)

    write_table(pa.table({"x": pa.FixedShapeTensorArray.from_numpy_ndarray(transposed.copy())}), path)
    cluster.run_command("import", database.name, "events", str(path))
    assert database.sql("FROM events").to_arrow()["x"].to_pylist() == [[0, 3, 1, 4, 2, 5]]
