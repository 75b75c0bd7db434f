package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/shape"
	"halden.example/bracket/internal/wire"
)

const (
	// maxPanel bounds the sensors whose profiles a price is solved from.
	maxPanel = 512
	// A first price needs the profile of one member in fewestKnown.
	fewestKnown = 32
	// repriceGap, for each sensor of the site, keeps all the sums' prices together to a small share of the time.
	repriceGap = 4 * time.Microsecond
	// Promises start by aiming at firstFill of the accuracy. That moves by fillStep in a sample without probes,
	// and by up to fillClamp times as much the other way in one with dear probes.
	firstFill, fillStep, fillClamp = 0.95, 0.002, 2
	// probeWaste is the share of a probe's cost that is not made good by the fresh promise it leaves.
	probeWaste = 0.8
	// blindFill is the share that is handed out before any profile is known. It is too much on purpose:
	// plans then probe the widest again, and those get promises that fit.
	blindFill = 2
	// The price leans against the widths that sensors already hold: by this power of their excess, up to maxLean times.
	correction, maxLean = 6, 2.0
	// The excess is averaged over excessMemory samples, each taken as at most maxExcess. Restless sensors follow a price
	// within a sample or two, and would overshoot one that chased every swing.
	excessMemory, maxExcess = 6, 0.3
	// Past renewLean, stale promises are narrowed if that pays within renewHorizon samples.
	renewLean, renewHorizon = 1.1, 50
)

// price is what a unit of width costs a sum, in field cost per second.
type price struct {
	// steady is the price at which the members would choose widths that just fill the accuracy, or zero if unknown.
	steady, asked float64
	width, ranges float64
	due, leanedAt clock.Time
	// excess is the logarithm of the width that the members have lately held, against their budget.
	excess float64
	// fill is the share of the accuracy that promises aim to take up, and dearest the price of this sample's probes.
	fill, dearest float64
}

// endSample moves the fill towards where width costs the same from promises as it does, on average, from probes.
func (c *price) endSample() {
	if c.asked > 0 {
		c.fill = min(max(c.fill*(1-fillStep*min(probeWaste*c.dearest/c.asked-1, fillClamp)), 0.7), 1.1)
	}
	c.dearest = 0
}

// panelist is one member's part in solving for a price. Its prices are per sample and in its own contacts.
type panelist struct {
	profile      *wire.Profile
	scale, other float64
	limit        float64
}

func (p *Policy) addPrice(terms *wire.Terms, now clock.Time, d *demand, sensor int32) {
	if (now >= d.price.due || d.widthMoved()) && p.pricing.allowed(now) {
		p.reprice(now, d)
	}
	if d.price.steady > 0 {
		terms.Price += d.price.asked * p.perSample(sensor)
		return
	}
	share := max(math.SmallestNonzeroFloat32, blindFill*d.width*p.store.Sensors[sensor].Limits.Width()/d.price.ranges)
	if terms.Width == 0 || share < terms.Width {
		terms.Width = share
	}
}

// perSample turns field cost per second into the sensor's contacts per sample.
func (p *Policy) perSample(sensor int32) float64 {
	return 1 / p.store.Inventory.Sensors[sensor].StreamingCost()
}

func (d *demand) widthMoved() bool { return math.Abs(d.price.width-d.width) > d.width/8 }

// lean takes in the width that is held now, as a multiple of the budget, and returns what to multiply the price by.
func (c *price) lean(now clock.Time, held float64, memory time.Duration) float64 {
	excess := min(max(math.Log(held), -maxExcess), maxExcess)
	c.excess, c.leanedAt = excess+(c.excess-excess)*math.Exp(-float64(now.Sub(c.leanedAt))/float64(memory+1)), now
	return min(max(math.Exp(correction*c.excess), 1/maxLean), maxLean)
}

func (p *Policy) reprice(now clock.Time, d *demand) {
	memory := excessMemory * d.period
	if d.widthMoved() {
		memory = 0
	}
	d.price.due, d.price.width = now.Add(d.refreshGap(max(d.period/3, time.Duration(len(p.store.Sensors))*repriceGap))), d.width
	panel, held, heldUnknown, known := p.panel(d)
	p.pricing.spend(now, len(d.members)+len(panel)*maxClaims/8)
	if len(panel) == 0 || fewestKnown*known < len(d.members) && d.price.steady == 0 {
		return
	}
	// Members that are known bear only their share of any excess. After a failover they are the few that push most.
	budget := d.price.fill * d.width
	if heldUnknown > 0 {
		budget = max(budget-heldUnknown, budget*held/(held+heldUnknown))
	}
	target := budget * float64(len(panel)) / float64(known)
	if d.price.steady == 0 {
		d.price.steady = 0.1 * float64(known) / max(budget, math.SmallestNonzeroFloat32)
	}
	open, tries := d.price.solve(panel, target, max(d.share, 0.1), 1e-6*float64(len(d.members))/d.price.ranges)
	p.pricing.spend(now, len(panel)*tries*solveVisits)
	lean := 1.0
	if d.standing && budget > 0 {
		lean = d.price.lean(now, held*open/budget, memory)
	}
	d.price.asked = d.price.steady * lean
	if lean > renewLean && d.share >= pushShare {
		p.narrowStale(d)
		p.pricing.spend(now, len(d.members)*solveVisits)
	}
}

// solve finds the price at which the panel's widths add up to the target, and returns the share of them that counts.
func (c *price) solve(panel []panelist, target, askedShare, least float64) (open float64, tries int) {
	low, high, step := 0.0, math.Inf(1), 1.1
	for tries < 24 {
		tries++
		var width float64
		if width, open = widthAt(panel, c.steady, askedShare); width > target {
			low = c.steady
		} else {
			high = c.steady
		}
		if math.Abs(width-target) <= 0.005*target || high < 1.02*low || high <= least || low >= math.MaxFloat32 {
			break
		}
		switch step *= step; {
		case low == 0:
			c.steady = max(high/step, least)
		case math.IsInf(high, 1):
			c.steady = min(low*step, math.MaxFloat32)
		default:
			c.steady = math.Sqrt(low * high)
		}
	}
	return open, tries
}

// narrowStale lists for renewal the sensors whose promises are so much wider than today's price warrants that one
// contact will soon pay for itself. A plan would pass over them again in every sample, for cheaper ones.
func (p *Policy) narrowStale(d *demand) {
	horizon := min(float64(max(d.last.Sub(d.since)/d.period, window)), renewHorizon)
	for _, sensor := range d.members {
		state := &p.store.Sensors[sensor]
		if !state.Expected().Live() || !shape.Known(&state.Profile) {
			continue
		}
		price, held := d.price.asked*p.perSample(sensor), heldWidth(state)
		option := shape.Cheapest(&state.Profile, price)
		if held <= option.Width {
			continue
		}
		heldExits := min(option.Exits, shape.ExitRate(&state.Profile, held/2))
		if saving := (held-option.Width)*price + heldExits - option.Exits; saving > max(heldExits, 1/horizon) {
			p.stale = append(p.stale, sensor)
		}
	}
}

// heldWidth is how wide the sensor's promise will be at its next sample.
func heldWidth(state *evidence.Sensor) float64 {
	promise := state.Expected()
	return min(promise.At(max(promise.Start, state.LatestSample)+1).Width(), state.Limits.Width())
}

// panel returns a sample of the members whose profiles are known, how many those are,
// and the widths that they and the others hold.
func (p *Policy) panel(d *demand) (panel []panelist, held, heldUnknown float64, known int) {
	stride := len(d.members)/maxPanel + 1
	panel = make([]panelist, 0, len(d.members)/stride+1)
	for _, sensor := range d.members {
		state := &p.store.Sensors[sensor]
		width := d.width * state.Limits.Width() / d.price.ranges
		if state.Expected().Live() {
			width = heldWidth(state)
		}
		if state.SilentSince != clock.Never || state.Bad || state.OutOfService {
			continue // the engine has taken its share out of the width already
		}
		if !shape.Known(&state.Profile) {
			heldUnknown += width
			continue
		}
		held, known = held+width, known+1
		if known%stride != 0 {
			continue
		}
		member := panelist{profile: &state.Profile, scale: p.perSample(sensor), limit: state.Limits.Width()}
		for other := range p.claims.on(sensor) {
			if other != d && other.kind == query.Sum && other.standing {
				member.other += other.price.steady * member.scale
			}
		}
		panel = append(panel, member)
	}
	return panel, held, heldUnknown, known
}

// widthAt is the width that the panel would show a question at a price. A sensor that has just left its promise
// shows none, because its reading is exact, so open is the share of the promised width that counts.
func widthAt(panel []panelist, price, askedShare float64) (width, open float64) {
	promised := 0.0
	for i := range panel {
		m := &panel[i]
		option := shape.Cheapest(m.profile, price*m.scale+m.other)
		full, exits := min(option.Width, m.limit), option.Exits
		promised, width = promised+full, width+full*(1-exits)/(1+exits*max(0, 1/askedShare-1))
	}
	if promised == 0 {
		return 0, 1
	}
	return width, width / promised
}
