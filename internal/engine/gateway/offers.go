package gateway

import (
	"slices"

	"halden.example/bracket/internal/base/chores"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

// Choosing the offer for a push takes five times as long as applying the push, and vouches wait behind it.
// The choice depends only on the push and its terms. So in a flood of pushes it is made on another core, and leaves with the next flush.
// To the sensor that is only a slower link. The same acknowledgements leave at the same flush however the goroutines run.

const (
	// usualPrompt is how many offers are chosen at once between two flushes.
	usualPrompt = 256
	// A helper takes choicesAtOnce at a time.
	choicesAtOnce = 32
)

// choice is the acknowledgement of one push.
type choice struct {
	sensor, station int32
	incarnation     uint64
	// frame, unless it is zero, is acknowledged with it.
	frame  uint64
	push   *wire.Report
	limits interval.Interval
	ack    wire.Command
}

func (c *choice) choose() {
	r := c.push
	switch offer, ok := shape.Choose(&c.ack.Terms, &r.Profile, c.limits, r.Sample, r.Values[len(r.Values)-1]); {
	case !ok:
	case shape.AsGood(&r.Promise, &offer, &c.ack.Terms):
		c.ack.Terms = wire.Terms{Rule: wire.Unchanged} // Those that the sensor holds evidently serve.
	default:
		offer.Number = 2*r.Seq + 1
		c.ack.Offer = offer
	}
}

// offering is the acknowledgements that are not yet in the outbox.
type offering struct {
	// wanted counts the offers since the last flush. Those beyond the prompt ones are fresh.
	wanted int
	fresh  []choice
	// helped is the last flush's, which belong to the helper until making is finished.
	helped []choice
	making *chores.Batch
}

// SetPromptOffers changes how many pushes it takes to make a flood. Simulations make it tiny.
func (g *Gateway) SetPromptOffers(offers int) { g.promptOffers = offers }

// acknowledge uses a push's acknowledgement, which is free, to give the sensor a promise that suits today's demand.
func (g *Gateway) acknowledge(now clock.Time, station, sensor int32, r *wire.Report) {
	state, o := g.store.Sensor(sensor), &g.offering
	c := choice{sensor: sensor, station: station, incarnation: g.store.Station(station).Incarnation, push: r, limits: state.Limits, ack: wire.Command{Sensor: r.Sensor}}
	if !state.OutOfService {
		c.ack.Terms = g.policy.Terms(now, sensor, true)
	}
	if !state.OutOfService && !state.Bad && r.Seq == state.Seq {
		if o.wanted++; o.wanted > g.promptOffers {
			o.fresh = append(o.fresh, c)
			return
		}
		c.choose()
		g.noteOffer(&c)
	}
	order := g.orderFor(station)
	order.Commands = append(order.Commands, c.ack)
}

// noteOffer tells the other servers of an acknowledgement's offer, if it has one.
func (g *Gateway) noteOffer(c *choice) {
	if c.ack.Offer.Live() {
		g.store.Offered(c.sensor, c.ack.Offer)
		g.requests.Offers = append(g.requests.Offers, evidence.Offer{Sensor: c.sensor, Promise: c.ack.Offer})
	}
}

// turnOffers puts the last flush's in the outbox, and begins on this one's.
func (g *Gateway) turnOffers() {
	o := &g.offering
	if o.making != nil {
		o.making.Finish()
		g.requests.Offers = slices.Grow(g.requests.Offers, len(o.helped))
		for rest := o.helped; len(rest) > 0; {
			rest = g.orderChoices(rest)
		}
		clear(o.helped)
	}
	all := o.fresh
	if *o = (offering{fresh: o.helped[:0], helped: all}); len(all) > 0 {
		o.making = chores.Start((len(all)+choicesAtOnce-1)/choicesAtOnce, 1, func(piece int) {
			for i := piece * choicesAtOnce; i < min((piece+1)*choicesAtOnce, len(all)); i++ {
				all[i].choose()
			}
		})
	}
}

// orderChoices takes the first station's, and returns the rest. They go before its probes, as they would have a flush ago.
func (g *Gateway) orderChoices(made []choice) (rest []choice) {
	n, station, incarnation := 1, made[0].station, made[0].incarnation
	for n < len(made) && made[n].station == station && made[n].incarnation == incarnation {
		n++
	}
	if s := g.store.Station(station); !s.Synced || s.Incarnation != incarnation || !g.Holds(station) {
		return made[n:]
	}
	order := g.orderFor(station)
	acks := make([]wire.Command, n, n+len(order.Commands))
	for i := range acks {
		c := &made[i]
		if c.push.Seq != g.store.Sensor(c.sensor).Seq {
			c.ack.Offer = wire.Promise{}
		}
		g.noteOffer(c)
		acks[i], order.Ack = c.ack, max(order.Ack, c.frame)
	}
	order.Commands = append(acks, order.Commands...)
	return made[n:]
}
