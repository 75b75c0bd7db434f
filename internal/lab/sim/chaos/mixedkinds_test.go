package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// The random trials demand answers only of a healed site, and seldom put a limit near a value. These are about a site that stays as it is.

// mixedSite has steady meters that are read in all three ways, of which the first may be dead. It also returns what can be proved of each.
func mixedSite(t *testing.T, seed uint64) (s scene, provable []interval.Interval) {
	const liveDoubt = 2
	d := dice{rand.New(rand.NewPCG(seed, 12))}
	meters := loneMeters(3+d.IntN(10), time.Second, twenty)
	kinds := [][]string{{inventory.WhenAsked}, {inventory.WhenAsked, inventory.OnDemand}, {inventory.WhenAsked, inventory.OnDemand, ""}}[seed%3]
	for i := range meters {
		value, kind, doubt := float64(5+10*d.IntN(10)), oneOf(d, kinds...), 0.0
		meters[i].reads, meters[i].declare = steady(value), func(row *inventory.Sensor) {
			if row.Read = kind; kind == inventory.OnDemand {
				row.Period, row.MaxRate = 100*time.Millisecond, 1
			}
		}
		if kind == inventory.OnDemand {
			doubt = liveDoubt
		}
		provable = append(provable, interval.Point(value).Widen(doubt))
	}
	fate, divided := oneOf(d, "sound", "cut", "out of service"), d.IntN(2) == 0
	if fate != "sound" {
		provable[0] = interval.Interval{Hi: 100}
	}
	if fate == "out of service" {
		meters[0].outOfService = "repair"
	}
	s = sceneWith(t, seed, 3, 1, meters, func(site *Site) {
		if divided {
			site.Split = inventory.SiteOf(site.Inventory).Split(4)
		}
	})
	if s.wait(2); fate == "cut" {
		s.ask("sum(load)", 0)
		s.strike(sceneSeconds, workload.Fault{Kind: workload.Cut, Stations: []string{"s0"}})
	}
	for range 8 {
		s.ask("sum(load)", 0)
		s.wait(1)
	}
	t.Logf("divided: %t; the first is %s; %v", divided, fate, provable)
	return s, provable
}

// provableOf holds for every aggregate that rises with each value.
func (s scene) provableOf(text string, each []interval.Interval) interval.Interval {
	var lows, highs []float64
	for _, v := range each {
		lows, highs = append(lows, v.Lo), append(highs, v.Hi)
	}
	q := testtool.MustGet(s.catalog.Resolve(text, false))
	return interval.Interval{Lo: q.Of(lows), Hi: q.Of(highs)}
}

func TestMixedKindsOfSensorAnswerAllThatTheyCanProve(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(6, *seeds/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, each := mixedSite(t, seed)
			ask := func(r api.Request) *api.Reply {
				s.wait(1.2) // Every when-asked reading has then lapsed.
				r.DeadlineMs = 3000
				return s.request(r)
			}
			for i, text := range []string{"sum(load)", "avg(load)", "count(load > 50)", "min(load)", "max(load)", "quantile(0.5, load)"} {
				v := s.provableOf(text, each)
				for _, r := range []api.Request{
					{Query: fmt.Sprintf("%s > %v", text, v.Lo-0.5)}, {Query: fmt.Sprintf("%s > %v", text, v.Hi+0.5)}, {Query: text, Accuracy: api.Within(v.Width() + 0.5)},
				} {
					if reply := ask(r); reply.Status != api.Answer {
						t.Errorf("%s within %v is refused as %v to %v, for %v, where %v is provable", r.Query, r.Accuracy.Value, reply.Low, reply.High, reply.Blockers, v)
					}
				}
				// A refusal that a dead meter forces blames none that could have been read exactly. The last three may repeat an earlier instant's, which is as tight.
				reply := ask(api.Request{Query: fmt.Sprintf("%s > %v", text, v.Mid())})
				if i < 3 && blamesAnExactMeter(reply, each) {
					t.Errorf("%s > %v is refused as %v to %v, for %v, where %v is provable", text, v.Mid(), reply.Low, reply.High, reply.Blockers, v)
				}
			}
		})
	}
}

func blamesAnExactMeter(refusal *api.Reply, each []interval.Interval) bool {
	return slices.ContainsFunc(refusal.Blockers, func(id string) bool {
		return each[testtool.MustGet(strconv.Atoi(strings.TrimPrefix(id, "m")))].Width() == 0
	})
}

// It repeats the refusal of an earlier instant, which is as tight, but at which a when-asked meter had yet to be read.
func TestKnownBugRefusedRankNamesASoundSensor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		s, each := mixedSite(t, seed)
		for _, text := range []string{"min(load)", "max(load)", "quantile(0.5, load)"} {
			s.wait(1.2)
			if blamesAnExactMeter(s.request(api.Request{Query: fmt.Sprintf("%s > %v", text, s.provableOf(text, each).Mid()), DeadlineMs: 3000}), each) {
				return
			}
		}
	}
	t.Error("no refusal names one, so update docs/known-issues.md")
}
