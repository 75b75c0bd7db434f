package publish

import (
	"context"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
)

// The board dates each reply by this machine's clock, to which a pause of the machine can take no time. So nothing good leaves
// until the servers' clocks have been asked, or a new poll has come. That takes one short request, where a poll can take a second.

// witnessesNeeded allows for one server on this machine, whose clock stands still too.
const witnessesNeeded = 2

// Clock gives bounds on what another machine's clock read during the call.
type Clock func(context.Context) (earliest, latest time.Time, _ error)

// witness is one server's clock. The Follower's lock guards what it has shown.
type witness struct {
	read   Clock
	wanted chan struct{}
	// It shows no stop of the clock here from since to asked, of more than a round trip. It was never more than lead ahead meanwhile.
	since, asked clock.Time
	lead         time.Duration
}

func newWitness(read Clock) *witness {
	return &witness{read: read, wanted: make(chan struct{}, 1), since: clock.Never, asked: -clock.Never}
}

// take cannot tell a stop here from a step or a drift of the other clock, which therefore costs a wait for one poll.
func (w *witness) take(sent, received clock.Time, earliest, latest time.Time) {
	ahead := func(there time.Time, here clock.Time) time.Duration {
		return time.Duration(there.UnixNano()) - here.Sub(0)
	}
	if w.since == clock.Never || ahead(earliest, received) > w.lead {
		w.since, w.lead = received, ahead(latest, sent)
	}
	w.asked, w.lead = sent, min(w.lead, ahead(latest, sent))
}

// consult makes one request at a time, which serves all the readers that have waited for it.
func (f *Follower) consult(ctx context.Context, w *witness) {
	for {
		select {
		case <-w.wanted:
		case <-ctx.Done():
			return
		}
		patience, done := context.WithTimeout(ctx, board.Lease)
		sent := clock.Now()
		earliest, latest, err := w.read(patience)
		received := clock.Now()
		if done(); err != nil {
			clock.Sleep(ctx, pollEvery) // The polls tell of a server that is lost.
			continue
		}
		f.mu.Lock()
		w.take(sent, received, earliest, latest)
		f.announce()
		f.mu.Unlock()
	}
}

func (f *Follower) askWitnesses() {
	for _, w := range f.witnesses {
		signal(w.wanted)
	}
}

// runningSince gives a time from which the clock here is known to have run until came, and whether enough witnesses have replied.
func (f *Follower) runningSince(came clock.Time) (since clock.Time, witnessed bool) {
	since, heard := -clock.Never, 0
	for _, w := range f.witnesses {
		if w.asked >= came {
			since, heard = max(since, w.since), heard+1
		}
	}
	if heard == 0 || heard < min(witnessesNeeded, len(f.witnesses)) {
		return came, false
	}
	return min(since, came), true
}
