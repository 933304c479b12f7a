"""Spark, pyiceberg and pyarrow for a test. Each line of input calls one function, in JSON."""

import json
import sys
import traceback
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import Catalog, load_catalog
from pyiceberg.expressions import EqualTo
from pyspark.sql import SparkSession

SCRATCH, TRUST_STORE, AUTHORITY = sys.argv[1:]
catalogs: dict[str, Catalog] = {}
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.local.dir", SCRATCH)
    .config("spark.sql.session.timeZone", "UTC")
    .config("spark.sql.shuffle.partitions", "2")
    .config(
        "spark.sql.extensions", "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"
    )
    .config(
        "spark.driver.extraJavaOptions",
        # The quick compiler alone gets 48 MB for its code, which Spark's generated classes fill.
        "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=512m "
        f"-XX:+UseSerialGC -Djavax.net.ssl.trustStore={TRUST_STORE}",
    )
    .getOrCreate()
)


def shown(rows: list[dict[str, object]]) -> list[str]:
    """Without NULLs, the order of columns or their case, in which nights may differ."""
    return sorted(
        json.dumps(
            {name.lower(): value for name, value in row.items() if value is not None},
            default=lambda value: repr(value.bytes) if hasattr(value, "bytes") else str(value),
            sort_keys=True,
        )
        for row in rows
    )


def attach(name: str, settings: dict[str, str]) -> list[str]:
    spark.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in {**settings, "cache-enabled": "false"}.items():
        spark.conf.set(f"spark.sql.catalog.{name}.{key}", value)
    if settings["type"] == "rest":
        catalogs[name] = load_catalog(name, **settings, ssl={"cabundle": AUTHORITY})
    return []


def sql(query: str) -> list[str]:
    result = spark.sql(query)
    return shown(result.toArrow().to_pylist()) if result.columns else []


def delete_equal(name: str, path: str) -> list[str]:
    """Spark writes no equality deletes. This commits the entry of such a file, as Flink would."""
    iceberg = spark._jvm.org.apache.iceberg
    table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name)
    first_field = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
    first_field[0] = 1
    file = iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(first_field)
    file.withPath(path).withFileSizeInBytes(1).withRecordCount(1)
    table.newRowDelta().addDeletes(file.build()).commit()
    return []


def add_with_default(name: str, column: str, kind: str, default: str) -> list[str]:
    iceberg = spark._jvm.org.apache.iceberg
    change = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name).updateSchema()
    value = iceberg.expressions.Expressions.lit(default)
    change.addColumn(column, iceberg.types.Types.fromPrimitiveString(kind), value).commit()
    return []


def appended(table: str, since: str) -> list[str]:
    return shown(spark.read.option("start-snapshot-id", since).table(table).toArrow().to_pylist())


def changes(table: str, options: dict[str, str]) -> list[str]:
    return sorted(row.run_key for row in spark.read.options(**options).table(table).collect())


def times(path: str, unit: str, as_int96: bool) -> list[str]:
    """Two times without a zone, as pandas or Hive writes them."""
    seen = pa.array([1799105400, 1799191800], pa.timestamp("s")).cast(pa.timestamp(unit))
    pq.write_table(pa.table({"seen": seen}), path, use_deprecated_int96_timestamps=as_int96)
    return []


def append_unsigned(name: str, path: str, value: int) -> list[str]:
    """As pyiceberg appends them to a table of an INT and a BIGINT."""
    fields = [
        pa.field(column, kind, metadata={"PARQUET:field_id": number})
        for column, kind, number in [("a", pa.uint32(), "1"), ("b", pa.uint64(), "2")]
    ]
    pq.write_table(pa.table([[value], [value]], schema=pa.schema(fields)), path)
    iceberg = spark._jvm.org.apache.iceberg
    table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, name)
    file = iceberg.DataFiles.builder(table.spec()).withPath(path).withRecordCount(1)
    file.withFileSizeInBytes(Path(path).stat().st_size)
    table.newAppend().appendFile(file.build()).commit()
    return []


def scan(catalog: str, name: str, condition: str, tag: str) -> list[str]:
    table = catalogs[catalog].load_table(name)
    # Its parser has no literal for bytes.
    test = EqualTo("v", bytes.fromhex(condition[6:-1])) if "X'" in condition else condition
    rows = table.scan(row_filter=test, snapshot_id=table.refs()[tag].snapshot_id)
    return shown(rows.to_arrow().to_pylist())


def selected(catalog: str, name: str, condition: str, column: str) -> list[str]:
    rows = catalogs[catalog].load_table(name).scan(condition, selected_fields=(column,))
    return shown(rows.to_arrow().to_pylist())


def planned(catalog: str, name: str, condition: str) -> list[str]:
    """How many files pyiceberg would open, and how many Spark would."""
    ours = catalogs[catalog].load_table(name).scan(row_filter=condition).plan_files()
    query = spark.sql(f"SELECT * FROM {catalog}.{name} WHERE {condition}")._jdf.queryExecution()
    metrics = query.executedPlan().collectLeaves().head().metrics()
    query.toRdd().count()
    return [str(len(list(ours))), str(metrics.apply("resultDataFiles").value())]


def pinned(catalog: str, namespace: str) -> list[str]:
    return [catalogs[catalog].load_namespace_properties(namespace)["pinned"]]


def files(keys_by_path: dict[str, str], with_key: bool = True) -> list[str]:
    return shown(
        [
            {**row, "run_key": key if with_key else None}
            for path, key in keys_by_path.items()
            for row in pq.ParquetFile(path).read().to_pylist()
        ]
    )


for line in sys.stdin:
    function, *arguments = json.loads(line)
    try:
        answer = {"rows": globals()[function](*arguments)}
    except Exception:
        answer = {"error": traceback.format_exc()}
    print("\nanswer", json.dumps(answer), flush=True)
