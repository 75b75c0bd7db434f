package check

import (
	"cmp"
	"slices"
	"strconv"

	"halden.example/bracket/internal/model/inventory/source"
)

// deadband is that of the sensor at one place of a track. Its series is what its station was told, and a reply must allow for all that lies so near.
type deadband struct {
	place int32
	size  float64
}

func (j *judge) deadbandsOf(sensors []int32) (all []deadband) {
	for place, sensor := range sensors {
		if size := source.FeedingOf(j.Inventory.List()[sensor].Spec()).Deadband; size > 0 {
			all = append(all, deadband{int32(place), size})
		}
	}
	return all
}

// withDeadbands adds a bound for each sensor that has a deadband, and no bound yet.
func (t *track) withDeadbands(bounds []bound) []bound {
	all := slices.Clip(bounds)
	for _, d := range t.deadbands {
		if _, listed := slices.BinarySearchFunc(bounds, d.place, func(b bound, place int32) int { return cmp.Compare(b.place, place) }); !listed {
			v, limits := t.values[d.place], t.limits[d.place]
			all = append(all, bound{d.place, span{limits.clamp(nearDecimal(v - d.size)), limits.clamp(nearDecimal(v + d.size))}})
		}
	}
	if len(all) > len(bounds) {
		slices.SortFunc(all, func(a, b bound) int { return cmp.Compare(a.place, b.place) })
	}
	return all
}

// nearDecimal takes the error of rounding off a sum of two short decimals.
func nearDecimal(v float64) float64 {
	near, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', 15, 64), 64)
	return near
}
