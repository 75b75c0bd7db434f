package evidence

import (
	"halden.example/bracket/internal/base/chores"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// When all sensors sample together, every short deadline waits for tens of thousands of reports to be applied.
// A routine frame changes only its own station's evidence, so several cores apply those, each for its own stations.
// All else is then done on the caller's goroutine, in the frames' order. So the result does not depend on how the goroutines ran.

const (
	// There are more shares than helpers, so that one which gets no core holds little up.
	frameShares, frameHelpers = 16, 2
	// The revisions of so many neighbouring stations are in one cache line.
	neighbours = 16
)

type gatheredFrame struct {
	received
	cursor *Cursor
	// The rest is set if it has been applied.
	applied, related bool
	vouchCost        float64
	answers          answers
}

type gathering struct {
	// Frames are gathered once work has passed flood, unless that is zero. Each further flood gets a helper.
	work, flood int
	// together is how many neighbouring stations go to one share.
	together int32
	frames   []gatheredFrame
	shares   [frameShares][]int32
}

// GatherFrames lets Take put a flood of frames off until FinishFrames. Nothing else may use the store in between.
// tinyFlood is zero except in a simulation, where so much work is a flood.
func (s *Store) GatherFrames(tinyFlood int) {
	g := &s.gathering
	if g.work, g.flood, g.together = 0, batchWork, neighbours; tinyFlood > 0 {
		g.flood, g.together = tinyFlood, 1
	}
}

// FinishFrames applies the frames that were put off.
func (s *Store) FinishFrames(to Listener) {
	s.applyGathered(to)
	s.gathering.flood = 0
}

func (s *Store) gathers() bool { return s.gathering.flood > 0 && s.gathering.work > s.gathering.flood }

func (s *Store) gather(frames []wire.Frame, from *Process, dated dating) {
	g := &s.gathering
	for i := range frames {
		c := s.cursor(frames[i].Station)
		if c.station >= 0 {
			share := &g.shares[c.station/g.together%frameShares]
			*share = append(*share, int32(len(g.frames)))
		}
		g.work += s.vouchWork(&frames[i])
		g.frames = append(g.frames, gatheredFrame{received: received{&frames[i], from, dated}, cursor: c})
	}
}

func (s *Store) applyGathered(to Listener) {
	g, now := &s.gathering, s.now
	if len(g.frames) == 0 {
		return
	}
	chores.Start(frameShares, min(frameHelpers, g.work/g.flood-1), func(share int) {
		s.applyShare(now, g.shares[share])
		g.shares[share] = g.shares[share][:0]
	}).Finish()
	for i := range g.frames {
		f := &g.frames[i]
		if !f.applied {
			s.take(now, f.cursor, f.received, to)
			continue
		}
		if f.related {
			s.RelatedAt = now
		}
		s.noteAnswers(now, f.from, f.answers)
		s.count(f.cursor.station, f.Frame, f.vouchCost)
		to.Frame(now, f.from, f.cursor.station, f.Frame, Taken)
	}
	clear(g.frames)
	g.frames = g.frames[:0]
}

// applyShare stops at the first frame that is not routine, since later ones may be of the same station.
func (s *Store) applyShare(now clock.Time, share []int32) {
	frames := s.gathering.frames
	for i, index := range share {
		if i+1 < len(share) {
			s.prefetchFrame(frames[share[i+1]].cursor, frames[share[i+1]].Frame)
		}
		f := &frames[index]
		c := f.cursor
		if !s.isRoutine(now, c, &f.received) {
			return
		}
		c.Seq, f.applied = f.Seq, true
		f.related = s.observe(now, c.station, f.dating, f.Sampling)
		f.vouchCost = s.apply(f.left, c.station, f.Frame, nil)
		f.answers = s.answered(now, f.left, c.station, f.Frame)
	}
}

// isRoutine reports whether a frame is the next of a sound station, and tells of nothing wrong.
// Applying such a frame must write nothing that belongs to the store as a whole, such as its breaches or its trouble.
func (s *Store) isRoutine(now clock.Time, c *Cursor, r *received) bool {
	state := &s.stations[c.station]
	isNext := c.Synced && c.Process == r.from && c.speaker == r.from.Key && c.Incarnation == r.Incarnation && r.Seq == c.Seq+1 && len(c.waiting) == 0
	isPlain := c.Digest == state.WantedDigest && state.beforeEdit == nil && !state.OnDemand && !state.fed && now.Sub(state.OwedSince) < Overdue
	if !isNext || !isPlain || r.Snapshot || len(r.Rows)+len(r.Timings)+len(r.Unread)+len(r.Measured) > 0 || !s.fits(c.station, r.Frame) {
		return false
	}
	return !s.isTroubled(c.station) && s.tellsOfNothingWrong(s.Inventory.Stations[c.station].First, r.Frame)
}

func (s *Store) tellsOfNothingWrong(first int32, f *wire.Frame) bool {
	anySlowed := false // A sensor may be in one frame twice.
	for _, h := range f.Health {
		sensor := &s.sensors[first+int32(h.Sensor)]
		_, wasSlow := s.symptomOf(first+int32(h.Sensor), clock.Never, sensor.Lag)
		_, isSlow := s.symptomOf(first+int32(h.Sensor), clock.Never, h.Lag)
		if !isSlow && (wasSlow || anySlowed) { // Its return would count towards the store's recovery.
			return false
		}
		anySlowed = anySlowed || isSlow
		if h.Lag <= 0 || h != (wire.Health{Sensor: h.Sensor, Lag: h.Lag}) || sensor.rateDoubted || sensor.jumpExcused || sensor.SilentSince != clock.Never {
			return false
		}
	}
	for i := range f.Reports {
		r := &f.Reports[i]
		sensor := &s.sensors[first+int32(r.Sensor)]
		if r.RateBroken || sensor.OutOfRange || sensor.anchored || sensor.silenceInherited {
			return false
		}
		for _, v := range r.Values {
			if !sensor.Limits.Contains(v) {
				return false
			}
		}
	}
	return true
}
