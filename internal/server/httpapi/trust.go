package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A server that hears a majority hears of each revocation well before that returns. Any gap of over longestGap may have hidden one.
const longestGap = time.Second

// trust is how far this server's knowledge of revocations goes. It moves on with the engine's majority, but only a fetch takes it across a gap.
type trust struct {
	majorityAt func() clock.Time
	fetch      func(context.Context) bool

	// knownAt is a clock.Time, which only the holder of mutex changes.
	knownAt atomic.Int64
	mutex   sync.Mutex
	// lost adds up the stops of the clock.
	lost              time.Duration
	started, fetching bool
}

func newTrust(majorityAt func() clock.Time, fetch func(context.Context) bool) *trust {
	t := &trust{majorityAt: majorityAt, fetch: fetch}
	t.knownAt.Store(int64(-clock.Never))
	return t
}

// follow is to be called with each status of the engine.
func (t *trust) follow(now clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch heard, known := t.majorityAt(), clock.Time(t.knownAt.Load()); {
	case heard <= known:
	case !t.started || heard <= known.Add(longestGap): // An engine first has a majority once the log, as far as this start, has been applied.
		t.started = true
		t.knownAt.Store(int64(heard))
	case heard > now.Add(-longestGap) && !t.fetching:
		t.fetching = true
		go func() {
			t.renew(context.Background())
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.fetching = false
		}()
	}
}

// renew reports whether this server knows of every revocation that had returned when it was called.
func (t *trust) renew(ctx context.Context) bool {
	t.mutex.Lock()
	began, lost := clock.Now(), t.lost
	t.mutex.Unlock()
	if !t.fetch(ctx) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.knownAt.Store(max(t.knownAt.Load(), int64(began.Add(lost-t.lost))))
	return true
}

// clockStopped says that so much time may have passed unseen.
func (t *trust) clockStopped(most time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lost += most; t.started {
		t.knownAt.Add(-int64(most))
	}
}

// within reports whether revocations are known up to that long ago.
func (t *trust) within(age time.Duration) bool {
	now := clock.Now()
	if clock.Time(t.knownAt.Load()) < now.Add(-age) {
		t.follow(now)
	}
	return clock.Time(t.knownAt.Load()) >= now.Add(-age)
}

// await reports whether no gap is left by that time.
func (t *trust) await(until clock.Time) bool {
	const lookEvery = 2 * time.Millisecond
	for !t.within(longestGap) {
		if clock.Now().Add(lookEvery) > until {
			return false
		}
		time.Sleep(lookEvery)
	}
	return true
}
