package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"halden.example/bracket/internal/model/inventory"
)

// grid is a recipe's sensors at one seed and scale.
type grid struct {
	*recipe
	seed      uint64
	scale     float64
	inventory *inventory.Inventory
}

// member is the nth sensor of a family.
type member struct {
	family *family
	n      int
}

func newGrid(r *recipe, seed uint64, scale float64) (*grid, error) {
	g := &grid{recipe: r, seed: seed, scale: scale}
	random := rand.New(rand.NewPCG(seed, partGrid))
	members := g.alongTheLine()
	sensors := make([]inventory.Sensor, len(members))
	labels := map[string][]string{}
	var station string
	var stations, room int
	for i, m := range members {
		if room == 0 {
			station, room = "station-"+strconv.Itoa(stations), int(math.Round(logUniform(random, r.stationSize)))
			stations++
		}
		room--
		f := m.family
		sensors[i] = inventory.Sensor{
			ID: f.quantity + "-" + strconv.Itoa(m.n), Station: station, Quantity: f.quantity, Unit: f.unit,
			Limits: f.signal.limits, Period: f.period, MaxRate: math.Inf(1),
			Cost:    math.Round(logUniform(random, r.cost)),
			Latency: fromMs(math.Round(logUniform(random, r.latencyMs))),
		}
		if f.declaresRate {
			sensors[i].MaxRate = math.Ceil((f.signal.greatestChange(f.period)/f.period.Seconds()+f.storyRate)*100) / 100
		}
		for _, l := range f.labels {
			if labels[l.name] == nil {
				labels[l.name] = make([]string, len(members))
			}
			labels[l.name][i] = strconv.Itoa(g.labelValue(m, l))
		}
	}
	var err error
	g.inventory, err = inventory.New(sensors, labels)
	return g, err
}

// alongTheLine spreads every family evenly over one line, so that each station gets neighbours of all kinds.
func (g *grid) alongTheLine() []member {
	var members []member
	for i := range g.families {
		for n := range g.count(&g.families[i]) {
			members = append(members, member{&g.families[i], n})
		}
	}
	slices.SortStableFunc(members, func(a, b member) int { return cmp.Compare(a.n*b.family.count, b.n*a.family.count) })
	return members
}

func (g *grid) count(f *family) int { return max(1, int(float64(f.count)*g.scale)) }

// parts returns how many values a label has. A small grid has smaller parts and a large one more of them,
// so that the same questions can be asked of both.
func (g *grid) parts(l label) int { return int(float64(l.values) * max(1, g.scale)) }

func (g *grid) labelValue(m member, l label) int {
	if l.scattered {
		return int(mix(mix(g.seed+uint64(l.values))+uint64(m.n)) % uint64(g.parts(l)))
	}
	return m.n * g.parts(l) / g.count(m.family)
}

func (g *grid) family(quantity string) *family {
	return &g.families[slices.IndexFunc(g.families, func(f family) bool { return f.quantity == quantity })]
}

func (g *grid) truth(keep func(station int) bool) []Series {
	v := g.inventory
	truth := make([]Series, v.Len())
	for s, station := range v.Stations {
		if keep != nil && !keep(s) {
			continue
		}
		longest := v.List()[station.End-1].Period
		phase := time.Duration(mix(mix(g.seed)+uint64(s)) % uint64(longest)).Truncate(time.Millisecond)
		for i := station.First; i < station.End; i++ {
			f := g.family(v.List()[i].Quantity)
			n, _ := strconv.Atoi(v.List()[i].ID[len(f.quantity)+1:])
			truth[i] = Series{Phase: phase, family: f, seed: mix(mix(^g.seed) + uint64(i)), gridSeed: g.seed, place: float64(n) / float64(g.count(f))}
		}
	}
	return truth
}
