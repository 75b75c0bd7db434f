package check

import (
	"time"

	"halden.example/bracket/internal/model/inventory"
)

// A when-asked sensor's series is its reads, each from when its station had it. A reply must allow for its limits whenever none stands.

func (j *judge) whenAskedAmong(sensors []int32) (places []int32) {
	for place, sensor := range sensors {
		if j.Inventory.List()[sensor].Read == inventory.WhenAsked {
			places = append(places, int32(place))
		}
	}
	return places
}

// withLapsed adds the limits of each such sensor that has no read standing.
func (h hearing) withLapsed(t *track, unknown []bound, now time.Duration) []bound {
	for _, place := range t.whenAsked {
		sensor := t.sensors[place]
		reads := &h.Truth[sensor]
		if k := reads.SampleAt(now, h.Inventory.List()[sensor].Period); k >= int64(len(reads.Lapses)) || now >= reads.Lapses[k] {
			unknown = with(unknown, bound{place, t.limits[place]})
		}
	}
	return unknown
}

// unrecorded finds a when-asked sensor whose series is not its reads.
func (h hearing) unrecorded() (id string, found bool) {
	for _, t := range h.tracks {
		for _, place := range t.whenAsked {
			if sensor := t.sensors[place]; h.Truth[sensor].Lapses == nil {
				return h.Inventory.List()[sensor].ID, true
			}
		}
	}
	return "", false
}
