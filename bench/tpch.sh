#!/usr/bin/env bash
# Times each query of TPC-H on DuckDB, Reckon and Spark in turn on the same cores, and checks every result.
# Needs Linux, micromamba and Maven. DIR keeps the peers and the data for the next call.
#
#   bench/tpch.sh DIR [--passes N] [--no-spark] [--launcher ANOTHER/bin/reckon]
set -euo pipefail

: "${SCALE:=10}" "${FIRST_CORE:=0}" "${CORES:=8}"
home=$(dirname "$(readlink -f "$0")")/..
folder=$(realpath -m "${1:?usage: bench/tpch.sh DIR [--passes N] [--no-spark]}")
data=$folder/tpch-$SCALE
# shellcheck source=bin/jdk.sh
source "$home/bin/jdk.sh"
# shellcheck source=bench/install.sh
source "$home/bench/install.sh"

generate() {
  fetch_jar io.trino.tpch:tpch:1.4 "$folder/generator"
  fetch_jar com.google.guava:guava:33.4.8-jre "$folder/generator"
  "$home/bin/reckon" --help >/dev/null
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED "-Djava.library.path=$home/target/lib" \
    -cp "$folder/generator/*:$home/target/lib/*" "$home/bench/tpch/Generate.java" "$data.new" "$SCALE"
  mv "$data.new" "$data"
}

install_engines "$folder"
[[ -d $data ]] || generate
JAVA_HOME=$folder/env/lib/jvm PATH=$folder/env/bin:$PATH TMPDIR=$folder \
  taskset -c "$FIRST_CORE-$((FIRST_CORE + CORES - 1))" python "$home/bench/tpch/run.py" "$data" --scale "$SCALE" "${@:2}"
