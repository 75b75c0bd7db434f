#!/bin/bash
# Runs `bracket hosts` on this machine, under TLS and with the brief's faults, and so shows where the time goes.
# Usage: SERVERS='0-3 4-7 8-11' FIELD='12-15 16-19' SENDER=20-23 onehost.sh WORKLOAD NEW_FOLDER
# Each list of cores is one host, and a field host has PROCESSES processes. The workload should last 100 s.
# One sensor in twenty is slow from 35 s to 55 s. The first server is killed at 65 s for 5 s, and all are at 80 s for 2.4 s.
# ROBBED='0.1 0 0.5' stops each server for that share of the time from 20 s to 60 s, in stops of 10 to 80 ms, as a busy host would.
set -euo pipefail
from=$(realpath "$1") out=$2 bracket=${BRACKET:-bracket} port=${PORT:-7400}
read -ra servers <<<"${SERVERS:?}"
read -ra fields <<<"${FIELD:?}"
read -ra robbed <<<"${ROBBED-}"
cores=("${servers[@]}" "${fields[@]}" "${SENDER:?}")
sender=$((${#cores[@]} - 1))
name() { echo "127.0.0.$(($1 + 1))"; }

mkdir "$out" "$out/workload"
ln -s "$from"/{sensors.csv,values.csv,queries.jsonl} "$out/workload"
awk -F, 'BEGIN { srand(1) }
	NR > 1 && rand() < 0.05 { ids = ids "," "\"" $1 "\"" }
	END { print "{\"at_ms\":35000,\"for_ms\":20000,\"kind\":\"slow\",\"latency_ms\":800,\"sensors\":[" substr(ids, 2) "]}" }' \
	"$from/sensors.csv" >"$out/workload/faults.jsonl"
printf '65s kill %s\n80s blackout\n' "$(name 0)" >"$out/ordered"
{
	for n in "${!servers[@]}"; do echo "$(name "$n") server"; done
	for n in "${!fields[@]}"; do echo "$(name $((${#servers[@]} + n))) field ${PROCESSES:-60}"; done
	echo "$(name $sender) sender"
} >"$out/hosts"
"$bracket" hosts prepare "$out/hosts" --workload "$out/workload" --site "$out/site" >/dev/null

start() {
	taskset -c "${cores[$1]}" "$bracket" hosts run "$out/hosts" --as "$(name "$1")" --listen "$(name "$1")" --port "$port" \
		--workload "$out/workload" --site "$out/site" --data "$out/data-$1" --results "$out/results-$1" "${@:2}" >>"$out/host-$1.log" 2>&1 &
	hosts[$1]=$!
}
await() { sleep "$(awk -v now="$(date +%s%3N)" -v then=$((zero + $1)) 'BEGIN { print (then > now ? then - now : 0) / 1000 }')"; }

# outage AT_MS FOR_MS SERVER... kills those hosts, whose programs die with them.
outage() {
	await "$1"
	for n in "${@:3}"; do kill -KILL "${hosts[n]}"; done
	await $(($1 + $2))
	for n in "${@:3}"; do start "$n"; done
}

rob() {
	local server
	await 20000
	server=$(pgrep -P "${hosts[$1]}")
	awk -v share="${robbed[$1]}" -v seed="$1" 'BEGIN {
		for (srand(seed); share > 0 && at < 40; at += runs + stops)
			printf "%.4f %.4f\n", runs = -log(1 - rand()) * 0.045 * (1 - share) / share, stops = 0.01 + 0.07 * rand()
	}' | while read -r runs stops; do
		sleep "$runs"
		((${EPOCHREALTIME/./} / 1000 < zero + 60000)) || continue
		kill -STOP "$server"
		sleep "$stops"
		kill -CONT "$server"
	done
}

trap 'kill -KILL "${hosts[@]}" 2>/dev/null' EXIT
for ((n = 0; n < sender; n++)); do start $n; done
start $sender --ordered "$out/ordered" --clock-error 1ms --report "$out/report.json"
until [[ -s $out/results-$sender/zero ]]; do
	kill -0 "${hosts[sender]}"
	sleep 0.1
done
zero=$(<"$out/results-$sender/zero")
for n in "${!robbed[@]}"; do rob "$n" & done
outage 65000 5000 0
outage 80000 2400 "${!servers[@]}"

status=0
wait "${hosts[sender]}" || status=$?
cat "$out/host-$sender.log"
exit $status
