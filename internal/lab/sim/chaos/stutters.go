package chaos

import (
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/model/stutter"
)

// As in the client library, a server that is well is checked every rankEvery.
const rankEvery = 100 * time.Millisecond

// checks is what the callers' health checks have shown of how steady a server is.
type checks struct {
	stutter.Server
	// dueAt is when the next leaves, or left.
	dueAt time.Duration
}

// rankServers times the checks that the servers can answer now.
func (w *World) rankServers() {
	timed := false
	for _, s := range w.servers {
		if c := &s.checks; s.life == nil {
			c.dueAt = w.Now()
		} else if s.audible() && w.Now() >= c.dueAt {
			c.Lag.Note(w.now, step+w.Now()-c.dueAt)
			c.dueAt, timed = w.Now()+rankEvery, true
		}
	}
	if !timed {
		return
	}
	var rivals []*stutter.Server
	for _, s := range w.servers {
		if s.checks.Ready = slices.Contains(s.health, ready); s.life != nil {
			rivals = append(rivals, &s.checks.Server)
		}
	}
	stutter.Rank(rivals)
}

// betterHome is for two servers of the same health.
func (w *World) betterHome(caller string, s, than *server) bool {
	if nearer := w.Centres.prefers(caller, s.number, than.number); nearer || w.Centres.prefers(caller, than.number, s.number) {
		return nearer
	}
	return than.checks.Stutters && !s.checks.Stutters
}

// freezeCallers stops the timers and the reading of those that use Ask.
func (w *World) freezeCallers(length time.Duration) {
	w.freezes = append(w.freezes, check.Freeze{From: w.Now(), Until: w.Now() + length})
}

// frozenFor is zero or less if the callers run.
func (w *World) frozenFor() time.Duration {
	if len(w.freezes) == 0 {
		return -forever
	}
	return w.freezes[len(w.freezes)-1].Until - w.Now()
}

// read has a caller take what has come. After a freeze its timers come first.
func (w *World) read(take func()) {
	if wait := w.frozenFor() + step; wait > 0 {
		w.after(wait, func() { w.read(take) })
	} else {
		take()
	}
}

// wake has a race's timer call do.
func (w *World) wake(r *race, wait time.Duration, do func()) {
	due := w.now.Add(wait)
	var fire func()
	fire = func() {
		if left := w.frozenFor(); left > 0 {
			w.after(left, fire)
			return
		}
		r.freeze.Woke(due, w.now)
		r.frozen = r.frozen || len(w.freezes) > 0 && w.now > due
		do()
	}
	w.after(wait, fire)
}
