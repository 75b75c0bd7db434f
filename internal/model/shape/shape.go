// Package shape chooses a sensor's next promise from the server's terms and the sensor's own profile.
// A sensor runs it when it is probed, and a server when it acknowledges a push.
//
// Every choice is the one with the least expected rate of contacts: the pushes that a band causes,
// plus what the terms say that its width and its ends will cost in probes.
package shape

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

const (
	// A band that is free to move and to start narrow costs freeShare of what its curve says.
	freeShare = 0.9
	// Width is cheap if a volatility of it costs under cheapWidth contacts a sample.
	cheapWidth = 0.01
	// A band that follows a slope is taken to slide for up to sweepLives times its expected life.
	sweepLives = 2.0
	// Two bands are as good as each other if their ends differ by alike of their width.
	alike = 0.1
	// Between stills a band eases stillEase times as far as off any other beat. More saves little, and makes a fresh query dearer.
	stillEase = 1.5
)

// Choose returns a promise for a sensor that read value at sample k, with no Number yet. It returns false for no promise.
func Choose(terms *wire.Terms, p *wire.Profile, limits interval.Interval, k int64, value float64) (wire.Promise, bool) {
	half := terms.Width / 2
	promise := wire.Promise{Start: k, Lo: value - half, Hi: value + half, Shrink: terms.Shrink, PushUntil: wire.Forever}
	switch {
	case !limits.Contains(value):
		return promise, false
	case terms.Rule == wire.Stream || terms.Rule == wire.Centred:
	case terms.Rule == wire.Sloped:
		if max(p.Slope, -p.Slope) > p.Drift {
			promise.Slope = p.Slope
		}
	case terms.Rule == wire.Priced && p.Known():
		promise = priced(terms, p, limits, k, value)
	default:
		return promise, false
	}
	return promise, promise.Sound() && (promise.Start > k || promise.At(k).Contains(value))
}

// priced is the cheapest of a band whose ends are fixed to suit counts and mins, one that is free to move,
// and one that is also narrow only on its beat.
func priced(terms *wire.Terms, p *wire.Profile, limits interval.Interval, k int64, value float64) wire.Promise {
	var steady, strided curve
	// At stills, nothing at all is asked of the samples off the beat.
	stride, atStills := 1.0, terms.Beat.OfStills()
	if atStills {
		stride = terms.Beat.Stride()
	}
	steady.draw(p, stride)
	e := ends{terms: terms, curve: &steady, limits: limits, value: value, volatility: Volatility(p)}
	best, least, swept, lease := wire.Promise{Start: k, Lo: value, Hi: value}, math.Inf(1), 0.0, terms.PushFor
	try := func(c *curve, ease float64) {
		price := float64(terms.Price)
		o := c.cheapest(price)
		promise := c.free(o, k, value)
		if ease > 0 {
			easeOffBeat(&promise, terms.Beat, p, ease)
		}
		band := interval.Interval{Lo: promise.Lo - float64(promise.Ease), Hi: promise.Hi + float64(promise.Ease)}
		slide := float64(promise.Slope) * c.stride / max(o.exits, 0.01)
		sweeping := e.sweeping(band, slide)
		if cost := freeShare*o.cost(price*c.stride)/c.stride + sweeping; cost < least {
			best, least, swept = promise, cost, sweeping
		}
	}
	try(&steady, 0)
	if share := min(float64(terms.OnBeat), 1); terms.Beat.Every > 1 && share > 0 && !atStills {
		strided.draw(p, 1+share*float64(terms.Beat.Every-1))
		try(&strided, Ease(p, terms.Beat, share))
	}
	// Fixed ends take long to place. Where width has a price, they win only if counts and mins cost more than freedom saves.
	if swept > (1-freeShare)*least || len(terms.Marks)+len(terms.Extremes) > 0 && float64(terms.Price)*stride*e.volatility < cheapWidth {
		if band, cost, witness := e.cheapest(); cost <= least {
			if best = (wire.Promise{Start: k, Lo: band.Lo, Hi: band.Hi}); witness {
				lease = max(lease, witnessLease)
			}
		}
	}
	if atStills {
		easeOffBeat(&best, terms.Beat, p, stillEase*Ease(p, terms.Beat, 1))
	}
	best.PushUntil = k + lease
	return best
}

func easeOffBeat(promise *wire.Promise, beat wire.Beat, p *wire.Profile, ease float64) {
	if promise.Pattern == 0 {
		promise.Beat, promise.Ease, promise.Grain = beat, wire.Coarse(ease), p.Grain
	}
}

// AsGood reports whether a sensor's own promise serves the terms about as well as the one that they give.
func AsGood(own, chosen *wire.Promise, terms *wire.Terms) bool {
	if terms.Rule != wire.Priced {
		renumbered := *chosen
		renumbered.Number = own.Number
		return own.Live() && *own == renumbered
	}
	// Where an end may sit on a threshold or a cut, a little further is far dearer.
	width, slack := chosen.Hi-chosen.Lo, alike
	if len(terms.Marks) > 0 || len(terms.Extremes) > 0 {
		if own.Lo < chosen.Lo || own.Hi > chosen.Hi {
			return false
		}
		slack *= 2
	}
	ownLease, lease := own.PushUntil-own.Start, chosen.PushUntil-chosen.Start
	return own.Live() && math.Abs(own.Lo-chosen.Lo)+math.Abs(own.Hi-chosen.Hi) <= slack*width &&
		own.Slope == chosen.Slope && own.Pattern == chosen.Pattern && own.Beat == chosen.Beat &&
		math.Abs(float64(own.Ease-chosen.Ease)) <= slack*width && min(ownLease, lease) >= max(ownLease, lease)/2
}
