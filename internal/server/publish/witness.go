package publish

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
)

// The board dates each reply by this machine's clock, to which a pause of the machine can take no time. So nothing good leaves
// until a server has given clocks, or a new poll has come. That takes one short request, where a poll can take a second.
// Any one clock may be this machine's, whatever its address. So a server gives its own and another server's,
// or if it is alone and on this machine, has the field check its own.

// forgetAfter is how long a clock is kept that no server gives.
const forgetAfter = time.Minute

// server is one address at which to ask for clocks. Behind a load balancer, each reply can be of others.
type server struct {
	get    Get
	wanted chan struct{}
	// failing says that it gave none when last asked, as one of an earlier release never does. The Follower's lock guards it.
	failing bool
}

// witness is what one clock has shown.
type witness struct {
	// It shows no stop of the clock here from since to asked, of more than a round trip. It was never more than lead ahead meanwhile.
	since, asked clock.Time
	lead         time.Duration
}

// witnesses is by the name of the clock.
type witnesses map[string]witness

// take cannot tell a stop here from a step or a drift of the other clock, which therefore costs a wait for one poll. So does a new clock.
func (all witnesses) take(sent, received clock.Time, c api.Clock) {
	there := clock.Time(0).Add(c.Elapsed())
	least, most := there.Sub(received), there.Sub(sent)+time.Millisecond
	w, known := all[c.Name]
	if !known || least > w.lead {
		w.since, w.lead = received, most
	}
	all[c.Name] = witness{since: w.since, asked: sent, lead: min(w.lead, most)}
	maps.DeleteFunc(all, func(_ string, w witness) bool { return sent.Sub(w.asked) > forgetAfter })
}

// runningSince gives a time from which the clock here is known to have run until came, and whether any witness was asked since.
func (all witnesses) runningSince(came clock.Time) (since clock.Time, witnessed bool) {
	since = -clock.Never
	for _, w := range all {
		if w.asked >= came {
			since, witnessed = max(since, w.since), true
		}
	}
	if !witnessed {
		return came, false
	}
	return min(since, came), true
}

// consult makes one request at a time, which serves all the readers that have waited for it.
func (f *Follower) consult(ctx context.Context, s *server) {
	path := "/v1/clocks?machine=" + clock.MachineName()
	for {
		select {
		case <-s.wanted:
		case <-ctx.Done():
			return
		}
		patience, done := context.WithTimeout(ctx, board.Lease)
		sent := clock.Now()
		body, err := s.get(patience, path)
		received := clock.Now()
		done()
		var given api.Clocks
		failed := err != nil || json.Unmarshal(body, &given) != nil || len(given.Clocks) == 0
		f.mu.Lock()
		if s.failing = failed; !failed {
			for _, c := range given.Clocks {
				f.witnesses.take(sent, received, c)
			}
		}
		f.announce()
		f.mu.Unlock()
		if failed {
			clock.Sleep(ctx, pollEvery) // The polls tell of a server that is lost.
		}
	}
}

func (f *Follower) askClocks() {
	for _, s := range f.servers {
		signal(s.wanted)
	}
}

// expectsClock needs the lock.
func (f *Follower) expectsClock() bool {
	return slices.ContainsFunc(f.servers, func(s *server) bool { return !s.failing })
}
