package span

import (
	"maps"
	"math"
	"sync"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// Window bounds the rounds that a caller has open and the partitions have yet to read. Those that only wait for the field do not count.
// A replica cannot choose rounds to drop, since the others would choose differently, and no round would be whole. So the excess must not open.
//
// It has no price for work. The bound is what the partitions have been seen to read in the time that a round should wait.
// It applies once an owner's rounds have been overdue for slowFor
// without a break, which neither a crowd nor a stall brings about.
//
// All of a server's coordinators share one. The zero value is ready, and it is safe for concurrent use.
type Window struct {
	mutex sync.Mutex
	// read is the sensors of the rounds that were read under pressure, each fading over slowFor of that. Quiet times say nothing of what can be done.
	read      float64
	pressedAt clock.Time
	// unread is the sensors of those that have not.
	unread int
	owners map[string]*owner
}

// owner is a token or an address.
type owner struct {
	unread int
	byName map[string]int
	// quickest is the least time in which a round has been read, since one last had no company. No bound could shorten that.
	quickest time.Duration
	// alone is nil, or else the only round that has been unread since it entered.
	alone *slot
	// It has had overdue rounds since overdueSince.
	overdue                  int
	overdueSince, boundUntil clock.Time
	// It has been held back from heldSince until heldAt, with no break of slowFor.
	heldSince, heldAt clock.Time
}

// bind keeps the bound for as long again as the owner has been held back, since a flood pauses while the desk sheds it.
// Crowds are held too briefly to keep it from one to the next.
func (o *owner) bind(now clock.Time) {
	if now.Sub(o.heldAt) > slowFor {
		o.heldSince = now
	}
	o.heldAt, o.boundUntil = now, max(o.boundUntil, now.Add(min(slowFor+now.Sub(o.heldSince), idleLife)))
}

// slot is a round's place in the window. Its owner is nil until the round has entered.
type slot struct {
	owner         *owner
	name          string
	overdue, left bool
}

// press notes that the partitions have more to do than they can. That is taken to last for silentAfter.
func (w *Window) press(now clock.Time) {
	if w.read == 0 || now > w.pressedAt {
		w.read, w.pressedAt = w.read*math.Exp(-float64(min(now.Sub(w.pressedAt).Abs(), silentAfter))/float64(slowFor)), now
	}
}

// admits reports whether a caller may open a round. One may be unread for transit however idle the partitions are.
func (w *Window) admits(now clock.Time, caller deal.Caller, transit time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o := w.owners[caller.Client]
	if o == nil || o.unread == 0 || now >= o.boundUntil {
		return true
	}
	// Rounds should be read well before their replicas would be passed over, which would double the work.
	bound := w.read * float64(max(transit, o.quickest)+silentAfter/2) / float64(slowFor)
	// One name may fill the bound. The less a name and its owner hold, the further they may go beyond it, as with the memory of a share.Limiter.
	if float64(o.byName[caller.Name]+o.unread+w.unread)/3 <= bound {
		return true
	}
	w.press(now)
	o.bind(now)
	return false
}

// enter counts a round as unread, unless it has been counted.
func (w *Window) enter(r *round, caller deal.Caller) {
	if r.slot.owner != nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.owners == nil {
		w.owners = map[string]*owner{}
	}
	o := w.owners[caller.Client]
	if o == nil {
		o = &owner{byName: map[string]int{}, quickest: slowFor, boundUntil: -clock.Never}
		w.owners[caller.Client] = o
	}
	r.slot = slot{owner: o, name: caller.Name}
	if o.alone = nil; o.unread == 0 {
		o.alone = &r.slot
	}
	w.add(&r.slot, r.lane.sensors)
}

func (w *Window) add(s *slot, sensors int) {
	w.unread, s.owner.unread = w.unread+sensors, s.owner.unread+sensors
	if s.owner.byName[s.name] += sensors; s.owner.byName[s.name] == 0 {
		delete(s.owner.byName, s.name)
	}
}

// follow notes that a round is overdue, and frees its place once it has been read or has ended.
func (w *Window) follow(now clock.Time, r *round, transit time.Duration) {
	s, o, waited := &r.slot, r.slot.owner, now.Sub(r.opensAt)
	if o == nil || s.left {
		return
	}
	read := r.shares != nil && !r.any((*share).unread)
	overdue := !s.overdue && waited > transit+leastPatience
	if s.left = read || len(r.waiters) == 0; !s.left && !overdue {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if overdue {
		w.press(now)
		if s.overdue, o.overdue = true, o.overdue+1; o.overdue == 1 {
			o.overdueSince = now
		} else if now.Sub(o.overdueSince) > slowFor {
			o.bind(now)
		}
	}
	if s.left {
		if w.add(s, -r.lane.sensors); s.overdue {
			o.overdue--
		}
	}
	if read && now.Sub(w.pressedAt) < silentAfter {
		w.read += float64(r.lane.sensors)
	}
	if read && (o.alone == s || waited < o.quickest) {
		o.quickest = waited
	}
}

func (w *Window) forget(now clock.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.owners, func(_ string, o *owner) bool { return o.unread == 0 && now >= o.boundUntil })
}
