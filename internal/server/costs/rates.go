package costs

import "halden.example/bracket/internal/model/query"

// claim is the weights of all questions over one set, or what a unit of each weight costs there.
type claim struct{ onPushes, onStations float64 }

// rates is what a unit of weight costs at each sensor and station of a catalog. It relies on each station's sensors being together.
type rates struct {
	catalog             *query.Catalog
	stationOf           []int32
	bySensor, byStation []float32
}

func newRates(catalog *query.Catalog) *rates {
	v := catalog.Inventory()
	r := &rates{catalog, make([]int32, v.Len()), make([]float32, v.Len()), make([]float32, len(v.Stations))}
	for i, station := range v.Stations {
		for sensor := station.First; sensor < station.End; sensor++ {
			r.stationOf[sensor] = int32(i)
		}
	}
	return r
}

// set adds up the weights on each sensor and station, and divides its cost by them.
func (r *rates) set(spent Spending, claims map[*query.Set]claim) {
	clear(r.bySensor)
	clear(r.byStation)
	for set, c := range claims {
		last := int32(-1)
		for _, sensor := range set.Members {
			r.bySensor[sensor] += float32(c.onPushes)
			if station := r.stationOf[sensor]; station != last {
				r.byStation[station] += float32(c.onStations)
				last = station
			}
		}
	}
	perUnit(spent.Pushes, r.bySensor)
	perUnit(spent.Stations, r.byStation)
}

func perUnit(costs, weights []float32) {
	for i, weight := range weights {
		if weight > 0 {
			weights[i] = costs[i] / weight
		}
	}
}

func (r *rates) price(set *query.Set) (price claim) {
	last := int32(-1)
	for _, sensor := range set.Members {
		price.onPushes += float64(r.bySensor[sensor])
		if station := r.stationOf[sensor]; station != last {
			price.onStations += float64(r.byStation[station])
			last = station
		}
	}
	return price
}
