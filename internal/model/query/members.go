package query

import (
	"iter"

	"halden.example/bracket/internal/model/interval"
)

// Member is one of a question's sensors, at its physical limits, stretched to hold what it has read.
type Member struct {
	Sensor      int32
	ID, Station string
	Limits      interval.Interval
}

// ID names one of the sets' members.
func (q *Question) ID(sensor int32) string { return q.inventory.ID(sensor) }

// MembersAtLimits lists those of one set.
func (q *Question) MembersAtLimits(set int, stretched *Stretched) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		some := stretched.in(q.site, q.inventory).among(q.Sets[set].Members)
		for _, sensor := range q.Sets[set].Members {
			row := q.inventory.At(sensor)
			m := Member{sensor, row.ID, row.Station, row.Limits}
			if len(some) > 0 && some[0].Sensor == sensor {
				m.Limits, some = some[0].Limits, some[1:]
			}
			if !yield(m) {
				return
			}
		}
	}
}
