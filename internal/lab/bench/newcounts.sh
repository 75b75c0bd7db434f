#!/bin/bash
# Asks a lone server for counts of temperatures above thresholds that it has never seen, and judges every reply.
#
#   newcounts.sh WORKLOAD RATE SECONDS ACCURACY [flags of bracket bench]
#
# The sensors and their values are the workload's. Thresholds lie between LOWEST and HIGHEST.
# With a QUESTION such as 'sum(%s)' or 'topk(10, %s)', it asks that instead, each time of all the temperatures but another two.
set -euo pipefail
from=$(realpath "$1") rate=$2 seconds=$3 accuracy=$4
shift 4
dir=$(mktemp -d)
trap 'rm -r "$dir"' EXIT
ln -s "$from/sensors.csv" "$from/values.csv" "$dir"
: >"$dir/faults.jsonl"
awk -F, -v rate="$rate" -v seconds="$seconds" -v accuracy="$accuracy" -v low="${LOWEST:-60}" -v high="${HIGHEST:-110}" -v question="${QUESTION:-}" '
function other() { return "id!=\\\"" ids[int(n * rand())] "\\\"" }
$3 == "temperature" { ids[n++] = $1 }
END {
	srand(1)
	for (i = 0; i < rate * seconds; i++) {
		text = question ? sprintf(question, "temperature{" other() "," other() "}") : sprintf("count(temperature > %.5f)", low + (high - low) * rand())
		printf "{\"at_ms\":%d,\"client\":\"c%d\",\"query\":\"%s\",\"accuracy\":%s,\"deadline_ms\":1000}\n", 1000 * i / rate, i % 50, text, accuracy
	}
}' "$dir/sensors.csv" >"$dir/queries.jsonl"
"${BRACKET:-bracket}" bench --workload "$dir" --servers 1 "$@"
