package refusals

import (
	"context"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
)

func blockedBy(stations ...string) *api.Reply {
	reply := &api.Reply{Status: api.Refusal, Reason: api.Unreachable}
	for _, name := range stations {
		reply.BlockedStations = append(reply.BlockedStations, api.BlockedStation{Station: name})
	}
	return reply
}

func stop(ctx context.Context, l *Log) {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	l.Run(ctx)
}

func TestLogSurvivesRestartAndRanksRepairs(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	l := Open(dir)
	l.Record(now.Add(-20*time.Hour), "old", blockedBy("long-repaired"), 1)
	stop(t.Context(), l)
	if _, err := l.file.Write([]byte("\n" + `{"refusals":9,"cau`)); err != nil { // A crash tore this line.
		t.Fatal(err)
	}

	l = Open(dir)
	for range 3 {
		l.Record(now, "scada", blockedBy("north", "south"), 1)
	}
	l.Record(now, "shed", blockedBy("east"), 1)
	stop(t.Context(), l)

	l = Open(dir)
	l.Record(now, "shed", &api.Reply{Status: api.Refusal, Reason: api.NoQuorum}, 1)
	got, err := l.Since(now.Add(-12 * time.Hour))
	testtool.Must(t, err)
	if got.Refusals != 5 ||
		!slices.Equal(got.Stations, []Count{{"east", 1, 1}, {"north", 3, 0}, {"south", 3, 0}}) ||
		!slices.Equal(got.Causes, []Count{{"unreachable", 4, 0}, {"no_quorum", 1, 0}}) ||
		!slices.Equal(got.Clients, []Count{{"scada", 3, 0}, {"shed", 2, 0}}) {
		t.Errorf("got %+v", got)
	}
}
