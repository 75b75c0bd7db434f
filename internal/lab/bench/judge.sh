#!/bin/bash
# Replays many sites under several builds, and compares each build with the first: cost, answers, bad refusals and validity.
# Usage: judge.sh FOLDER 'SITE...' BUILD...
#
# A site is a workload's folder, or KIND:SEED, where the kind is calm, faulty or hard. "tuning" and "judging" stand for two
# sets that share no seed. Work on a change with the first, and run the second only when the change is finished.
# A build is the path of a program, and then any further flags of replay, such as 'dist/bracket --plain'.
#
# The folder keeps each run's output under a digest of the program and its flags, so no run is made twice.
# JOBS is how many run at once, and SERVERS how many servers each has. The first build generates the sites.
set -euo pipefail
export out=${1:?name a folder} builds servers=${SERVERS:-3}
builds=$(printf '%s\n' "${3:?name the sites and a build}" "${@:4}")
sites=()
for site in $2; do
	case $site in
	tuning) sites+=(calm:{1..4} faulty:{5..16} hard:{17..24}) ;;
	judging) sites+=(calm:{1001..1020} faulty:{1021..1160} hard:{1161..1220}) ;;
	*) sites+=("$site") ;;
	esac
done

folder_of() { echo "$out/$({ cat "$1" && echo "$servers ${*:2}"; } | sha256sum | cut -c 1-12)"; }
export folders
folders=$(while read -ra build; do folder_of "${build[@]}"; done <<<"$builds")

generate() {
	local flags=(--case site --seed "${1#*:}" --scale 0.1 --qps 300 --out "$2")
	case ${1%:*} in
	calm) ;;
	faulty) flags+=(--faults) ;;
	hard) flags+=(--faults --hard) ;;
	*) echo "$1 is neither a folder nor a kind of site" >&2 && return 1 ;;
	esac
	"${builds%%[[:space:]]*}" generate "${flags[@]}" >/dev/null
}

# A replay that is not valid exits with 1, and still has figures. One with no verdict has failed.
replay() {
	local workload=$1 scratch log build
	scratch=$(mktemp -d "$out/workload.XXXXXX")
	while read -ra build; do
		log=${build[0]}/${1##*/}.txt
		[[ -e $log ]] && continue
		[[ -d $workload ]] || { workload=$scratch && generate "$1" "$workload"; }
		GOMAXPROCS=1 "${build[1]}" replay --servers "$servers" --workload "$workload" "${build[@]:2}" >"$log.part" 2>&1 || grep -q '^valid' "$log.part"
		mv "$log.part" "$log"
	done < <(paste <(echo "$folders") <(echo "$builds"))
	rm -r "$scratch"
}
export -f generate replay
xargs mkdir -p <<<"$folders"
# shellcheck disable=SC2016 # The inner shell expands it.
printf '%s\n' "${sites[@]}" | xargs -P "${JOBS:-$(nproc)}" -L 1 bash -ec 'replay "$1"' -

paste <(echo "$folders") <(echo "$builds") | while read -r folder build; do
	for site in "${sites[@]##*/}"; do
		awk -v build="$build" -v site="$site" -v OFS='\t' '
			$1 == "mean" { cost = $4 }
			$4 ~ /%$/ { queries += $3; answers += $3 * $4 }
			$1 == "refusals" { bad = $2 }
			$1 == "valid" { print build, site, cost, answers / queries, bad, $2 }' "$folder/$site.txt"
	done
done | tee "$out/runs.tsv" | awk -F'\t' '
	!($2 in firstCost) { firstCost[$2] = $3; firstShare[$2] = $4 }
	{
		kind = $2
		sub(/:?[0-9]+$/, "", kind)
		row = $1 " | " kind
		ratio = $3 / firstCost[$2]
		change = $4 - firstShare[$2]
		if (!sites[row]++) { rows[++count] = row; dearest[row] = ratio; worst[row] = change }
		if (ratio > dearest[row]) dearest[row] = ratio
		if (change < worst[row]) worst[row] = change
		cost[row] += log($3); ratios[row] += log(ratio); share[row] += $4; bad[row] += $5; invalid[row] += $6 != "true"
	}
	END {
		print "| build | kind | sites | field cost | over the first build | at worst | answered | worst change, in points | bad refusals | not valid |"
		print "| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |"
		for (i = 1; i <= count; i++) {
			n = sites[r = rows[i]]
			printf "| %s | %d | %.0f | %.3f | %.3f | %.2f%% | %+.2f | %d | %d |\n", r, n, exp(cost[r] / n), exp(ratios[r] / n), dearest[r], share[r] / n, worst[r], bad[r], invalid[r]
		}
	}'
