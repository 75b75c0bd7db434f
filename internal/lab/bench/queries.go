package bench

import (
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// explainedPerDeadlineMs keeps an explanation small enough to be written, sent and read well within its deadline.
const explainedPerDeadlineMs = 5

// Explain turns on explain for a few queries, so that promises 3 and 4 can be checked sensor by sensor.
// Together they cover at most sensorsPerSecond.
func Explain(queries []workload.Query, v *inventory.Inventory, sensorsPerSecond int) {
	sizes, size := map[string]int{}, check.Sizer(v)
	var next time.Duration
	for i := range queries {
		q := &queries[i]
		if sensorsPerSecond <= 0 || q.At < next {
			continue
		}
		if _, known := sizes[q.Query]; !known {
			sizes[q.Query] = size(q.Query)
		}
		if sensors := sizes[q.Query]; sensors <= explainedPerDeadlineMs*q.DeadlineMs {
			q.Explain = true
			next = q.At + time.Duration(sensors)*time.Second/time.Duration(sensorsPerSecond)
		}
	}
}

// timeOneIn is few enough to add no load that could be seen, and leaves a class of 6,000 queries with ten in its slowest 1%.
const timeOneIn = 6

// Time asks for the waits of some queries, chosen at random, since scripts take turns.
func Time(queries []workload.Query) {
	random := rand.New(rand.NewPCG(0, 0))
	for i := range queries {
		queries[i].Timed = random.IntN(timeOneIn) == 0
	}
}

// Share deals the queries out among several senders, and returns those of one (numbered from 1) and the rest.
func Share(queries []workload.Query, sender, senders int) (own []workload.Query, elsewhere []check.Record) {
	for i, q := range queries {
		if i%senders == sender-1 {
			own = append(own, q)
		} else {
			elsewhere = append(elsewhere, check.Record{Sent: q.At, Request: q.Request})
		}
	}
	return own, elsewhere
}
