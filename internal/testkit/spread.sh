#!/usr/bin/env bash
# Runs each test of a package in a process of its own, one for each core, so that even serial tests fill the machine.
# Usage: go test -exec "$PWD/internal/testkit/spread.sh" PACKAGE...
set -euo pipefail

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# A search divides its seeds among these threads.
export GOMAXPROCS=$((cores < 4 ? cores : 4))

tests=$("$1" -test.list '^(Test|Fuzz|Example)')
# shellcheck disable=SC2016 # The inner shell expands these.
xargs -P "$cores" -I %TEST% bash -c '
	output=$("$@" -test.run "^$0\$" 2>&1) || { printf "%s\n" "$output"; exit 1; }
	[[ $output == PASS ]] || printf "%s\n" "$output"' %TEST% "$@" <<<"$tests"
