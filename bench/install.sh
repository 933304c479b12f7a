# Sourced by the benchmarks: installs the engines that Reckon is compared with.
# shellcheck shell=bash

# Puts Python with Spark, DuckDB and Polars, and the Java that Spark needs, in DIR/env.
install_engines() {
  mkdir -p "$1"
  [[ -d $1/env/lib/python3.12/site-packages/polars ]] ||
    micromamba create -y -q -p "$1/env" -c conda-forge python=3.12 pyspark=4.1.2 python-duckdb=1.5.1 \
      polars=1.44.2 openjdk=17
}

# Copies GROUP:ARTIFACT:VERSION to DIR.
fetch_jar() {
  mkdir -p "$2"
  (cd "$2" && mvn -q -B dependency:copy -DoutputDirectory=. "-Dartifact=$1")
}
