"""Writes the input of the cases named parquet-*, with pyarrow, Polars, DuckDB and Spark."""

import datetime
import shutil
import tempfile
from decimal import Decimal
from pathlib import Path

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession


def path(name):
    case, file = name.split("/")
    folder = Path(__file__).parent / "cases" / f"parquet-{case}" / "input"
    folder.mkdir(parents=True, exist_ok=True)
    return folder / f"{file}.parquet"


def write(name, kind, values, **options):
    pq.write_table(pa.table({"v": pa.array(values, kind)}), path(name), **options)


late = datetime.datetime(2027, 1, 4, 23, 30, tzinfo=datetime.UTC)
nanos = pa.timestamp("ns", "UTC")
int96 = {"use_deprecated_int96_timestamps": True}
write("instants/a1", pa.list_(pa.struct([("t", nanos)])), [[{"t": late}, None], None], **int96)
write("instants/a2", pa.list_(pa.struct([("t", nanos)])), [[{"t": late}]])
write("instants/b", nanos, [1], **int96)
write("instants/b2", pa.list_(nanos), [[1]], **int96)
write("instants/c", pa.map_(pa.string(), nanos), [[("k", 1001)]])
write("instants/d1", pa.timestamp("ns"), [1])
write("instants/d2", pa.timestamp("us"), [1])
polars.DataFrame({"v": [datetime.time(23, 59, 59, 1)]}).write_parquet(path("instants/e"))

split = {"use_dictionary": False, "column_encoding": {"v": "BYTE_STREAM_SPLIT"}}
write("decimals/a1", pa.decimal128(12, 2), [Decimal("-12.50")], **split)
write("decimals/a2", pa.decimal256(50, 3), [Decimal("-1234567890123456789012345.678")])
write("decimals/b", pa.decimal256(76, 38), [Decimal("0.0000000001")])
write("decimals/c", pa.list_(pa.decimal256(40, 2)), [[Decimal("1.25")]])
write("decimals/d1", pa.decimal128(38, 0), [Decimal(2**70)])
write("decimals/d2", pa.float64(), [2.0**53 - 1])
write("decimals/d3", pa.float64(), [2.0**53])

one = pa.struct([("net", pa.int32()), ("tags", pa.list_(pa.string()))])
other = pa.struct([("VAT", pa.int32()), ("Net", pa.decimal128(4, 2))])
write("structs/a", pa.list_(one), [[{"net": 1, "tags": ["x"]}, None]])
write("structs/b", pa.list_(other), [[{"VAT": 2, "Net": Decimal("0.25")}]])
write("structs/c", pa.list_(pa.null()), [[]])

duckdb.execute(
    "COPY (SELECT 1 AS id, 5::VARIANT AS v, ['POINT (1 2)'::GEOMETRY] AS places)"
    f" TO '{path('rare-types/a')}'"
)

for file, unit, names in [("a", "s", ["kg", "KG"]), ("b", "us", ["KG", "kg"])]:
    columns = [pa.array([1 if file == "a" else 2]), pa.array([90], pa.duration(unit))]
    columns += [pa.array([7], pa.duration("ms")), pa.array([2]), pa.array([3])]
    table = pa.table(columns, ["id", "took", "waited", *names])
    period = {
        "ARROW:extension:name": "pandas.period",
        "ARROW:extension:metadata": '{"freq": "M"}' if file == "a" else '{"freq": "D"}',
    }
    table = table.append_column(pa.field("period", pa.int64(), metadata=period), [[684]])
    pq.write_table(table, path(f"disagreeing/{file}"))

spark = (
    SparkSession.builder.master("local[1]")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.bindAddress", "127.0.0.1")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.sql.session.timeZone", "Europe/Berlin")
    .config("spark.sql.parquet.datetimeRebaseModeInWrite", "LEGACY")
    .config("spark.sql.parquet.int96RebaseModeInWrite", "LEGACY")
    .getOrCreate()
)
days = ["0001-01-01", "1000-03-01", "1582-10-04", "1890-06-01", "2027-01-04"]
frame = spark.createDataFrame([(day,) for day in days], "text string").selectExpr(
    "date(text) day",
    "timestamp(text || ' 12:00:00.000001Z') instant",
    "cast(text as timestamp_ntz) clock",
    "array(date(text)) days",
)
for form in ["INT96", "TIMESTAMP_MICROS"]:
    spark.conf.set("spark.sql.parquet.outputTimestampType", form)
    with tempfile.TemporaryDirectory() as folder:
        frame.write.parquet(folder + "/t")
        shutil.copy(next(Path(folder).glob("t/*.parquet")), path(f"legacy-calendar/{form.lower()}"))
