package evidence

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// A station's clock may stand still, as in a paused virtual machine, for too short a time to contradict any round trip.
// It never leaps. So a frame always bounds the clock from below at the times before it, and from above at those after.
//
// The other two bounds take the clock to have run. That is harmless at an instant after the last frame, since all the evidence
// is older than the instant. For an earlier one, the lower bound comes from the last frame, and the upper from those before the instant.

// stationClock relates a station's sampling clock to this server's.
type stationClock struct {
	// sampling joins all round trips since jumpedAt. It replaced earlier if one contradicted that. last is the latest alone.
	sampling, earlier, last clock.Relation
	jumpedAt                clock.Time
	// first is the reading in the first of all. The clock may have stood still for any time before it.
	first clock.Time
	// ceilings is the upper bounds that later frames have lowered, highest and oldest first.
	ceilings [3]ceiling
}

// ceiling says that before a time, the clock may have been so far ahead of this server's. It is unused unless set.
type ceiling struct {
	ahead time.Duration
	until clock.Time
	set   bool
}

// bounds is the least and the most that the clock read at a time.
func (c *stationClock) bounds(at clock.Time) (earliest, latest clock.Time) {
	earliest, latest = c.sampling.Theirs(at)
	if from, _ := c.last.Theirs(at); c.last.Known() {
		earliest = min(earliest, from)
	}
	if at < c.jumpedAt {
		// It may have stood still since then, or this server's may have.
		if from, _ := c.earlier.Theirs(at); c.earlier.Known() {
			earliest = min(earliest, from)
		}
		at = c.jumpedAt
		_, latest = c.sampling.Theirs(at)
	}
	for i := 0; i < len(c.ceilings) && c.ceilings[i].set; i++ {
		if at < c.ceilings[i].until {
			return earliest, max(latest, at.Add(c.ceilings[i].ahead))
		}
	}
	return earliest, latest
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
		if then := reading.Add(-old.ahead); old.set && then < old.until {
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

// keepCeiling notes the upper bound that held until a frame.
func (c *stationClock) keepCeiling(next ceiling) {
	kept := c.ceilings[:0]
	for _, old := range c.ceilings {
		if old.set && old.ahead > next.ahead && next.until.Sub(old.until) < 2*Memory {
			kept = append(kept, old)
		} else if old.set && old.ahead <= next.ahead {
			next.until = max(next.until, old.until)
		}
	}
	if len(kept) == len(c.ceilings) {
		last := &kept[len(kept)-1]
		last.until = max(last.until, next.until)
		return
	}
	clear(c.ceilings[len(append(kept, next)):])
}

// JumpedAt is when the station's clock last contradicted what was known of it.
func (s *Station) JumpedAt() clock.Time { return s.jumpedAt }

// observe relates a station's clock to this server's by a frame that left when it read sampling.
func (s *Store) observe(now clock.Time, station int32, left Moment, sampling clock.Time) {
	if left.Earliest < left.TrustedFrom {
		return
	}
	state := &s.Stations[station]
	before, at := state.sampling, min(now, left.Latest)
	gained, _ := state.sampling.Observe(left.Earliest, left.Latest, sampling)
	if gained != 0 || !before.Known() {
		state.earlier, s.RelatedAt = before, max(s.RelatedAt, at)
	}
	if !before.Known() {
		state.first = sampling
	}
	state.last = clock.Relation{}
	state.last.Observe(left.Earliest, left.Latest, sampling)
	// A wide relation is not contradicted by a clock that stood still. It only narrows, and that must not reach back either.
	_, was := before.Theirs(now)
	_, is := state.sampling.Theirs(now)
	if before.Known() && is < was {
		state.keepCeiling(ceiling{was.Sub(now), at, true})
	}
	if gained != 0 || !before.Known() || was.Sub(is) > Slack {
		state.jumpedAt = max(state.jumpedAt, at)
		s.upset(station)
	}
	if gained < 0 {
		s.forgetProbes(station) // They named samples that are still to come.
	}
}
