#!/bin/bash
# Audits one workload under `bracket up`. BRACKET and AUDIT name the two programs, and RECORD adds flags to `audit record`.
# Usage: one-machine.sh WORKLOAD NEW_FOLDER [PORT [SERVERS [FLAGS OF UP...]]]
set -euo pipefail
workload=$1 out=$2 port=${3:-7400} count=${4:-3}
bracket=${BRACKET:-bracket} audit=${AUDIT:-audit}
read -ra record <<<"${RECORD:-}"
servers=$(seq -s, -f '127.0.0.1:%.0f' "$port" $((port + count - 1)))
zero=$((($(date +%s) + 10) * 1000))

mkdir "$out"
"$bracket" up --workload "$workload" --data "$out/data" --record --port "$port" --servers "$count" \
	--start-at "$zero" "${@:5}" >"$out/up.log" 2>&1 &
up=$!
trap 'kill $up' EXIT
until "$bracket" inventory export --server "$servers" >"$out/inventory.csv" 2>"$out/export.log"; do
	kill -0 $up
	sleep 0.5
done
"$audit" record -server "$servers" -workload "$workload" -start-at "$zero" -out "$out/replies.gz" "${record[@]}"
kill $up
trap - EXIT
wait $up

acks=$(find "$out/data" -name '*.record' | paste -sd,)
"$audit" check -workload "$workload" -recordings "$out/replies.gz" -acks "$acks" -inventory "$out/inventory.csv" \
	-faults "$(find "$workload/" -name faults.jsonl)"
