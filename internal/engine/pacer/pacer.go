// Package pacer decides when each probe leaves. Heartbeats, vouches and replies share the leader's network, and
// probes that came back late would only be made up for with more.
//
// A probe that cannot leave at once joins one queue, with a turn. The turn is the earliest that it may leave, and is
// fixed, so that rounds can plan on it. The rate may hold it longer, and so a jam also slows the probes already planned.
package pacer

import (
	"sort"
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// atOnce probes of a plan need no turn. More would delay the vouches that other queries await.
	atOnce = 320
	// Turns are gapPerQuery apart for each query in hand, and at most widestGap, or three times that in a full engine.
	gapPerQuery = 200 * time.Nanosecond
	widestGap   = 10 * time.Microsecond
)

// Departure is a probe of a sensor's samples from one on.
type Departure struct {
	Sensor int32
	Turn   clock.Time
	From   int64
}

// Pacer is not safe for concurrent use.
type Pacer struct {
	rate
	queue []Departure
}

// New returns a pacer for a site of so many sensors.
func New(now clock.Time, sensors int) Pacer { return Pacer{rate: newRate(now, sensors)} }

// Turns deals out the turns of one plan.
type Turns struct {
	now, last clock.Time
	gap       time.Duration
	dealt     int
}

// Plan begins a plan's turns. The engine's strain is from 0 to 1.
func (p *Pacer) Plan(now clock.Time, queries int, strain float64) Turns {
	return Turns{now: now, last: p.lastTurn(now), gap: time.Duration(float64(turnGap(queries)) * (1 + 2*strain))}
}

func turnGap(queries int) time.Duration { return min(widestGap, time.Duration(queries)*gapPerQuery) }

// Next is the next probe's turn.
func (t *Turns) Next() clock.Time {
	if t.dealt++; t.dealt <= atOnce {
		return t.now
	}
	t.last = t.last.Add(t.gap)
	return t.last
}

// Clears reports whether a probe with this turn may leave without joining the queue.
func (p *Pacer) Clears(now, turn clock.Time) bool { return turn <= now && p.allows(now) }

// Enqueue returns the probe's turn, which is no earlier than that of any before it.
func (p *Pacer) Enqueue(now clock.Time, d Departure) clock.Time {
	d.Turn = max(d.Turn, p.lastTurn(now))
	p.queue = append(p.queue, d)
	return d.Turn
}

// Due takes the probes that may leave now from the queue. The caller calls Sent for each that is still wanted.
func (p *Pacer) Due(now clock.Time) (due []Departure) {
	n := p.admit(now, sort.Search(len(p.queue), func(i int) bool { return p.queue[i].Turn > now }))
	if due, p.queue = p.queue[:n], p.queue[n:]; len(p.queue) == 0 {
		p.queue = nil
	}
	return due
}

// Backlog is how long a new probe would wait.
func (p *Pacer) Backlog(now clock.Time) time.Duration {
	return max(p.lastTurn(now).Sub(now), p.timeFor(len(p.queue)))
}

// lastTurn is the latest turn that has been given, or now.
func (p *Pacer) lastTurn(now clock.Time) clock.Time {
	if len(p.queue) == 0 {
		return now
	}
	return max(now, p.queue[len(p.queue)-1].Turn)
}
