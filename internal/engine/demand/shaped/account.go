package shaped

import (
	"math"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

// leastOnBeat is the share of a sensor's price that a beat must bear to be worth following.
const leastOnBeat = 0.2

// total is a sum in fixed point, so that taking a term out again leaves exactly what was there.
type total int64

const totalUnit = 1 << 20

// mostCharge keeps a million charges within a total.
const mostCharge = 1 << 22

func totalOf(v float32) total { return total(float64(v) * totalUnit) }

func (t total) float() float64 { return float64(t) / totalUnit }

// hazardOf turns the chance of an event into a term that adds up over independent events. chance turns it back.
func hazardOf(chance float64) total { return totalOf(float32(-math.Log1p(-0.99 * min(chance, 1)))) }

func (t total) chance() float64 { return -math.Expm1(-t.float()) }

// beats is how many an account tells apart.
const beats = 3

// table is what a sensor that is in some sum would do at each price, going by its report of sample drawnAt.
type table struct {
	shape.Widths
	drawnAt int64
	// stride is how many samples there are to each that is asked about.
	stride float32
}

// account is what all the demands together ask of one sensor.
type account struct {
	// price is in contacts per sample, for a band as wide as the sensor's limits.
	price total
	// beatPrices has the parts of the price that fall only on the samples of some beats.
	beatPrices [beats]total
	beats      [beats]wire.Beat
	// drawn says that it has a table.
	drawn bool
	// priced says that this policy has given it terms.
	priced bool
	// regrow says that a frequent question rests on a promise that was only a guess.
	regrow bool
	// asked is the hazard of a question in a sample, and askedAtStills the part of that which is for a still, and not a sample.
	asked, askedAtStills total
	// The demands are expected to last until wantedUntil, and those that could not wait for a probe until hurriedUntil.
	wantedUntil, hurriedUntil clock.Time
	// surcharge is what a push adds to the cost of its station's vouch, which then cannot be priced by this sensor.
	surcharge float32
}

// pushCost is what a push adds to the field cost.
func (a *account) pushCost(state *evidence.Sensor) float64 { return state.Cost + float64(a.surcharge) }

// charge is one sum's part in one account.
type charge struct {
	price float32
	beat  wire.Beat
}

// recharge replaces a charge. One whose beat finds no place is spread over all samples.
func (a *account) recharge(old *charge, next charge) {
	a.price += totalOf(next.price) - totalOf(old.price)
	place := -1
	for i, beat := range a.beats {
		if old.beat.Every > 1 && beat == old.beat {
			a.beatPrices[i] -= totalOf(old.price)
		}
		if beat == next.beat || a.beatPrices[i] == 0 && (place < 0 || a.beats[place] != next.beat) {
			place = i
		}
	}
	if *old = next; place < 0 || next.beat.Every <= 1 || totalOf(next.price) == 0 {
		old.beat = wire.Beat{}
	} else {
		a.beats[place] = next.beat
		a.beatPrices[place] += totalOf(next.price)
	}
}

// within reports whether every sample of beat a is on beat b.
func within(a, b wire.Beat) bool {
	return a.Every > 1 && b.Every > 1 && a.Every%b.Every == 0 && a.At%b.Every == b.At
}

// beat returns the beat that bears most of the price, and its share of it.
func (a *account) beat() (best wire.Beat, share float64) {
	for i, beat := range a.beats {
		if a.beatPrices[i] == 0 {
			continue
		}
		var sum total
		for j, other := range a.beats {
			if within(other, beat) {
				sum += a.beatPrices[j]
			}
		}
		if s := float64(sum) / float64(a.price); s > max(share, leastOnBeat) {
			best, share = beat, s
		}
	}
	return best, share
}
