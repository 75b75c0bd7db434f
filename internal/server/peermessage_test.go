package server

import (
	"reflect"
	"testing"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachPeerGetsItsOwnRunsWhateverWasEncodedBefore(t *testing.T) {
	var entries []replica.Entry
	for size := range uint64(3) {
		entries = append(entries, replica.Entry{Batch: &evidence.Batch{Bytes: size}})
	}
	run := func(server int, first uint64, entries []replica.Entry) replica.Run {
		return replica.Run{Stream: replica.Identity{Server: server, Start: 1}, First: first, Entries: entries}
	}
	var encoder messageEncoder
	for _, runs := range [][]replica.Run{
		{run(1, 1, entries)}, {run(1, 1, entries)}, {run(1, 1, entries[:2])}, {run(1, 1, entries[1:])},
		{run(1, 2, entries[1:])}, {run(2, 2, entries[1:]), run(1, 1, entries)}, nil,
	} {
		sent := &node.Message{Beat: &replica.Beat{Cluster: "c", Runs: runs}}
		want := new(node.Message)
		testtool.MustGet(want.UnmarshalMsg(testtool.MustGet(sent.MarshalMsg(nil))))
		if got := testtool.MustGet(decodeMessage(encoder.encode(sent))); !reflect.DeepEqual(got.Beat.Runs, want.Beat.Runs) && len(got.Beat.Runs)+len(runs) > 0 {
			t.Errorf("got %+v, want %+v", got.Beat.Runs, runs)
		}
	}
}
