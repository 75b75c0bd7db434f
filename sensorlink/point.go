package sensorlink

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
)

// timingMemory is how far back a point's timing speaks, in milliseconds.
const timingMemory = 10_000

// point holds this invariant: while holds is set, every sample from band.Start to the latest was taken, and is inside the band.
type point struct {
	sensorwire.Point
	*memory
	// values has the count samples before next. None is missing among them.
	values      [sensorwire.History]float64
	next, count int64

	// Lateness is kept without the offset, so a stop of the clock that shows later is added to it.
	late    int64
	recent  [2]worst
	rotated int64

	band       wire.Promise
	bandNumber uint32
	holds      bool

	reports    uint32
	reportedAt int64
	// A probe wants the samples from probeFrom on, once probeThrough has been taken. The station has those through told.
	probeFrom, probeThrough, told int64
	// urgent lasts until a band answers the latest report, and pushes until a report leaves.
	urgent, pushes bool
	bad            bool
	// low and high are the limits, stretched to hold the last sample that was urgent or reported.
	low, high float64
	// above is the side of the limits that stands in for bad samples. otherOwed says that the station has yet to hear of the other.
	above, otherOwed bool
}

// worst is the most that the samples of some time were late and early.
type worst struct{ late, early int64 }

func newPoint(described sensorwire.Point, clock int64) point {
	p := point{
		Point: described, next: sensorwire.SampleAt(clock, described.Period), recent: [2]worst{{late: -never}, {late: -never}}, rotated: clock,
		probeFrom: never, probeThrough: never, told: -never, low: described.Min, high: described.Max, otherOwed: true,
	}
	if described.Skip {
		p.next++
	}
	return p
}

func (p *point) at(k int64) *float64     { return &p.values[k&(sensorwire.History-1)] }
func (p *point) inLimits(v float64) bool { return p.Min <= v && v <= p.Max }
func (p *point) reportDue() bool         { return p.count > 0 && (p.pushes || p.probeThrough < p.next) }

func (p *point) isCurrent(estimate int64) bool {
	return p.count > 0 && p.next-1 == sensorwire.SampleAt(estimate, p.Period)
}

func (p *point) sampleIfDue(estimate, offset int64, read func(string) (float64, time.Duration)) bool {
	k := sensorwire.SampleAt(estimate, p.Period)
	if k < p.next {
		return false
	}
	v, age := read(p.Name)
	late, ms := estimate-k*p.Period, int64(0)
	if age > 0 {
		ms = (age - 1).Milliseconds() + 1
	}
	if ms > p.Heartbeat || !(math.Abs(v) <= math.MaxFloat32) {
		v, ms = p.standIn(v), 0
	} else {
		p.least, p.most, p.unsampled, p.above, p.otherOwed = v, v, false, v > p.Max, false
	}
	if estimate-p.rotated >= timingMemory {
		p.recent, p.rotated = [2]worst{{late: -never}, p.recent[0]}, estimate
	}
	if p.late, p.recent[0].early = late-offset, max(p.recent[0].early, ms-late); p.count > 0 {
		// The last sample stayed the latest through any periods that were missed.
		p.recent[0].late = max(p.recent[0].late, estimate-p.next*p.Period-offset)
	}
	p.take(k, estimate, v)
	return true
}

// standIn takes what was read for a bad sample, and returns a value outside the limits that may be the latest, or NaN.
// So every report has that value, however many were lost. If there is one on each side, the second waits for the first to be acknowledged.
func (p *point) standIn(read float64) float64 {
	if p.otherOwed && !p.urgent && p.reports > 0 {
		p.above, p.otherOwed = !p.above, false
	}
	if math.Abs(read) <= math.MaxFloat32 && (read < min(p.Min, p.least) || read > max(p.Max, p.most)) {
		p.least, p.most, p.unsampled = min(p.least, read), max(p.most, read), true
		p.otherOwed = p.otherOwed || p.above != (read > p.Max)
	}
	below, above := p.least < p.Min, p.most > p.Max
	if !below || !above {
		p.above, p.otherOwed = above, false
	}
	switch {
	case p.above:
		return p.most
	case below:
		return p.least
	}
	return math.NaN()
}

func (p *point) take(k, estimate int64, v float64) {
	if k != p.next {
		p.count = 0
		p.endBand(p.next)
	}
	jumped := p.inLimits(v) && p.jumps(v, estimate, p.late)
	news := jumped || p.jump > 0 && !p.urgent || p.bad != math.IsNaN(v)
	if v < p.low || v > p.high || p.inLimits(v) && (p.low < p.Min || p.high > p.Max) {
		p.stretchTo(v)
		news = true
	}
	*p.at(k), p.next, p.count, p.bad = v, k+1, min(p.count+1, sensorwire.History), math.IsNaN(v)
	if news {
		p.holds, p.urgent, p.pushes = false, true, true
	}
	p.compare(k)
}

func (p *point) stretchTo(v float64) {
	if !math.IsNaN(v) {
		p.low, p.high = min(p.Min, v), max(p.Max, v)
	}
}

func (p *point) compare(k int64) {
	if v := *p.at(k); p.holds && k >= p.band.Start && (!p.inLimits(v) || !p.band.At(k).Contains(v)) {
		p.endBand(k)
	}
}

func (p *point) endBand(k int64) {
	if p.holds && k <= p.band.PushUntil {
		p.urgent, p.pushes = true, true
	}
	p.holds = false
}

func (p *point) takeBand(b *sensorwire.Band) {
	if b.Number/2 != p.reports || b.Number <= p.bandNumber || p.pushes {
		return
	}
	p.band, p.bandNumber, p.holds, p.urgent, p.jump = b.Promise, b.Number, !b.Empty, false, 0
	if p.told = p.band.Start - 1; p.band.Start < p.next-p.count {
		p.endBand(p.band.Start)
	}
	for k := p.band.Start; k < p.next && p.holds; k++ {
		p.compare(k)
	}
}

// takeProbe keeps only the soonest of several. The station asks again for a later one.
func (p *point) takeProbe(probe sensorwire.Probe) {
	p.probeFrom, p.probeThrough = min(p.probeFrom, probe.Through-int64(probe.Back)), min(p.probeThrough, probe.Through)
}

func (p *point) timing(offset int64) sensorwire.Timing {
	return sensorwire.Timing{
		Late: p.late + offset, Earlier: max(p.recent[0].late, p.recent[1].late) + offset, Early: max(p.recent[0].early, p.recent[1].early),
	}
}

func (p *point) report(index uint8, offset int64) sensorwire.Report {
	r := sensorwire.Report{Point: index, Timing: p.timing(offset), Number: p.reports + 1, Reply: p.probeThrough < p.next, Urgent: p.urgent, Jump: p.jump}
	r.JumpLate = p.jumpLate + offset
	if p.unsampled && !p.bad {
		r.Early = p.Heartbeat + 1
	}
	from := p.next - 1
	if r.Reply {
		from = min(from, p.probeFrom)
	}
	if r.Urgent {
		from = min(from, p.told+1)
	}
	for k := max(from, p.next-p.count); k < p.next; k++ {
		r.Values = append(r.Values, *p.at(k))
	}
	return r
}

func (p *point) reported(now int64) {
	p.reportedAt = now
	p.stretchTo(*p.at(p.next - 1)) // The servers narrow an excursion to its latest value.
	p.bandNumber = 2*p.reports + 1 // If this report is lost, signals show that no band for the last one will be taken.
	if p.reports, p.pushes, p.holds = p.reports+1, false, false; p.probeThrough < p.next {
		p.probeFrom, p.probeThrough = never, never
	}
}
