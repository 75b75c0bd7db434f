#!/bin/bash
# Runs one workload on this machine with the servers, the field and the senders on cores of their own, and judges every reply.
# Usage: SERVERS='0-1 2-3 4-5' FIELD=6-9 SENDERS='10-13 14-17' pinned.sh WORKLOAD NEW_FOLDER [FLAGS OF LOAD...]
# Each list of cores in SERVERS and SENDERS is one process. LEAD_S is the time that they get to read the workload.
set -euo pipefail
workload=$1 out=$2 bracket=${BRACKET:-bracket} port=${PORT:-7400} parts=4
read -ra servers <<<"${SERVERS:?}"
read -ra senders <<<"${SENDERS:?}"
addresses() { seq -s, -f '127.0.0.1:%.0f' $((port + $1 + 1)) $((port + $1 + ${#servers[@]})); }
files() { seq -s, -f "$out/field-%.0f.$1" $parts; }
peers=$(addresses 40 | tr , '\n' | nl -w1 -s= | paste -sd,)
zero=$((($(date +%s) + ${LEAD_S:-10}) * 1000))

mkdir "$out"
trap 'kill $(jobs -p); wait' EXIT
for n in $(seq ${#servers[@]}); do
	taskset -c "${servers[n - 1]}" "$bracket" server --id "$n" --peers "$peers" --data "$out/server-$n" --inventory "$workload/sensors.csv" \
		--http "127.0.0.1:$((port + n))" --field "127.0.0.1:$((port + 20 + n))" >"$out/server-$n.log" 2>&1 &
	serving+=($!)
done
for n in $(seq $parts); do
	GOMAXPROCS=3 taskset -c "$FIELD" "$bracket" simulate --workload "$workload" --server "$(addresses 20)" --start-at "$zero" --part "$n/$parts" \
		--record "$out/field-$n.record" --totals "$out/field-$n.totals" >"$out/field-$n.log" 2>&1 &
done
for n in $(seq ${#senders[@]}); do
	taskset -c "${senders[n - 1]}" "$bracket" load --workload "$workload" --server "$(addresses 0)" --start-at "$zero" --share "$n/${#senders[@]}" \
		--explain-rate $((6000 / ${#senders[@]})) --records "$(files record)" --totals "$(files totals)" --report "$out/sender-$n.json" \
		"${@:3}" >"$out/sender-$n.log" 2>&1 &
	sending+=($!)
done
# A line a second: the workload's time, then each server's CPU seconds so far and its MB.
while sleep 1; do
	echo $(($(date +%s) - zero / 1000)) "$(for pid in "${serving[@]}"; do
		awk -v hz="$(getconf CLK_TCK)" -v page="$(getconf PAGESIZE)" '{printf "%.2f %d ", ($14 + $15) / hz, $24 * page / 1e6}' "/proc/$pid/stat"
	done)"
done >"$out/usage" &

status=0
for pid in "${sending[@]}"; do wait "$pid" || status=1; done
# Each server's mean cores from the warm-up's end until the last query, and its peak memory.
last_ms=$(tail -n1 "$workload/queries.jsonl" | grep -oP '"at_ms": ?\K\d+')
awk -v until=$((last_ms / 1000)) '
	$1 <= 30 { split($0, first) }
	$1 <= until { split($0, last); for (i = 3; i <= NF; i += 2) if ($i > peak[i]) peak[i] = $i }
	END {
		for (i = 2; i + 1 in peak && last[1] > first[1]; i += 2)
			printf "server %.2f cores, at most %d MB\n", (last[i] - first[i]) / (last[1] - first[1]), peak[i + 1]
	}' "$out/usage" | tee "$out/servers"
tail -qn1 "$out"/sender-*.log
exit $status
