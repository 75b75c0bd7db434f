package server

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/transport/peer"
)

//go:generate go tool msgp -file starts.go -o starts_gen.go -io=false -tests=false -unexported
//msgp:vartuple knownStarts

// knownStarts is what one server knows of its own starts, and of another's.
type knownStarts struct{ Mine, Yours []int64 }

// shareStarts has the servers witness each other's starts, so that a record from an old copy admits what it lacks.
func (s *server) shareStarts(ctx context.Context, starts *record.Starts) {
	// The others may be away, or of a release that tells nothing.
	const longestWait = 2 * time.Second
	time.AfterFunc(longestWait, starts.Settle)
	behind := make(chan int, 1)
	send := peer.Typed(s.mesh, "starts", func(from int, told *knownStarts) {
		defer starts.Settle()
		starts.Hear(from, told.Mine)
		if starts.Hear(s.engine.self, told.Yours); !slices.Equal(told.Mine, starts.Of(from)) {
			select {
			case behind <- from:
			default: // It will ask again.
			}
		}
	})
	tell := func(servers ...int) {
		for _, server := range servers {
			send(server, &knownStarts{starts.Of(s.engine.self), starts.Of(server)})
		}
	}
	began, due := clock.Now(), time.NewTimer(0)
	defer starts.Save()
	for {
		select {
		case <-ctx.Done():
			return
		case server := <-behind:
			tell(server)
		case <-due.C:
			// A start is saved before it is told, or the next would take it for one that was lost.
			starts.Save()
			if tell(s.others()...); s.cluster.Ready() && len(s.others()) == 0 {
				starts.Settle()
			}
			due.Reset(min(max(clock.Now().Sub(began)/10, 100*time.Millisecond), 10*time.Second))
		}
	}
}

// watchStops has the field witness the starts that no server's disk has.
func (s *server) watchStops(ctx context.Context) {
	stops, saves := s.record.Stops(), rate.Sometimes{Interval: time.Second}
	complain := rate.Sometimes{Interval: time.Minute}
	save := func() {
		if err := stops.Save(); err != nil {
			complain.Do(func() { slog.Warn("cannot write the record of replies", "cause", err) })
		}
	}
	defer save()
	for running := true; running; {
		running = clock.Sleep(ctx, offerEvery)
		status := s.cluster.Status()
		stops.Hear(status.Skipped, status.Witnesses)
		saves.Do(save)
	}
}
