#!/bin/bash
# Runs one workload three ways: with simulated sensors, with devices over DTLS, and with devices that lose 5% of their datagrams.
#
#   devices.sh --scale 0.1 --qps 200 --duration 60s [other flags of bracket bench]
#
# It fails if any run breaks a promise, or if one without loss is not valid. Use a quiet machine, since late replies count.
set -uo pipefail
failed=0
for way in "" "--sensor-link" "--sensor-link --sensor-loss 0.05"; do
	echo "== ${way:-simulated}"
	read -ra flags <<<"$way"
	said=$("${BRACKET:-bracket}" bench "${flags[@]}" "$@" 2>&1) || [[ $way == *loss* ]] || failed=1
	grep -E '^(promises|refusals|answered|field|cost|result|bracket)' <<<"$said" | tr -s ' ' | cut -c1-100
	grep -q ' 0 wrong, 0 late, 0 stale, 0 backwards, 0 dropped' <<<"$said" || failed=1
done
exit $failed
