#!/bin/sh
# Usage: rated.sh WORKLOAD COPY [RATINGS]
#
# Copies a workload so that every question uses each sensor's own number, and yet has the same true answer as before.
# Each sensor gets one of the ratings in turn, its values are multiplied by that, and the questions divide it out again.
# Any difference in cost between the two is then the price of the numbers alone. No cell may be quoted.
set -eu
from=$1 to=$2 ratings=${3:-0.5 1 1.6 2.5 4 6.3 10}
mkdir "$to"

awk -F, -v OFS=, -v CONVFMT=%.12g -v ratings="$ratings" -v to="$to" '
BEGIN { kinds = split(ratings, choices, " ") }
NR == 1 {
	for (i = 1; i <= NF; i++) column[$i] = i
	print $0, "number:rating" > (to "/sensors.csv")
	next
}
NR == FNR {
	own = rating[$column["id"]] = choices[NR % kinds + 1]
	$column["min"] = $column["min"] * own ""
	$column["max"] = $column["max"] * own ""
	if ($column["max_rate"] != "") $column["max_rate"] = $column["max_rate"] * own ""
	print $0, own > (to "/sensors.csv")
	next
}
{
	printf "%s,%s", $1, $2 > (to "/values.csv")
	for (i = 3; i <= NF; i++) printf ",%s", ($i ~ /[0-9]/ ? $i * rating[$1] "" : $i) > (to "/values.csv")
	print "" > (to "/values.csv")
}' "$from/sensors.csv" "$from/values.csv"

sed -E 's#("query":"[a-z]+\([a-z_]+(\{[^}]*\})?)#\1 / rating#' "$from/queries.jsonl" >"$to/queries.jsonl"
if [ -e "$from/faults.jsonl" ]; then cp "$from/faults.jsonl" "$to"; fi
