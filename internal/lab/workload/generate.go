package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/model/interval"
)

// Options size a generated workload. A zero stands for the default.
type Options struct {
	// Scale 1, the default, is 100,000 sensors.
	Scale float64
	// Duration (default 2 minutes) and QPS (default 3,000) shape the queries and faults. Values never end.
	Duration time.Duration
	QPS      float64
	// Faults adds random faults to a case that has none.
	Faults bool
}

const (
	maxScale   = 100
	maxQueries = 200_000_000
)

// Each part of a workload has its own random stream, so that it is the same whichever others are made.
const (
	partGrid = iota
	partTraffic
	partFaults
	partSite
	partHard
)

// Names lists the workloads that Generate makes. The first is the built-in grid.
func Names() []string {
	var names []string
	for _, r := range recipes {
		names = append(names, r.name)
	}
	return append(names, siteName)
}

// Builtin makes the grid that runs when no workload is named.
func Builtin(seed uint64, o Options) (*Workload, error) { return Generate(recipes[0].name, seed, o) }

// Generate makes one of the workloads in Names. The same arguments give the same workload.
func Generate(name string, seed uint64, o Options) (*Workload, error) {
	index := slices.Index(Names(), name)
	if index < 0 {
		return nil, fmt.Errorf("no workload is called %q: choose from %s", name, strings.Join(Names(), ", "))
	}
	o.Scale, o.Duration, o.QPS = cmp.Or(o.Scale, 1), cmp.Or(o.Duration, 2*time.Minute), cmp.Or(o.QPS, 3000)
	if !span(0, maxScale).Contains(o.Scale) {
		return nil, fmt.Errorf("scale is %g, and must be above 0 and at most %d", o.Scale, maxScale)
	}
	if o.QPS < 0 || !span(0, maxQueries).Contains(o.QPS*o.Duration.Seconds()) {
		return nil, fmt.Errorf("%g queries a second for %s: both must be positive, and give at most %d queries", o.QPS, o.Duration, maxQueries)
	}
	r := append(slices.Clone(recipes), site(seed, o.Scale))[index]
	if r.clients == nil {
		r.clients = traffic
	}
	g, err := newGrid(&r, seed, o.Scale)
	if err != nil {
		return nil, err
	}
	return &Workload{
		Inventory: g.inventory,
		Truth:     func(keep func(int) bool) ([]Series, error) { return g.truth(keep), nil },
		Queries:   func() ([]Query, error) { return r.clients(g, o, rand.New(rand.NewPCG(seed, partTraffic))), nil },
		Faults: func() ([]Fault, error) {
			var faults []Fault
			if r.faults != nil {
				faults = slices.DeleteFunc(r.faults(g, incidentOf(seed).at), func(f Fault) bool { return f.At >= o.Duration || len(f.Stations) == 0 })
			}
			if r.faulty || o.Faults {
				faults = append(faults, randomFaults(g.inventory, o.Duration, rand.New(rand.NewPCG(seed, partFaults)))...)
			}
			slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
			return faults, nil
		},
	}, nil
}

func uniform(random *rand.Rand, in interval.Interval) float64 {
	return in.Lo + random.Float64()*in.Width()
}

func logUniform(random *rand.Rand, in interval.Interval) float64 {
	return in.Lo * math.Pow(in.Hi/in.Lo, random.Float64())
}
