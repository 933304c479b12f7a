#!/usr/bin/env bash
# Times Reckon and hand-tuned Polars, DuckDB and Spark in turn on the same cores, and checks every output.
# Needs Linux, micromamba and Maven. DIR keeps the peers and the night for the next call.
#
#   bench/peers.sh DIR [main|hard|csv]
#
# Each round starts every engine afresh and runs it RUNS times, so run-1 is cold and the others are warm.
set -euo pipefail

: "${EVENTS:=200000000}" "${SEED:=$RANDOM}" "${ROUNDS:=3}" "${RUNS:=3}" "${FIRST_CORE:=0}" "${CORES:=8}"
night=${2:-main}
case $night in
  main) format=parquet pipeline=settlement options=() engines='reckon polars duckdb comet' ;;
  hard) format=parquet pipeline=hard options=(--hard) engines='reckon spark comet' ;;
  csv) format=csv pipeline=settlement options=(--format csv) engines='reckon spark comet' ;;
  *) echo "the night is main, hard or csv" >&2 && exit 2 ;;
esac
bench=$(dirname "$(readlink -f "$0")")
reckon=$bench/../bin/reckon
folder=$(realpath -m "${1:?usage: bench/peers.sh DIR [main|hard|csv]}")
data=$folder/$format-$EVENTS-$SEED-2027-01-04
comet='comet-spark-spark4.1_2.13'
comet_version=1.2.0
comet_jar=$folder/$comet-$comet_version.jar

# shellcheck source=bench/install.sh
source "$bench/install.sh"

time_peer() {
  local script=$1 out run
  shift
  out=$(mktemp -d -p "$folder")
  JAVA_HOME=$folder/env/lib/jvm PATH=$folder/env/bin:$PATH taskset -c "$FIRST_CORE-$((FIRST_CORE + CORES - 1))" \
    python -B "$bench/peers/$script" "$data/input" "$out" --runs "$RUNS" "$@" 2>"$out/log" ||
    { tail -n 20 "$out/log" && return 1; }
  for run in "$out"/run-*; do
    "$reckon" compare "$data/$pipeline-expected" "$run"
  done
  rm -r "$out"
}

# Reckon goes first, since its benchmark also writes the night and the expected output.
time_engine() {
  case $1 in
    reckon)
      "$reckon" bench --events "$EVENTS" --seed "$SEED" --dir "$folder" --workers $((CORES / 2)) --slots 2 \
        --cores "$CORES" --first-core "$FIRST_CORE" --runs "$RUNS" ${options[@]+"${options[@]}"}
      ;;
    polars) time_peer frames.py ;;
    duckdb) time_peer duck.py ;;
    spark) time_peer spark.py --night "$night" ;;
    comet) time_peer spark.py --night "$night" --comet "$comet_jar" ;;
  esac
}

install_engines "$folder"
[[ -f $comet_jar ]] || fetch_jar "org.apache.datafusion:$comet:$comet_version" "$folder"
echo "The $night night: $EVENTS events, seed $SEED, $CORES cores"
for ((round = 1; round <= ROUNDS; round++)); do
  for engine in ${ENGINES:-$engines}; do
    time_engine "$engine" | sed -u "s/^/$engine $round: /"
  done
done
