"""Writes the Parquet files beside it, with pyarrow and Spark. A few rows cross many tiny pages."""

import datetime
import decimal
import shutil
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession

ROWS = 1500


def column(kind, value, every_null=0):
    return pa.array(
        [None if every_null and i % every_null == 1 else value(i) for i in range(ROWS)], kind
    )


table = pa.table(
    {
        "id": column(pa.int64(), lambda i: i),
        "flag": column(pa.bool_(), lambda i: i % 3 == 0, 7),
        "small": column(pa.int16(), lambda i: i % 50 - 25),
        "extreme": column(pa.int64(), lambda i: [2**63 - 1, -(2**63), 5][i % 3], 13),
        "wrap": column(pa.int32(), lambda i: [2**31 - 1, -(2**31), 5][i % 3]),
        "late": column(pa.int32(), lambda i: i if i > 1200 else None),
        "single": column(pa.float32(), lambda i: i % 40 / 3, 5),
        "price": column(pa.decimal128(9, 2), lambda i: decimal.Decimal(i % 90 - 45) / 4, 4),
        "total": column(pa.decimal128(25, 4), lambda i: decimal.Decimal(i % 30 - 15) * 10**19),
        "day": column(pa.date32(), lambda i: datetime.date(2027, 1, 1 + i % 28)),
        "millis": column(pa.timestamp("ms"), lambda i: i % 70 * 1001 - 5000),
        "instant": column(pa.timestamp("ms", "UTC"), lambda i: i % 20),
        "word": column(pa.string(), lambda i: ["", "Köln", "Leeds"][i % 3], 9),
        "text": column(pa.string(), lambda i: f"parcel-é-{i // 3}", 10),
    }
)
table = table.cast(table.schema.set(0, pa.field("id", pa.int64(), nullable=False)))
small = dict(
    row_group_size=1000, data_page_size=256, write_batch_size=100, dictionary_pagesize_limit=600
)
pq.write_table(table, "pyarrow-v1.parquet", **small)
pq.write_table(table, "pyarrow-v2.parquet", data_page_version="2.0", compression="zstd", **small)
pq.write_table(
    table,
    "pyarrow-delta.parquet",
    data_page_version="2.0",
    use_dictionary=False,
    **small,
    column_encoding={
        "id": "DELTA_BINARY_PACKED",
        "extreme": "DELTA_BINARY_PACKED",
        "wrap": "DELTA_BINARY_PACKED",
        "late": "DELTA_BINARY_PACKED",
        "single": "BYTE_STREAM_SPLIT",
        "word": "DELTA_LENGTH_BYTE_ARRAY",
        "text": "DELTA_BYTE_ARRAY",
        "total": "DELTA_BYTE_ARRAY",
    },
)

pq.write_table(
    table.select(["id", "price", "word", "text"]).append_column(
        "list", column(pa.list_(pa.int32()), lambda i: [i, None, -i][: i % 4], 6)
    ),
    "pyarrow-checksums.parquet",
    compression="none",
    write_page_checksum=True,
    **small,
)

amounts = {
    name: column(kind, lambda i: decimal.Decimal(i * 137 - 9000) / 100, 4)
    for name, kind in [
        ("price", pa.decimal128(12, 2)),
        ("total", pa.decimal128(38, 2)),
        ("wide", pa.decimal256(50, 2)),
    ]
}
pq.write_table(
    pa.table(amounts),
    "pyarrow-brotli.parquet",
    compression="brotli",
    use_dictionary=False,
    column_encoding={"price": "BYTE_STREAM_SPLIT", "total": "BYTE_STREAM_SPLIT"},
    **small,
)

spark = (
    SparkSession.builder.master("local[1]")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.bindAddress", "127.0.0.1")
    .config("spark.driver.host", "127.0.0.1")
    .getOrCreate()
)
frame = spark.range(ROWS).selectExpr(
    "id",
    "if(id % 7 = 1, null, id % 3 = 0) flag",
    "cast(id % 100 as tinyint) tiny",
    "cast((id % 90 - 45) / 4 as decimal(12, 2)) price",
    "cast((id % 30 - 15) * 1e19 as decimal(25, 4)) total",
    "timestamp_micros((id % 80 - 40) * 98765432101) int96",
    "if(id % 10 = 1, null, concat('é-', id div 3)) text",
)
for name, version in [("spark", "v1"), ("spark-v2", "v2")]:
    with tempfile.TemporaryDirectory() as folder:
        frame.write.option("parquet.writer.version", version).option(
            "parquet.page.row.count.limit", 200
        ).option("parquet.dictionary.page.size", 2000).parquet(folder + "/t")
        shutil.copy(next(Path(folder).glob("t/*.parquet")), name + ".parquet")

spark.conf.set("spark.sql.parquet.writeLegacyFormat", "true")
with tempfile.TemporaryDirectory() as folder:
    spark.range(1).selectExpr(
        "array(named_struct('kg', id + 2)) parcels",
        "array(array(id, id + 1)) grid",
    ).coalesce(1).write.parquet(folder + "/t")
    shutil.copy(next(Path(folder).glob("t/*.parquet")), "spark-legacy-list.parquet")
