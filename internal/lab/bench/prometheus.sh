#!/bin/bash
# Asks a workload's queries of Prometheus, and then of one Bracket server on the same cores. Both are called over plain HTTP.
# Usage, from the top of the repository: SERVERS=0-3 FIELD=4-7 SENDERS=8-11 prometheus.sh WORKLOAD NEW_FOLDER
# Prometheus scrapes every sensor each second, from 20 targets. The workload must have no faults.
set -euo pipefail
workload=$1 out=$2 port=${PORT:-7400} targets=20
exporter=127.0.0.1:$((port + 90)) address=127.0.0.1:$((port + 91))

mkdir "$out"
go build -o "$out/player" ./internal/lab/bench/prometheus
{
	echo 'global: {scrape_interval: 1s}'
	echo 'scrape_configs:'
	for n in $(seq $targets); do
		echo "- {job_name: part$n, metrics_path: /$n/$targets, static_configs: [targets: ['$exporter']]}"
	done
} >"$out/prometheus.yml"

taskset -c "${SERVERS:?}" prometheus --config.file "$out/prometheus.yml" --storage.tsdb.path "$out/tsdb" \
	--web.listen-address "$address" >"$out/prometheus.log" 2>&1 &
pid=$!
trap 'kill $pid' EXIT
ticks() { awk '{print $14 + $15}' "/proc/$pid/stat"; }
zero=$(($(date +%s) + ${LEAD_S:-10}))
taskset -c "${FIELD:?},${SENDERS:?}" "$out/player" "$workload" --listen "$exporter" --prometheus "$address" --start-at "${zero}000" &
playing=$!

echo Prometheus
warm=$((zero + 30))
sleep $((warm - $(date +%s)))
before=$(ticks) began=$(date +%s.%N)
wait $playing
awk -v ticks=$(($(ticks) - before)) -v hz="$(getconf CLK_TCK)" -v began="$began" -v now="$(date +%s.%N)" \
	'/^VmHWM/ {printf "server %.2f cores, at most %d MB\n", ticks / hz / (now - began), $2 * 1024 / 1e6}' "/proc/$pid/status"
trap - EXIT
kill $pid
wait $pid || true

echo Bracket
status=0
"$(dirname "$0")/pinned.sh" "$workload" "$out/bracket" --plain >/dev/null || status=$?
grep -E '^(promises|answered|time|cost|result)' "$out/bracket/sender-1.log"
cat "$out/bracket/servers"
exit $status
