#!/usr/bin/env bash
# isolated.sh FOLDER COMMAND...: runs it in a new network namespace, beside MinIO and SlowStore.
# FOLDER/NIGHT is s3://direct/NIGHT, and s3://own is an empty bucket for a warehouse.
# It needs root, iproute2, curl, minio and the JAVA_HOME of a JDK 25.
#
#   TLS=1                  0 for plain HTTP
#   DELAY_MS=30            before each answer
#   MB_PER_S=80            on one connection
#   TOTAL_MB_PER_S=400     on all together, uploads included
#   THROTTLED_PERCENT=0    of requests get a 503, at random
#   REQUESTS_PER_S         those beyond this rate get one too
#   LATE_PERCENT=0         of requests wait a further LATE_MS=1000
#   PART_BYTES=8388608     larger objects look as if uploaded in such parts
#   STORE_CORES, CORES     for the store and for the command, as taskset takes them
set -euo pipefail
[[ -n ${ISOLATED:-} ]] || ISOLATED=1 exec unshare --net "$0" "$@"
ip link set lo up
folder=$(readlink -f "$1")
shift
own=$folder/.store
rm -rf "$own/minio"
mkdir -p "$own/minio"
[[ -f $own/key.p12 ]] || "$JAVA_HOME/bin/keytool" -genkeypair -keyalg RSA -keysize 2048 -dname CN=store \
  -ext san=ip:127.0.0.1 -keystore "$own/key.p12" -storepass benchmark 2>/dev/null

export AWS_EC2_METADATA_DISABLED=true AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark
export AWS_ENDPOINT_URL=https://127.0.0.1:9443 STORE_LOG=$own/requests.log RECKON_NO_BUILD=1
[[ ${TLS:-1} == 1 ]] || AWS_ENDPOINT_URL=http://127.0.0.1:9400
export RECKON_JAVA_OPTIONS="-Djavax.net.ssl.trustStore=$own/key.p12 -Djavax.net.ssl.trustStorePassword=benchmark ${RECKON_JAVA_OPTIONS:-}"

all_cores=$(taskset -cp $$ | cut -d: -f2 | tr -d ' ')
pinned=(taskset -c "${STORE_CORES:-$all_cores}")
: >"$STORE_LOG"
MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark MINIO_UPDATE=off MINIO_BROWSER=off \
  "${pinned[@]}" minio server --quiet --address 127.0.0.1:9000 --certs-dir "$own/certs" "$own/minio" >/dev/null &
minio=$!
"${pinned[@]}" "$JAVA_HOME/bin/java" -Xmx8g -XX:+UseParallelGC "$(dirname "$0")/SlowStore.java" \
  "$folder" "$STORE_LOG" "$own/key.p12" &
export STORE_PIDS="$minio $!"
# shellcheck disable=SC2064
trap "kill $STORE_PIDS; wait" EXIT
ask=(curl -s -o /dev/null --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors -f)
"${ask[@]}" http://127.0.0.1:9400/minio/health/ready
"${ask[@]}" -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user benchmark:benchmark http://127.0.0.1:9000/own
# The store is a JVM too, and must not be cold in a cluster's first run.
mkdir -p "$folder/.warm" && head -c 4M /dev/zero >"$folder/.warm/zeros"
warm=(curl -s -k --noproxy '*' --parallel --parallel-immediate --parallel-max 64)
"${warm[@]}" "$AWS_ENDPOINT_URL/direct/.warm/zeros?n=[1-300]" >/dev/null 2>&1
"${warm[@]}" -r 0-9 "$AWS_ENDPOINT_URL/direct/.warm/zeros?n=[1-6000]" >/dev/null 2>&1
taskset -c "${CORES:-$all_cores}" "$@"
