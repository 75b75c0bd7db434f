package engine

import (
	"math"
	"math/bits"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/query"
)

// census is what the lanes of one count share, whatever their deadlines.
type census struct {
	heat
	// rolls has one for each group, once the count is hot.
	rolls     []roll
	deadlines deadlines
	shard     *shard
	used      clock.Time
}

// roll is what is settled of one group in each bank's present sample.
type roll struct {
	parts []settledPart
	// A part that is wholly settled adds its count to every instant from newest to its until, which is otherwise
	// long past. These repeat what parts says, packed so that a new round can pass over them in a few microseconds.
	until  []clock.Time
	counts []uint8
	newest clock.Time
	// upsets is the store's count of all of them when until was last checked.
	upsets uint64
}

// settledPart is those sensors of a part that are on a known side of the threshold, between two instants.
// More evidence only tightens that, so unlike a tally it outlives the station's frames, unless one brings an upset.
type settledPart struct {
	from, until clock.Time
	upsets      uint32
	// unsettled is the other sensors, and count how many of the settled ones pass.
	unsettled memberMask
	count     uint8
}

func (e *Engine) censusOf(now clock.Time, question string, large bool) *census {
	c := e.censuses[question]
	if c == nil {
		c = &census{heat: heat{since: now}, shard: e.nextShard(large)}
		e.censuses[question] = c
	}
	c.used = now
	return c
}

// beginRound gives a count that has become hot its rolls.
func (c *census) beginRound(now clock.Time, l *lane) {
	c.used = now
	if c.rolls != nil || !c.hot() {
		return
	}
	for _, set := range l.layouts {
		n := len(set.parts)
		fresh := roll{parts: make([]settledPart, n), until: make([]clock.Time, n), counts: make([]uint8, n), newest: now}
		for i := range n {
			fresh.parts[i].from, fresh.parts[i].until, fresh.until[i] = now, now, now
		}
		c.rolls = append(c.rolls, fresh)
	}
}

// callRoll counts the group's settled parts, and lists the others as unread.
func (e *Engine) callRoll(r *round, g *group) (count int) {
	roll := g.roll
	if upsets := e.store.AllUpsets.Load(); roll.upsets != upsets {
		for i := range roll.parts {
			if roll.parts[i].upsets != e.store.Upsets[g.parts[i].station] {
				roll.until[i] = -clock.Never
			}
		}
		roll.upsets = upsets
	}
	roll.newest = r.instant
	unread, counts, instant := r.shard.unread, roll.counts[:len(roll.until)], r.instant
	for i, until := range roll.until {
		if instant < until {
			count += int(counts[i])
		} else {
			unread = append(unread, int32(i))
		}
	}
	r.shard.unread = unread
	return count
}

// enter keeps what is settled of a part for later rounds, unless the roll has moved on.
func (roll *roll) enter(index int32, settled *settledPart) {
	if settled.from < roll.parts[index].from {
		return
	}
	roll.parts[index], roll.until[index], roll.counts[index] = *settled, -clock.Never, settled.count
	if settled.unsettled == 0 {
		roll.until[index] = settled.until
	}
}

// settleParts finds what is settled of some parts of a count, from its roll or else from the sensors' sketches.
func (e *Engine) settleParts(r *round, g *group, batch []int32, out *[fetchBatch]settledPart, into *filing) {
	for _, index := range batch {
		fetch.Value(&g.parts[index])
		if g.roll != nil {
			fetch.Value(&g.roll.parts[index])
		}
	}
	var room [fetchBatch]int
	stale := room[:0]
	for i, index := range batch {
		p := &g.parts[index]
		if g.roll != nil {
			if out[i] = g.roll.parts[index]; out[i].from <= r.instant && r.instant < out[i].until && out[i].upsets == e.store.Upsets[p.station] {
				continue
			}
		}
		stale = append(stale, i)
		e.store.FetchBank(p.station, p.bank)
		e.store.FetchSketches(p.firstSensor, p.end-p.first)
		fetch.Slice(g.members[p.first:p.end])
		fetch.Value(&e.needs[p.bank])
	}
	for _, i := range stale {
		out[i] = e.settleBySketch(r, g, &g.parts[batch[i]], into)
	}
}

func (e *Engine) settleBySketch(r *round, g *group, p *part, into *filing) (out settledPart) {
	upsets := e.store.Upsets[p.station]
	view := e.store.View(p.bank, r.instant)
	out = (settledPart{from: r.instant, until: r.instant, upsets: upsets})
	if !view.Known {
		out.unsettled = p.everyone()
		return out
	}
	out.until = view.Ends
	sides := view.Sides(g.members[p.first:p.end], r.lane.cut)
	passing := sides.Above
	if r.lane.question.Test.Operator >= query.Below {
		passing = sides.Below
	}
	out.unsettled, out.count = p.everyone()&^(sides.Above|sides.Below), uint8(bits.OnesCount32(passing))
	if view.First != view.Last && out.unsettled != 0 {
		out.until = r.instant // What a later instant settles of the rest would not hold for this one.
	}
	if !math.IsInf(sides.Margin, 1) {
		e.fileNeed(into, need{p.bank, int32(p.strideAt(sides.Margin)), view.Last, r.urgency})
	}
	return out
}
