#!/bin/bash
# Copies a generated workload, and makes each of its sensors a device on the sensor link.
# Usage: link.sh WORKLOAD COPY [free|asked]
set -euo pipefail
cp -r "${1:?name a workload}" "${2:?name its copy}"
awk -F, -v OFS=, -v signals="${3:-free}" '
	NR == 1 { for (i = 1; i <= NF; i++) if ($i == "source") source = i }
	NR > 1 { $source = "sensor://d" NR "/value?heartbeat_ms=1&signals=" signals }
	{ print }' "$1/sensors.csv" >"$2/sensors.csv"
