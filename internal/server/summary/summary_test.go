package summary

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

const rounds, everyMs, limit, query = 30, 1000, 140, "sum(load) by (feeder) > 140"

var feeders = []string{"1", "2", "3"}

// world is a question's rounds with their true values, and what three servers kept of them.
type world struct {
	*rand.Rand
	subject Subject
	folds   [3]Fold
	// feederOf and editedAt are by sensor.
	feederOf []string
	editedAt []uint64
	version  uint64
	truth    map[string]map[int64]float64
	members  map[string]map[int64][]int
	// widest is the greatest width of any reply. lost says that the records know of a loss, and spoilt that anything went wrong.
	widest       float64
	lost, spoilt bool
}

func edition(query string, everyMs, maxAgeMs int) *api.Standing {
	return &api.Standing{Request: api.Request{Query: query, DeadlineMs: 500, MaxAgeMs: maxAgeMs}, EveryMs: everyMs}
}

func newWorld(seed uint64) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), truth: map[string]map[int64]float64{}, members: map[string]map[int64][]int{},
		subject: SubjectOf(edition(query, everyMs, 0), everyMs, rounds*everyMs),
	}
	for i := range 6 {
		w.feederOf, w.editedAt = append(w.feederOf, feeders[i%3]), append(w.editedAt, 0)
	}
	for _, feeder := range feeders {
		w.truth[feeder], w.members[feeder] = map[int64]float64{}, map[int64][]int{}
	}
	fault, from := w.IntN(8), w.Int64N(rounds-4)+1
	for round := int64(0); round <= rounds+1; round++ { // The first and last are outside the time.
		if w.IntN(20) == 0 {
			w.edit()
		}
		reply, struck := w.reply(round*everyMs), from <= round && round < from+5
		switch {
		case !struck || fault > 4:
		case fault == 0:
			w.spoilt = true
			continue // Nobody asked.
		case fault == 1 && round == from:
			w.lost, w.spoilt = true, true
			continue
		case fault == 2 && round == from:
			reply.Groups, w.spoilt = reply.Groups[1:], true
		case fault == 3 && round == from:
			reply, w.spoilt = reply.WithoutBounds(), true
			reply.Query = query
		case fault == 4 && round == from:
			reply.Query, w.spoilt = "sum(solar) by (feeder) > 1", true
			reply.Groups[0] = api.Group{Value: "1", Low: 1e6, High: 1e6, Verdict: api.Yes}
		}
		w.folds[w.IntN(3)].Add(&w.subject, edition(reply.Query, everyMs, 0), reply, round*everyMs+w.Int64N(400))
	}
	return w
}

// edit moves a sensor, or swaps two, which leaves the groups' sizes as they were.
func (w *world) edit() {
	a, b := w.IntN(6), w.IntN(6)
	w.version++
	if w.editedAt[a] = w.version; w.IntN(2) == 0 {
		w.feederOf[a] = feeders[w.IntN(3)]
	} else {
		w.feederOf[a], w.feederOf[b], w.editedAt[b] = w.feederOf[b], w.feederOf[a], w.version
	}
}

func (w *world) sensorsOf(feeder string) (sensors []int) {
	for sensor, on := range w.feederOf {
		if on == feeder {
			sensors = append(sensors, sensor)
		}
	}
	return sensors
}

func (w *world) reply(atMs int64) *api.Reply {
	r := &api.Reply{Query: query, Unit: "kW", InstantMs: atMs, InventoryVersion: w.version}
	for _, feeder := range feeders {
		value, slack := 100+20*w.NormFloat64(), float64(w.IntN(2))
		g := api.Group{Value: feeder, Low: value - slack*w.Float64(), High: value + slack*w.Float64(), Verdict: api.Unknown, Sensors: len(w.sensorsOf(feeder))}
		if g.Low > limit {
			g.Verdict = api.Yes
		} else if g.High <= limit {
			g.Verdict = api.No
		}
		if r.Groups, w.widest = append(r.Groups, g), max(w.widest, g.High-g.Low); w.subject.FromMs <= atMs && atMs <= w.subject.UntilMs {
			w.truth[feeder][atMs], w.members[feeder][atMs] = value, w.sensorsOf(feeder)
		}
	}
	return r
}

func (w *world) summary(t *testing.T) *Summary {
	present := &Present{Decision: true, Grouped: true, InventoryVersion: w.version, Sensors: map[string]int{}}
	for _, feeder := range feeders {
		present.Sensors[feeder] = len(w.sensorsOf(feeder))
	}
	present.Untouched = func(feeder string, version uint64) bool {
		return !slices.ContainsFunc(w.sensorsOf(feeder), func(sensor int) bool { return w.editedAt[sensor] > version })
	}
	var all Fold
	for _, server := range w.Perm(3) {
		var sent Fold
		w.folds[server].JoinRuns()
		testtool.Must(t, json.Unmarshal(testtool.MustGet(json.Marshal(&w.folds[server])), &sent))
		all.Merge(&sent)
	}
	return testtool.MustGet(all.Summary(&w.subject, w.lost, present))
}

func exact(v float64) *big.Rat {
	r, _ := new(big.Rat).SetString(fmt.Sprint(v))
	return r
}

func (b Bounds) holds(v *big.Rat) bool {
	return (b.Low == nil || exact(*b.Low).Cmp(v) <= 0) && (b.High == nil || exact(*b.High).Cmp(v) >= 0)
}

func (b Bounds) width() float64 {
	if b.Low == nil || b.High == nil {
		return math.Inf(1)
	}
	return *b.High - *b.Low
}

// faultIn names the first thing that is untrue, or looser than the replies allow.
func (w *world) faultIn(g *Group) string {
	truth, members := w.truth[g.Value], w.members[g.Value]
	values := slices.Collect(maps.Values(truth))
	switch highest := slices.Max(values); {
	case !g.Max.holds(exact(highest)) || !g.Min.holds(exact(slices.Min(values))):
		return "an extreme is untrue"
	case g.Ever == api.Yes && highest <= limit || g.Ever == api.No && highest > limit:
		return "ever is untrue"
	case g.Complete && g.Replies != rounds:
		return "it claims replies that it lacks"
	case !w.spoilt && (max(g.Max.width(), g.Min.width()) > w.widest || g.Ever == api.Unknown && math.Abs(highest-limit) > w.widest):
		return "it is loose with nothing missing"
	case g.Change == nil && !w.spoilt && (g.ChangeRefused != SensorsChanged || w.version == 0):
		return "change is refused for nothing"
	case g.Change == nil:
		return ""
	case !g.Change.holds(new(big.Rat).Sub(exact(truth[g.Change.UntilMs]), exact(truth[g.Change.FromMs]))) || g.Change.width() > 2*w.widest+1e-9:
		return "change is untrue or loose"
	case !slices.Equal(members[g.Change.FromMs], members[g.Change.UntilMs]):
		return "change compares different sensors"
	case g.Change.UntilMs-g.Change.FromMs < (rounds-1)*everyMs-w.subject.ReachMs:
		return "change is of too short a time"
	}
	return ""
}

func TestSummariesHoldTheTruth(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		w := newWorld(seed)
		for _, g := range w.summary(t).Groups {
			if fault := w.faultIn(&g); fault != "" {
				t.Fatalf("seed %d: %s in %s", seed, fault, testtool.MustGet(json.Marshal(g)))
			}
			seen[string(g.Ever)], seen[string(g.ChangeRefused)] = true, true
		}
	}
	if len(seen) != 6 {
		t.Errorf("the seeds reach only %v", seen)
	}
}

func TestNoRepliesClaimNothing(t *testing.T) {
	got := testtool.MustGet(new(Fold).Summary(&Subject{FromMs: 1, UntilMs: 2, OverdueMs: 4000}, false, &Present{Decision: true}))
	if want := []Group{{Ever: api.Unknown, ChangeRefused: MissingReply}}; !slices.Equal(got.Groups, want) {
		t.Errorf("got %+v", got)
	}
}

func TestRepliesInTwoUnitsAreNotMixed(t *testing.T) {
	var f Fold
	s := &Subject{UntilMs: 10}
	f.Add(s, new(api.Standing), &api.Reply{Unit: "kW"}, 1)
	f.Add(s, new(api.Standing), &api.Reply{Unit: "MW"}, 2)
	if got, err := f.Summary(s, false, &Present{}); err == nil {
		t.Errorf("got %+v", got)
	}
}
