package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A link that cannot carry even the joined messages would make every station late, and a query needs all of its stations in time.
// So each message then takes only what keeps the queue short, and the same stations always go first. The others take turns in a small part of it.

const (
	// A ration is lifted by degrees, since what has gathered could fill the link for long. liftedQueue shows the servers if it is still needed.
	liftedQueue = 350 * time.Millisecond
	// A ration is counted in bytes. One below leastRation would spend the link on the headers of packets.
	// Each grows by rationStep with every answer, so that the processes' rations become equal.
	leastRation, rationStep = 64, 8
	// lateShare of it goes round all the stations.
	lateShare = 1.0 / 8
)

// ration is how much one message may take. The zero ration is no limit.
type ration struct {
	bytes float64
	// It was last changed at changedAt. The last message took spent, and was cut if that left out a station.
	changedAt clock.Time
	spent     float64
	cut       bool
	// The servers last wanted it at fullAt, and were last told of it at toldAt.
	fullAt, toldAt clock.Time
	// usualQueue is the mean of the last few.
	usualQueue time.Duration
	trial      trial
	// These are what the two parts have yet to spend. They are negative after a large frame.
	prompt, late float64
	// turn is the rider that the late part comes to next.
	turn int
}

// news reports whether to tell the servers that the delay follows the ration, and so is a queue however steady it is.
// If it does not, they may take it for the link's own delay or unevenness, which lifts the ration.
func (a *ration) news(now clock.Time) bool {
	if !a.cut || a.bytes <= leastRation || a.usualQueue > wire.RationedQueue*3/2 || now.Sub(a.toldAt) < wire.RationedEvery {
		return false
	}
	a.toldAt = now
	return true
}

// follow takes the queue that the server has found.
func (a *ration) follow(now clock.Time, down *wire.Down) {
	if !down.Full && !a.cut {
		a.bytes, a.changedAt, a.prompt, a.late, a.trial = 0, now, 0, 0, trial{}
		return
	}
	queue, target, used := down.Queue, wire.RationedQueue, 2*a.spent+leastRation
	if a.usualQueue += (queue - a.usualQueue) / 4; down.Full {
		a.fullAt = now
	} else {
		target = liftedQueue + now.Sub(a.fullAt)/2
	}
	target = max(target, a.trial.target(now, a, queue))
	if a.bytes > 0 {
		used = min(used, a.bytes)
	}
	mostGrowth := min(max(2, float64(now.Sub(a.changedAt))/float64(target)), 8) // A long link gives few answers.
	fitting := max(leastRation, used*min(mostGrowth, float64(target)/float64(max(queue, 1)))+rationStep)
	if queue < target {
		fitting = max(fitting, a.bytes)
	}
	a.bytes, a.changedAt = fitting, now
}

// trial finds out whether a delay that the least ration has not shortened is a queue at all. If larger messages do not lengthen it, it is not.
type trial struct {
	// The last stuck answers, since a time, found the ration at its least and the delay long. The first had that delay.
	stuck int
	since clock.Time
	first time.Duration
	// own is the delay that is taken for the link's, or zero.
	own time.Duration
}

// target takes an answer's queue, and returns the one to allow, or zero.
func (t *trial) target(now clock.Time, a *ration, queue time.Duration) time.Duration {
	const answers, lasting = 3, time.Second
	switch {
	case t.own > 0 && a.cut && queue > 5*t.own/2:
		*t = trial{}
	case t.own > 0:
		t.own = min(t.own, 2*a.usualQueue)
	case !a.cut || a.bytes > 2*leastRation || queue < wire.RationedQueue*3/2 || queue < t.first/3:
		*t = trial{}
	case t.stuck == 0:
		*t = trial{stuck: 1, since: now, first: queue}
	default:
		if t.stuck++; t.stuck >= answers && now.Sub(t.since) >= lasting {
			t.own = max(a.usualQueue, queue)
		}
	}
	if t.own > 0 && t.own < wire.RationedQueue/2 {
		*t = trial{}
	}
	return 4 * t.own
}

// bytesOf is roughly what a frame takes on a link.
func bytesOf(f *wire.Frame) float64 {
	bytes := 2*f.Entries() + 12*len(f.Reports) + 5*len(f.Promises) + 1
	if f.Vouch != nil {
		bytes += len(f.Vouch.Behind)
	}
	return float64(bytes)
}

// sendDue sends one message of the frames that are due, if there are any, and returns when more may be.
func (r *route) sendDue(now clock.Time) (next clock.Time) {
	var frames []wire.Frame
	h, a, entries, spent := r.host, &r.ration, 0, 0.0
	take := func(i int) (bytes float64) {
		for h.due[i] <= now && entries < wire.BatchEntries {
			if frame := h.look(now, i); frame != nil {
				frames, entries, bytes, h.spokeAt[i] = append(frames, *frame), entries+frame.Entries(), bytes+bytesOf(frame), now
			}
		}
		spent += bytes
		return bytes
	}
	cut, prompt, late := false, max(min(a.prompt, 0), -a.bytes/2)+(1-lateShare)*a.bytes, min(a.late, 0)+lateShare*a.bytes
	next = clock.Never
	for _, i := range r.riders {
		switch {
		case h.due[i] > now:
		case a.bytes == 0 || prompt > 0 || h.stations[i].checkOwed:
			prompt -= take(i)
		default:
			cut = true
		}
		next = min(next, h.due[i])
	}
	for n := 0; cut && late > 0 && n < len(r.riders); n++ {
		a.turn = (a.turn + 1) % len(r.riders)
		late -= take(r.riders[a.turn])
	}
	if len(frames) == 0 {
		return next
	}
	if a.spent, a.cut = spent, cut; a.bytes > 0 {
		a.prompt, a.late = prompt, late
	}
	if r.send(now, r.inUse, frames); entries < wire.BatchEntries || a.bytes > 0 {
		r.sent(now)
	}
	return next
}
