package hub

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
)

const (
	// offerWait is how long the band that answers a push waits for a server to offer a better one.
	offerWait = 50 * ms
	noSample  = -sensorwire.MaxTime
)

// point is one linked sensor.
type point struct {
	spec    wire.Spec
	source  source.Linked
	device  *device
	station int
	index   uint16
	remote  sensor.Remote
	// latest is the newest sample that the host has been told of, in any session, and shown the newest whose value it knows anything of.
	// Only that may not be taken again.
	latest, shown int64
	// dueAt is what the host was last told to expect.
	dueAt clock.Time
	// promised says that the host may hold a promise. spoiled says that the last report ended in no value within the limits.
	promised, spoiled, rateBroken bool
	probe                         probe
	// unsettledAt is when a jump was first told that awaits a quicker report, or Never.
	unsettledAt clock.Time
	// twin says that another sensor reads the same point.
	twin bool
	exchange
}

// probe stands for all that are unanswered. They want the samples from one on, once soonest has been taken, and again once last has.
type probe struct {
	open, unsent        bool
	from, soonest, last int64
	askedAt             clock.Time
	// widened says that the next reply may be to an earlier probe, which wanted fewer samples.
	widened bool
}

// exchange is what a point has said and been told in the present session.
type exchange struct {
	// absent says that the device has signalled for its other points, and has said nothing of this one. It may have no room for it.
	sampled, absent bool
	report          uint32
	// band answers that report, and is next sent at bandAt. The device has taken it if confirmed is set.
	band      sensorwire.Band
	bandAt    clock.Time
	confirmed bool
	// seq is the host's number for the report. replaced is its number for the band before, if this one is a server's offer.
	seq, replaced uint32
	// The band is known to have held through a sample. A vouch has wanted a later one since wantedAt.
	through  int64
	wantedAt clock.Time
}

func newExchange() exchange {
	return exchange{band: sensorwire.Band{Empty: true}, bandAt: clock.Never, wantedAt: clock.Never}
}

// newPoint is nil unless the sensor is linked.
func newPoint(station int, spec wire.Spec) *point {
	from, linked := source.FedFor(spec).(source.Linked)
	if !linked || spec.Kind != wire.Periodic {
		return nil
	}
	from.Feeding = source.FeedingOf(spec)
	return &point{
		spec: spec, source: from, station: station, remote: sensor.NewRemote(spec), latest: noSample, shown: noSample, unsettledAt: clock.Never, exchange: newExchange(),
	}
}

func (p *point) promises() bool { return !p.band.Empty }

// fitsTheLink is false for a period that a setup cannot give. The device's samples then begin at other times than the station's.
func (p *point) fitsTheLink() bool { return p.spec.Period%ms == 0 }

// withhold makes bad readings of values, apart from those that show the limits to be wrong.
func (p *point) withhold(values []float64) {
	for i, v := range values {
		if p.inLimits(v) {
			values[i] = math.NaN()
		}
	}
}

// takeUnsampled makes bad readings of the values that may only widen the limits, and returns them. As samples, they could narrow a newer excursion.
func (p *point) takeUnsampled(r *sensorwire.Report) (values []float64) {
	for i := len(r.Values) - 1; i >= 0 && r.Early > p.source.Heartbeat.Milliseconds() && !p.inLimits(r.Values[i]); i-- {
		values, r.Values[i] = append(values, r.Values[i]), math.NaN()
	}
	return values
}

func (p *point) inLimits(v float64) bool { return p.spec.Min <= v && v <= p.spec.Max }

func (p *point) described(now clock.Time) sensorwire.Point {
	deadband := float32(p.source.Deadband)
	if p.source.Deadband > 0 {
		deadband = math.Nextafter32(deadband, math.MaxFloat32)
	}
	return sensorwire.Point{
		Name: p.source.Point, Period: p.spec.Period.Milliseconds(), Heartbeat: p.source.Heartbeat.Milliseconds(),
		Skip: p.shown >= now.Sample(p.spec.Period), Min: p.spec.Min, Max: p.spec.Max, Step: p.step(), Deadband: deadband,
	}
}

// worthKeeping reports whether a promise repays its signals. Each vouch of the station needs one, whichever sensors the question was about.
// So a device that pays for them keeps a promise only during its lease, which shows that questions keep needing it.
func (p *point) worthKeeping(promise *wire.Promise, k int64) bool {
	return promise.Live() && (p.device.free || k < promise.PushUntil)
}

func (p *point) command(now clock.Time, c *wire.Command) {
	p.remote.Agree(&c.Terms)
	if c.Probe {
		p.ask(now, c.From, c.Through)
		return
	}
	if offer := c.Offer; p.report > 0 && offer.Number == 2*p.seq+1 && offer.Shrink == 0 && offer.Sound() && p.worthKeeping(&offer, offer.Start) {
		p.replaced, p.promised, p.confirmed = p.band.Promise.Number, true, false
		p.band, p.bandAt = sensorwire.Band{Number: 2*p.report + 1, Promise: offer}, now
	} else if p.bandAt != clock.Never {
		p.bandAt = now
	}
}

func (p *point) ask(now clock.Time, from, through int64) {
	if !p.probe.open {
		p.probe = probe{open: true, from: from, soonest: through, last: through, askedAt: now}
	}
	o := &p.probe
	o.widened = o.widened || from < o.from
	o.unsent, o.from, o.soonest, o.last = true, min(o.from, from), min(o.soonest, through), max(o.last, through)
}

// sampled tells the host when the sample behind an item was taken. It returns nil if a later sample has overtaken it.
func (h *Hub) sampled(now clock.Time, d *device, index uint8, estimate int64, t sensorwire.Timing) *point {
	if int(index) >= len(d.points) {
		return nil
	}
	p, sent := d.points[index], clock.StartOf(estimate, ms)
	k, behind := sent.Sample(p.spec.Period), now.Sub(sent)+rounding
	if k < p.latest || k == p.shown && !p.sampled {
		return nil
	}
	h.Host.Sampled(now, p.station, p.index, station.Sampled{
		Sample: k, Late: min(time.Duration(t.Late)*ms+behind, now.Sub(clock.StartOf(k, p.spec.Period))),
		Earlier: min(time.Duration(t.Earlier)*ms+behind, clock.AnyLoss), Early: min(time.Duration(t.Early)*ms, p.source.Heartbeat), First: !p.sampled,
	})
	if !p.sampled && (p.spoiled || h.Host.Compares(p.station, p.index)) {
		p.ask(now, k, k) // A device that has restarted does not know that its recovery, or its jump, is news.
	}
	p.latest, p.sampled, p.absent = k, true, false
	return p
}

func (h *Hub) takeSignal(now clock.Time, p *point, behind time.Duration, s sensorwire.Signal) {
	signal := wire.Signal{Sample: p.latest}
	switch {
	case !p.promises():
		return
	case s.Band == p.band.Number && s.Holds:
		p.confirmed, p.through, p.wantedAt, signal.Promise = true, p.latest, clock.Never, p.band.Promise.Number
		if k := p.latest; k >= p.band.Promise.Start {
			h.checkSample(now, p, k, clock.StartOf(k, p.spec.Period).Add(time.Duration(s.Late)*ms+behind), p.band.Promise.At(k))
		}
	case s.Band >= p.band.Number:
		p.band.Empty = true
	case s.Band+1 == p.band.Number && s.Holds && p.replaced != 0:
		signal.Promise = p.replaced
	default:
		return // Its band is on the way.
	}
	if signal.Promise != 0 {
		p.shown = p.latest
	}
	h.Host.Signal(now, p.station, p.index, signal)
}

func (h *Hub) takeReport(now clock.Time, p *point, estimate int64, r *sensorwire.Report) {
	sent := clock.StartOf(estimate, ms)
	k := sent.Sample(p.spec.Period)
	if r.Number <= p.report || !p.sampled || p.remote.Knows(k+1) {
		return
	}
	settled, unsampled := h.judgeJump(now, p, sent, r), p.takeUnsampled(r)
	if !settled || p.twin || !p.fitsTheLink() {
		p.withhold(r.Values)
	}
	first := k - int64(len(r.Values)) + 1
	from, answers := k, p.probe.open && k >= p.probe.soonest && (r.Reply && !p.probe.widened || first <= p.probe.from)
	if o := &p.probe; answers {
		from, o.open, o.unsent, o.soonest, o.askedAt = o.from, k < o.last, true, o.last, now
	} else if o.open && r.Reply {
		from, o.widened = o.from, false
	}
	// The servers must hear of the last value, even if bad readings have followed it.
	for i, v := range slices.Backward(r.Values) {
		if !math.IsNaN(v) {
			from = min(from, first+int64(i))
			break
		}
	}
	if h.checkReport(now, p, k, now.Sub(sent), r); !settled {
		p.ask(now, k+1, k+1)
	}

	report := p.remote.Report(k, r.Values, from, !answers && !r.Reply)
	if report.Sensor, report.RateBroken = p.index, p.rateBroken; !p.worthKeeping(&report.Promise, k) {
		report.Promise = wire.Promise{}
	}
	last := r.Values[len(r.Values)-1]
	p.shown, p.promised, p.spoiled = k, report.Promise.Live(), !p.inLimits(last)
	p.exchange = exchange{sampled: true, report: r.Number, seq: report.Seq, through: k, bandAt: clock.Never, wantedAt: clock.Never}
	if p.band = (sensorwire.Band{Number: 2 * r.Number, Empty: !p.promised, Promise: report.Promise}); p.band.Empty {
		p.band.Promise.Start = k
	}
	if report.Pushed {
		p.bandAt = now.Add(offerWait)
	} else if r.Urgent || p.promised {
		p.bandAt = now
	}
	p.device.answerDue = p.device.answerDue || !h.mayForgetJump(p) // With no answer, the device would give up its connection.
	h.Host.Report(now, p.station, report)
	for _, v := range unsampled {
		h.Host.Outside(now, p.station, p.index, k, v)
	}
}
