package evidence

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A station's clock may stand still, as in a paused virtual machine, and so may this server's. Neither ever leaps.
// If this server's ran, frames bound the station's from above at the times after them, and from below at those before.
// If the station's ran, it is the other way round. So the bounds at an instant are the hull of what the frames on each side give.
//
// After the last frame, a witness bounds what this server's clock has lost: see clock.Witnesses. The lower bound
// then takes the station's clock to have run, which is harmless, since all the evidence is older than the instant.

const (
	// After a longLoss the stations' clocks count as unknown, so that each is asked for a frame, and for no sample that is far ahead.
	longLoss = time.Second
	// A frame that raises the lower bound by over usualRise may have come after a stop of this server's clock.
	usualRise = 4 * time.Millisecond
)

// dating says when a frame left its station.
type dating struct {
	// left takes this server's clock to have run since echo.
	left Moment
	echo clock.Time
	// The station had then been holding the echo for held.
	held time.Duration
}

func (a *Arrival) dating(sealed Moment) dating {
	latest := clock.NoLater(sealed.Latest, -a.Age)
	if a.Undated {
		return dating{left: Moment{latest, latest}, echo: -clock.Never}
	}
	echo := sealed.Earliest.Add(-a.EchoAge)
	// The link rounds a frame's sampling clock down, so that is a reading from up to a tick before it left.
	return dating{Moment{clock.After(clock.After(echo, a.Relayed+a.Held), -wire.Tick), latest}, echo, a.Held}
}

// stationClock relates a station's sampling clock to this server's.
type stationClock struct {
	// sampling joins all round trips since jumpedAt. It replaced earlier if one contradicted that. last is the latest alone.
	sampling, earlier, last clock.Relation
	jumpedAt                clock.Time
	// first is the reading at which the first of all began. The clock may have stood still for any time before it.
	// firstAt is when that was applied.
	first, firstAt clock.Time
	// ceilings is the upper bounds that later frames have lowered. floors is the lower bounds that they have raised, negated.
	ceilings, floors ceilings
}

// ceilings is highest and oldest first.
type ceilings [3]ceiling

// ceiling says that before a time, and before a reading of its own, the clock may have been so far ahead of this server's. It is unused unless set.
type ceiling struct {
	ahead          time.Duration
	until, reading clock.Time
	set            bool
}

func (c *ceilings) at(t clock.Time) (ahead time.Duration, found bool) {
	for i := 0; i < len(c) && c[i].set; i++ {
		if t < c[i].until {
			return c[i].ahead, true
		}
	}
	return 0, false
}

// bounds is the least and the most that the clock read at a time.
func (c *stationClock) bounds(at clock.Time) (earliest, latest clock.Time) {
	earliest, latest = c.sampling.Theirs(at)
	if from, _ := c.last.Theirs(at); c.last.Known() {
		earliest = min(earliest, from)
	}
	if at < c.firstAt {
		earliest = earliest.Add(-clock.AnyLoss)
	} else if behind, found := c.floors.at(at); found {
		earliest = min(earliest, at.Add(-behind))
	}
	if at < c.jumpedAt {
		at = c.jumpedAt // It may have stood still since then.
		_, latest = c.sampling.Theirs(at)
	}
	if ahead, found := c.ceilings.at(at); found {
		latest = max(latest, at.Add(ahead))
	}
	return earliest, latest
}

// stoodSince is how much more time may have passed since a reading than the upper bound now shows.
func (c *stationClock) stoodSince(now, reading clock.Time) time.Duration {
	if !c.sampling.Known() || reading < c.first {
		return clock.AnyLoss
	}
	for _, old := range c.ceilings {
		if old.set && reading < old.reading {
			_, latest := c.sampling.Theirs(now)
			return max(0, now.Add(old.ahead).Sub(latest))
		}
	}
	return 0
}

// firstRead is the earliest that the clock gave a reading, which was at ran unless it has stood still since.
func (c *stationClock) firstRead(reading, ran clock.Time) clock.Time {
	if reading <= c.first {
		return -clock.Never
	}
	first := ran
	if then, _ := c.earlier.Ours(reading); ran < c.jumpedAt && c.earlier.Known() {
		first = min(first, then)
	}
	for _, old := range c.ceilings {
		// It may have stood at the very reading that ended a ceiling, which the link rounds down.
		if then := reading.Add(-old.ahead); old.set && then < old.until && reading < old.reading.Add(wire.Tick) {
			first = min(first, then)
		}
	}
	return first
}

// timeOnTheWay is about how long a frame took that left at a reading. A link that is held up makes that any time.
func (c *stationClock) timeOnTheWay(reading clock.Time, left Moment) time.Duration {
	at := left.Earliest
	if c.sampling.Known() {
		_, at = c.sampling.Ours(reading)
	}
	return max(0, left.Latest.Sub(at))
}

// keep notes the bound that held until a frame.
func (c *ceilings) keep(next ceiling) {
	kept := make([]ceiling, 0, len(c)+1)
	for _, old := range c {
		if old.set && old.ahead > next.ahead && next.until.Sub(old.until) < 2*Memory {
			kept = append(kept, old)
		} else if old.set && old.ahead <= next.ahead {
			next.outlast(old)
		}
	}
	if kept = append(kept, next); len(kept) > len(c) {
		// One must stand in for the next. That costs least where they differ little, and where the next ended long ago.
		cost := func(i int) float64 {
			return float64(kept[i].ahead-kept[i+1].ahead) / float64(next.until.Sub(kept[i+1].until).Abs()+Slack)
		}
		cheapest := 0
		for i := range c {
			if cost(i) < cost(cheapest) {
				cheapest = i
			}
		}
		kept[cheapest].outlast(kept[cheapest+1])
		kept = slices.Delete(kept, cheapest+1, cheapest+2)
	}
	clear(c[copy(c[:], kept):])
}

func (c *ceiling) outlast(other ceiling) {
	c.until, c.reading = max(c.until, other.until), max(c.reading, other.reading)
}

// JumpedAt is when the station's clock last contradicted what was known of it.
func (s *Station) JumpedAt() clock.Time { return s.jumpedAt }

// SteadySince is the earliest instant for which the bounds on the station's clock are as tight as they are for this one.
func (s *Station) SteadySince(instant clock.Time) clock.Time {
	since := s.jumpedAt
	for _, floor := range s.floors {
		if floor.set && floor.until <= instant {
			since = max(since, floor.until)
		}
	}
	return since
}

// Related reports whether the station's clock has been related to this server's. A frame that has no date leaves that to the next.
func (s *Station) Related() bool { return s.sampling.Known() }

// RelatedBy reports whether some frame had come by an instant. Otherwise only one clock spans the time from then to the first, and nothing is known of it.
func (s *Station) RelatedBy(instant clock.Time) bool { return instant >= s.firstAt }

// observe relates a station's clock to this server's by a frame that left when it read sampling.
// It reports whether the caller must move RelatedAt on, which belongs to all stations.
func (s *Store) observe(now clock.Time, station int32, dated dating, sampling clock.Time) (related bool) {
	state, left, lost := &s.stations[station], dated.left, s.losses.Since(dated.echo)
	before, at, heard := state.sampling, min(now, left.Latest), sampling.Add(-dated.held)
	if left.Earliest = left.Earliest.Add(-lost); lost >= longLoss && !before.Known() {
		// The station takes the answer to this frame for a sign that its clock is watched.
		s.noteLead(station, Lead{From: sampling, Ahead: sampling.Sub(dated.left.Earliest)}, sampling.Sub(dated.left.Latest))
		return false
	}
	gained := state.sampling.Observe(left.Earliest, left.Latest, sampling)
	state.last = clock.Relation{}
	state.last.Observe(left.Earliest, left.Latest, sampling)

	// A wide relation is not contradicted by a clock that stood still. It only narrows, and that must not reach back either.
	wasLeast, wasMost := before.Theirs(now)
	least, most := state.sampling.Theirs(now)
	if !before.Known() {
		state.first, state.firstAt, related, at, wasLeast, wasMost = heard, now, true, now, least, most
	}
	s.noteLead(station, Lead{From: sampling, Ahead: most.Sub(now)}, least.Sub(now))
	if most < wasMost {
		state.ceilings.keep(ceiling{wasMost.Sub(now), at, heard, true})
		s.ageReads(station, wasMost.Sub(most))
	}
	if least > wasLeast {
		state.floors.keep(ceiling{now.Sub(wasLeast), now, heard, true})
	}
	if least.Sub(wasLeast) > usualRise {
		related = true
	}
	if gained != 0 || !before.Known() {
		state.earlier = before
	}
	if gained != 0 || !before.Known() || wasMost.Sub(most) > Slack {
		state.jumpedAt = max(state.jumpedAt, at)
		s.revise(station)
	}
	if gained < 0 {
		s.forgetProbes(station) // They named samples that are still to come.
	}
	return related
}

// ClockLost allows for this server's clock having stood still. New round trips narrow the doubt again.
func (s *Store) ClockLost(loss clock.Loss) {
	if s.losses, s.WidenedAt = s.losses.With(loss), loss.At; loss.Proven || loss.Most >= longLoss {
		s.ClockLosses++
	}
	if loss.Proven || loss.Most < clock.AnyLoss {
		s.stops = s.stops.With(loss)
	}
	for i := range int32(len(s.stations)) {
		state := &s.stations[i]
		if loss.Most >= longLoss {
			for sensor := s.Inventory.Stations[i].First; sensor < s.Inventory.Stations[i].End; sensor++ {
				s.dropAnchor(sensor)
			}
			// With its relation goes all knowledge of whether the station's own clock has stood still since a read.
			state.stationClock, state.beforeEdit = stationClock{jumpedAt: -clock.Never}, nil
			s.ageReads(i, clock.AnyLoss)
		} else if state.widen(loss.Most); state.beforeEdit != nil {
			state.beforeEdit.clock.widen(loss.Most)
		}
		s.revise(i)
	}
}

func (c *stationClock) widen(d time.Duration) {
	c.sampling.Widen(d)
	c.earlier.Widen(d)
}
