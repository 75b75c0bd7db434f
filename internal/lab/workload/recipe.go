package workload

import (
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/model/interval"
)

// recipe describes a generated workload at scale 1.
type recipe struct {
	name     string
	families []family
	// Station sizes, costs and round trips are drawn evenly on a log scale, so that large ones are rare.
	stationSize, cost, latencyMs interval.Interval
	topics                       []topic
	// scripts is how many clients each repeat one question.
	scripts int
	// novelShare of the queries are drawn afresh, as by an operator looking around.
	novelShare float64
	// clients draws the queries. By default they arrive independently, from so many scripts.
	clients func(*grid, Options, *rand.Rand) []Query
	// faulty adds random faults of every kind.
	faulty bool
	// faults lists those that come with a story's incident, which begins at the given time.
	faults func(*grid, time.Duration) []Fault
}

// family is the sensors of one quantity.
type family struct {
	quantity, unit string
	count          int
	period         time.Duration
	signal         signal
	declaresRate   bool
	labels         []label
	// story, if set, turns the signal's sample into the sensor's. It adds at most storyRate a second to a declared rate.
	story     func(sample float64, m moment) float64
	storyRate float64
}

// label divides a family into equal parts, named by numbers from 0.
type label struct {
	name   string
	values int
	// A scattered label is dealt at random. Otherwise its parts are neighbours, and share stations.
	scattered bool
}

// topic is a kind of question.
type topic struct {
	aggregate, quantity string
	// by names the labels that the selector fixes. The first decides how popular a question is.
	by []string
	// operator and threshold make a count's comparison.
	operator  string
	threshold interval.Interval
	// accuracy is per sensor for a count or a sum.
	accuracy   interval.Interval
	deadlineMs int
	// weight is the topic's share of the clients.
	weight float64
}

func span(lo, hi float64) interval.Interval { return interval.Interval{Lo: lo, Hi: hi} }
