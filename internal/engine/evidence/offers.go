package evidence

import (
	"math/bits"

	"halden.example/bracket/internal/model/wire"
)

// offers is the latest promises that were sent to replace those of sensors. They prove nothing, and matter only until a
// station says which were taken. So they are kept in a ring, and one that is overwritten only spoils a guess.
type offers struct {
	ring []wire.Promise
	made uint32
}

func newOffers(sensors int) offers {
	const leastKept = 1 << 12
	return offers{ring: make([]wire.Promise, 1<<bits.Len(uint(max(sensors/8, min(4*sensors, leastKept)))))}
}

func (o *offers) at(serial uint32) *wire.Promise { return &o.ring[serial&uint32(len(o.ring)-1)] }

// succeed takes over from the last store. If that has a ring of another size, its offers count as overwritten.
func (o *offers) succeed(last offers) {
	if len(o.ring) == len(last.ring) {
		*o = last
	} else {
		o.made = last.made + uint32(len(o.ring))
	}
}

// Offered notes an offer on its way to a sensor.
func (s *Store) Offered(sensor int32, offer wire.Promise) {
	s.offers.made++
	*s.offers.at(s.offers.made), s.sensors[sensor].offer, s.sensors[sensor].offered = offer, s.offers.made, offer.Number
}

// Expected is the promise that a sensor most likely holds.
func (s *Store) Expected(sensor *Sensor) *wire.Promise {
	if o := &s.offers; sensor.offered == sensor.Promise.Number+1 && o.made-sensor.offer < uint32(len(o.ring)) {
		if offer := o.at(sensor.offer); sensor.LatestSample <= offer.Start+1 {
			return offer
		}
	}
	return &sensor.Promise
}
