package server

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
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

// BenchmarkRoutineFrames is what one pulse of a busy partition costs to encode once, and to decode on two other servers.
func BenchmarkRoutineFrames(b *testing.B) {
	const frames = 8
	vouches, requests := new(evidence.Batch), new(evidence.Requests)
	for i := range int32(frames) {
		sampling := clock.Time(time.Hour + time.Duration(i)*time.Millisecond)
		frame := wire.Frame{Station: fmt.Sprint("station-", 1000+i), Incarnation: 1 << 50, Seq: 9000, Sampling: sampling, Vouch: &wire.Vouch{Through: clock.Time(time.Hour)}}
		vouches.Arrivals = append(vouches.Arrivals, evidence.Arrival{Process: 1<<63 + uint64(i), Move: 1, Age: time.Millisecond, EchoAge: time.Second, Frames: wire.Frames{frame}})
		requests.Needs = append(requests.Needs, evidence.Need{SampleGroup: 300 * i, Stride: 1, Sample: 18000, Deadline: 200 * time.Millisecond})
		requests.Leases = append(requests.Leases, evidence.Lease{Station: 100 * i, Every: 200 * time.Millisecond, Patience: 40 * time.Millisecond})
	}
	beat := &replica.Beat{Cluster: "d59d32ef807358e9", Lists: []replica.List{{Index: 1, Servers: []int{1, 2, 3}}}}
	for server := 1; server <= 3; server++ {
		beat.Starts = append(beat.Starts, replica.Identity{Server: server, Start: 1 << 26})
		beat.Positions = append(beat.Positions, replica.Position{Stream: beat.Starts[server-1], Trimmed: 70000, Applied: 70001, Held: 70002})
	}
	beat.Runs = []replica.Run{{Entries: []replica.Entry{{Batch: vouches}, {Batch: &evidence.Batch{Requests: requests}}}}}
	var encoder messageEncoder
	b.ReportAllocs()
	for b.Loop() {
		beat.Runs[0].First++
		for range 2 {
			testtool.MustGet(decodeMessage(encoder.encode(&node.Message{Beat: beat})))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*frames), "ns/frame")
}
