#!/bin/bash
# Builds a stand-in for a later release, whose links have more fields, more messages and another level.
# It edits a copy of the source, so nothing of it is in the real program. audit/upgrade.sh upgrades a site to it.
# Usage: build.sh PROGRAM
set -euo pipefail
program=$(realpath "$1") here=$(dirname "$(realpath "$0")") copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
tar -C "$here/../../.." --exclude=node_modules -c go.mod go.sum api client cmd internal sensorlink | tar -C "$copy" -x
cp -r "$here/testdata/internal" "$copy"
cd "$copy/internal"

edit() { # FILE SED_SCRIPT
	sed -E -i.was "$2" "$1"
	if cmp -s "$1" "$1.was"; then
		echo "$0: this no longer fits $1: $2" >&2
		exit 1
	fi
}
add_field() { # FILE STRUCT TYPE
	edit "$1" "/^type $2 struct \{/,/^\}/s/^\}/\tLater $3\n}/"
	edit "$1" 's|^import \($|&\n\t"halden.example/bracket/internal/later"|'
}

add_field transport/peer/framing.go greeting later.Greeting
add_field engine/replica/beat.go Beat later.Beat
add_field engine/evidence/batch.go Batch later.Batch
add_field engine/evidence/extract.go SensorExtract later.Copy
add_field server/rpc/call.go Call later.Call
add_field server/standing/update.go Update later.Standing
add_field engine/node/message.go Message '*later.Message'
edit server/server.go 's/^.*s\.peers\.start\(.*/&\n\tparts.Go(func() { s.sendLaterMessages(ctx) })/'

add_field transport/fieldlink/preamble.go preamble later.Preamble
add_field model/wire/field.go Spec later.Spec
edit transport/fieldlink/stream.go 's/^func \(s \*stream\) run\(.*/&\n\tgo s.sendLaterNotices()/'
edit transport/fieldlink/hub.go 's/notices\{/&laterNotice: readLater("notice-up"), /'
edit transport/fieldlink/links.go 's/notices\{/&laterNotice: readLater("notice-down"), /'

edit model/wire/levels.go 's/Highest: Level[0-9]+/& + 1/'
go generate ./... >/dev/null
go build -o "$program" ../cmd/bracket
