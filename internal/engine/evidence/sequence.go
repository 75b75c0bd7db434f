package evidence

import (
	"cmp"
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// maxWaiting bounds a station's frames that wait for an earlier one.
const maxWaiting = 64

// Cursor is how far a station's frames have been taken. They come in several streams, in any order and more than once.
//
// The invariant: while Synced, the evidence is that of all frames up to Seq. A frame that cannot be used is never just
// dropped, since another server may have used it. The evidence goes too, and only a later snapshot brings it back.
type Cursor struct {
	Name             string
	Incarnation, Seq uint64
	// Process is the one that has this incarnation. Only moveTo changes it.
	Process *Process
	// Digest is that of the latest snapshot.
	Digest uint64
	Synced bool

	// station is -1 unless the inventory names it.
	station int32
	waiting []received
	// speaker is the key of the process that has sent all its frames so far, unless shared is set.
	speaker uint64
	shared  bool
	// leads is for fed sensors, which an edit may add after their values have come.
	leads leads
}

type received struct {
	*wire.Frame
	from *Process
	dating
}

// Outcome is what became of a frame.
type Outcome uint8

// The outcomes. A frame that is Waiting may be Taken later.
const (
	Taken Outcome = iota
	Repeated
	Waiting
	// Outdated is a frame of an earlier incarnation.
	Outdated
)

// Listener hears what Take finds.
type Listener interface {
	// Frame is called only for stations that the inventory names.
	Frame(now clock.Time, from *Process, station int32, f *wire.Frame, outcome Outcome)
	Moved(p *Process)
	// Replaced says that another process has taken one of those stations.
	Replaced(former *Process, station int32)
	Alarm(name, text string)
}

// Take applies a server's batch, which must be stable.
func (s *Store) Take(now clock.Time, gateway int, sealed Moment, b *Batch, to Listener) {
	s.now = now
	s.countBytes(now, b.Bytes)
	s.Totals.StationCost += float64(b.Bare)
	s.noteGap(gateway, b.Gap)
	if s.gathering.work += b.Size(); !s.gathers() {
		s.prefetchStations(b)
	}
	for i := range b.Arrivals {
		a, p := &b.Arrivals[i], s.process(b.Arrivals[i].Process)
		dated := a.dating(sealed)
		left := dated.left
		p.AnswerDue = clock.Never
		if p.HeardAt = max(p.HeardAt, left.Latest); a.Move > p.Move {
			s.applyGathered(to)
			p.Gateway, p.Move, p.MovedAt = gateway, a.Move, now
			p.setGap(b.Gap)
			to.Moved(p)
		} else if a.Move == p.Move && sealed.Earliest > s.absent && !a.Undated {
			// A server that returns brings old messages of processes that have since left it, which say nothing of their present links.
			p.learnTrip(max(0, now.Sub(left.Earliest)))
		}
		if s.countDevices(p, a); a.Rationed {
			p.Gauge.Rationed(now)
		}
		frames := a.Frames
		if s.gathers() {
			s.gather(frames, p, dated)
			continue
		}
		for j, next := 0, s.prefetchFirst(frames); j < len(frames); j++ {
			c := next
			next = s.prefetchFirst(frames[j+1:])
			s.take(now, c, received{&frames[j], p, dated}, to)
		}
	}
}

// compare orders a frame's incarnation against the cursor's. Two processes can be given the same number.
func (c *Cursor) compare(incarnation, process uint64) int {
	if c.Process == nil {
		return 1
	}
	return cmp.Or(cmp.Compare(incarnation, c.Incarnation), cmp.Compare(process, c.Process.Key))
}

func (c *Cursor) moveTo(incarnation, seq uint64, p *Process) {
	if c.station >= 0 {
		if p.Stations++; c.Process != nil {
			c.Process.Stations--
		}
	}
	c.Incarnation, c.Seq, c.Process = incarnation, seq, p
}

// HeardOnly reports whether this server has followed the station from its start, and no other process has spoken for it.
func (c *Cursor) HeardOnly(process uint64) bool { return !c.shared && c.speaker == process }

func (c *Cursor) judge(r *received) Outcome {
	switch order := c.compare(r.Incarnation, r.from.Key); {
	case order < 0:
		return Outdated
	case order == 0 && r.Seq <= c.Seq:
		return Repeated
	case r.Snapshot, order == 0 && r.Seq == c.Seq+1:
		return Taken
	default:
		return Waiting
	}
}

func (s *Store) take(now clock.Time, c *Cursor, r received, to Listener) {
	c.speaker, c.shared = r.from.Key, c.shared || c.speaker != 0 && c.speaker != r.from.Key
	outcome := c.judge(&r)
	switch outcome {
	case Taken:
		s.advance(now, c, &r, to)
		s.takeWaiting(now, c, to)
		return
	case Waiting:
		if c.waiting = append(c.waiting, r); len(c.waiting) > maxWaiting {
			s.dropWaiting(now, c)
		}
	default:
	}
	if c.station >= 0 {
		to.Frame(now, r.from, c.station, r.Frame, outcome)
	}
}

func (s *Store) takeWaiting(now clock.Time, c *Cursor, to Listener) {
	for len(c.waiting) > 0 {
		i := slices.IndexFunc(c.waiting, func(r received) bool { return c.judge(&r) != Waiting })
		if i < 0 {
			return
		}
		r := c.waiting[i]
		if c.waiting = slices.Delete(c.waiting, i, i+1); c.judge(&r) == Taken {
			s.advance(now, c, &r, to)
		}
	}
}

// furthest is the place of the latest frame that has been seen, whether or not it was taken.
func (c *Cursor) furthest() Cursor {
	at := Cursor{Incarnation: c.Incarnation, Seq: c.Seq, Process: c.Process}
	for _, r := range c.waiting {
		if cmp.Or(at.compare(r.Incarnation, r.from.Key), cmp.Compare(r.Seq, at.Seq)) > 0 {
			at.Incarnation, at.Seq, at.Process = r.Incarnation, r.Seq, r.from
		}
	}
	return at
}

// GiveUpOnLost moves a station past waiting frames whose process is lost, and so will never fill the gap.
// A server that copied this one is there already, and would disagree with it for good.
func (s *Store) GiveUpOnLost(now clock.Time, station int32) {
	if c := s.stations[station].Cursor; len(c.waiting) > 0 {
		if p := c.furthest().Process; p != c.Process && now >= p.OverdueAt() {
			s.dropWaiting(now, c)
		}
	}
}

func (s *Store) dropWaiting(now clock.Time, c *Cursor) {
	at := c.furthest()
	c.moveTo(at.Incarnation, at.Seq, at.Process)
	c.waiting = nil
	s.unsync(now, c)
}

func (s *Store) unsync(now clock.Time, c *Cursor) {
	if c.Synced {
		s.forgetSamples(c.station)
		c.Synced, s.stations[c.station].OwedSince = false, now
	}
}

// advance moves the cursor to a frame, and applies that if it can.
func (s *Store) advance(now clock.Time, c *Cursor, r *received, to Listener) {
	if c.compare(r.Incarnation, r.from.Key) != 0 {
		if c.Synced && c.Process != r.from {
			s.breakDoubtedRates(c.station)
		}
		if c.Synced {
			s.passOnSilence(now, c.station)
		}
		s.unsync(now, c) // A station that has restarted may number its samples anew.
		if c.station >= 0 && c.Process != nil && c.Process != r.from {
			to.Replaced(c.Process, c.station)
		}
	}
	c.moveTo(r.Incarnation, r.Seq, r.from)
	if r.Snapshot {
		c.Digest = r.Digest
	}
	if c.station < 0 {
		return
	}
	switch {
	case c.Digest != s.stations[c.station].WantedDigest || !s.fits(c.station, r.Frame):
		s.unsync(now, c)
	case !r.Snapshot && !c.Synced:
	default:
		c.Synced = true
		edited := s.stations[c.station].beforeEdit != nil
		s.takeBack(c.station, r)
		if s.observe(now, c.station, r.dating, r.Sampling) {
			s.RelatedAt = now
		}
		vouchCost := s.apply(r.left, c.station, r.Frame, func(sensor int32, text string) { to.Alarm(s.Inventory.ID(sensor), text) })
		if edited {
			s.voidOutlived(c.station)
		}
		s.noteAnswers(now, r.from, s.answered(now, r.left, c.station, r.Frame))
		s.count(c.station, r.Frame, vouchCost)
	}
	to.Frame(now, r.from, c.station, r.Frame, Taken)
}

func (s *Store) countDevices(p *Process, a *Arrival) {
	latest := wire.Traffic{Requests: max(p.devices.Requests, a.DeviceRequests), Bytes: max(p.devices.Bytes, a.DeviceBytes)}
	s.Totals.Devices.Requests += latest.Requests - p.devices.Requests
	s.Totals.Devices.Bytes += latest.Bytes - p.devices.Bytes
	p.devices = latest
}

func (s *Store) count(station int32, f *wire.Frame, vouchCost float64) {
	if vouchCost > 0 {
		s.Totals.Vouches++
		s.spendAtStation(station, vouchCost)
	} else if len(f.Reports) == 0 {
		s.spendAtStation(station, 1)
	}
	for i := range f.Reports {
		if r := &f.Reports[i]; r.Pushed {
			s.spendOnPush(s.Inventory.Stations[station].First + int32(r.Sensor))
		}
	}
}
