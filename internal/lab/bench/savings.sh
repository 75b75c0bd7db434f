#!/bin/bash
# Replays nine sites under the default policy and each baseline, and prints the tables of docs/performance.md and the README.
# Usage: savings.sh NEW_FOLDER [CASE:SEED...]
# The folder keeps each run's output, and runs.tsv lists them all. JOBS is how many run at once. FAULTS=1 adds random faults of the field.
# AGE_MS gives each query that age. The baselines then look at each sensor only once in that time, and need no common instant.
set -euo pipefail
export out=${1:?name a new folder} bracket=${BRACKET:-bracket}
sites=("${@:2}")
((${#sites[@]})) || sites=(site:{9701..9706} {railway,heating,sewer}:9701)
steps=alpha=0.5,theta=0.5,first=0.03
policies=(
	shaped stream deadband:{0.001,0.003,0.01,0.03,0.1}
	adaptive "adaptive:$steps"
	"filters:0.05,budget=1.1,growth=0.5,notify=inf,$steps" "filters:0.15,period=10,budget=1.4,growth=2,notify=inf,$steps"
	star "star:budget=1,$steps" "star:budget=1.4,$steps"
)

# A replay that is not valid exits with 1, and still has figures. One with no verdict has failed.
replay() {
	local log="$out/$1/$2.txt" workload=workload age=0
	if [[ -n ${AGE_MS:-} && $2 == shaped ]]; then age=$AGE_MS; elif [[ -n ${AGE_MS:-} ]]; then workload=thinned; fi
	GOMAXPROCS=1 "$bracket" replay --check --workload "$out/$1/$workload" --max-age "${age}ms" --policy "$2" >"$log" 2>&1 || grep -q '^valid' "$log"
	awk -v site="$1" -v policy="$2" -v OFS='\t' '
		$1 == "mean" { cost = $4; contacts = $8 + $9 + $10; bytes = $14 }
		/^A plain stream/ { plain = $6 }
		$1 == "valid" { print site, policy, $2, contacts, cost, bytes, plain }' "$log" >"$log.row"
}
export -f replay

# thin copies a site's workload with only one sample in each AGE_MS.
thin() {
	cp -r "$out/$1/workload" "$out/$1/thinned"
	awk -F, -v OFS=, -v age="$AGE_MS" -v to="$out/$1/thinned" '
		NR == 1 { for (i = 1; i <= NF; i++) column[$i] = i; print >(to "/sensors.csv"); next }
		NR == FNR {
			n = int(age / $column["period_ms"])
			$column["period_ms"] *= stride[$column["id"]] = n > 1 ? n : 1
			print >(to "/sensors.csv")
			next
		}
		{ row = $1 OFS $2; for (i = 3; i <= NF; i += stride[$1]) row = row OFS $i; print row >(to "/values.csv") }' "$out/$1/workload/"{sensors,values}.csv
}
each_run() { for site in "${sites[@]}"; do for policy in "${policies[@]}"; do echo "$site $policy"; done; done; }

mkdir "$out"
for site in "${sites[@]}"; do
	"$bracket" generate --case "${site%:*}" --seed "${site#*:}" --scale 0.1 --qps 300 ${FAULTS:+--faults} --out "$out/$site/workload" >/dev/null
	[[ -z ${AGE_MS:-} ]] || thin "$site"
done
each_run | xargs -P "${JOBS:-$(nproc)}" -L 1 bash -ec 'replay "$@"' -
each_run | while read -r site policy; do cat "$out/$site/$policy.txt.row"; done >"$out/runs.tsv"

awk -F'\t' '
	# spread is the median and the range, over the sites, of the figure of a method divided by that of the default.
	function spread(figure, method,    i, j, n, ratio, sorted) {
		for (i = 1; i <= count; i++) {
			ratio = figure[sites[i], method] / figure[sites[i], "shaped"]
			for (j = n++; j > 0 && sorted[j] > ratio; j--) sorted[j + 1] = sorted[j]
			sorted[j + 1] = ratio
		}
		return sprintf("%.2f (%.2f to %.2f)", (sorted[int((n + 1) / 2)] + sorted[int(n / 2) + 1]) / 2, sorted[1], sorted[n])
	}
	function row(figure, site,    m, text) {
		for (m = 1; m <= 4; m++) text = text (m > 1 ? ", " : "") figure[site, methods[m]] (valid[site, methods[m]] ? "" : "*")
		return text
	}
	{
		if (!($1 in seen)) { seen[$1]; sites[++count] = $1 }
		method = $2 ~ /^(shaped|stream|deadband)/ ? $2 : "published"
		sub(/:.*/, "", method)
		run = $1 SUBSEP method
		ok = $3 == "true"
		# A method is represented by its cheapest valid run, or failing that by its cheapest.
		if (!(run in cost) || ok > valid[run] || ok == valid[run] && $5 + 0 < cost[run]) {
			valid[run] = ok; contacts[run] = $4; cost[run] = $5 + 0; bytes[run] = method == "stream" ? $7 : $6; setting[run] = $2
		}
	}
	END {
		split("shaped published deadband stream", methods, " ")
		print "Each cell is the default, the best published method, the best deadband and streaming. * marks a run that is not valid.\n"
		print "| site | contacts | field cost | bytes | best settings |\n| --- | --- | --- | --- | --- |"
		for (i = 1; i <= count; i++) {
			s = sites[i]
			print "| " s " | " row(contacts, s) " | " row(cost, s) " | " row(bytes, s) " | " setting[s, "published"] ", " setting[s, "deadband"] " |"
		}
		print "\n| as a multiple of the default | contacts | field cost | bytes |\n| --- | --- | --- | --- |"
		for (m = 4; m > 1; m--) print "| " methods[m] " | " spread(contacts, methods[m]) " | " spread(cost, methods[m]) " | " spread(bytes, methods[m]) " |"
	}' "$out/runs.tsv"
