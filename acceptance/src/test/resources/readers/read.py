"""Prints the reader, the table and the values of its column v, for each table of a run."""

import sys
from pathlib import Path

import pyarrow.parquet as pq
from pyspark.sql import SparkSession

spark = (
    SparkSession.builder.master("local[1]")
    .config("spark.ui.enabled", "false")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.sql.session.timeZone", "UTC")
    .getOrCreate()
)
for table in sorted(Path(sys.argv[1]).iterdir()):
    column = pq.read_table(table).sort_by("i").column("v")
    column.validate(full=True)
    nanoseconds = str(column.type) == "timestamp[ns]"
    print("pyarrow", table.name, *(column.cast("string") if nanoseconds else column).to_pylist())
    rows = spark.read.parquet(str(table)).orderBy("i")
    text = "hex(v)" if dict(rows.dtypes)["v"] == "binary" else "CAST(v AS STRING)"
    print("spark", table.name, *(row[0] for row in rows.selectExpr(text).collect()))
