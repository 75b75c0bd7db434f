package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// Each version gives the feeder a capacity on the other side of its load. The feeder spans two partitions in every other seed.
func TestNoReplyIsJudgedByANumberThatWasReplaced(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(4, *seeds/25); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			changes := []func(*Site){labelAsOneFeeder, stationsApart}[:1+seed%2]
			s := sceneWith(t, seed, 3+2*int(seed%2), 2, loneMeters(2, time.Second, twenty), changes...)
			d := dice{s.random}
			s.Weather = d.weather()
			verdicts, inForce, starts := map[uint64]api.Verdict{}, map[uint64]uint64{}, map[*life]start{}
			for round := range 20 {
				capacity := inventory.GroupNumber{Group: inventory.Group{Label: "feeder", Value: "17"}, Name: "capacity", Cell: []string{"30", "50"}[round%2]}
				site := s.catalog.Site()
				s.propose(proposal{site.WithGroups(site.Groups().With([]inventory.GroupNumber{capacity})), s.whole}, oneOf(d, s.servers...), d.between(time.Millisecond, time.Second))
				verdicts[s.version] = []api.Verdict{api.Yes, api.No}[round%2]
				if round == 0 {
					s.wait(3)
				} else if round%3 == 0 {
					s.strike(2*d.Float64(), workload.Fault{Kind: oneOf(d, workload.Kill, workload.Pause, workload.Isolate), Server: 1 + d.IntN(s.Servers)})
				}
				for range 40 {
					request := api.Request{Query: "sum(load) by (feeder) > capacity", DeadlineMs: 1500, SampledAfter: oneOf(d, "", "now")}
					inForce[s.Send(1+d.IntN(s.Servers), request)] = s.newestInUse(starts)
					s.wait(0.04)
				}
			}
			s.wait(2)
			decided := 0
			for ticket, least := range inForce {
				if r := s.Record(ticket).Reply; r != nil && len(r.Groups) == 1 && r.Groups[0].Verdict != api.Unknown {
					least = max(least, s.newestShown(inForce, s.Record(ticket).Sent))
					if decided++; r.InventoryVersion < least || r.Groups[0].Verdict != verdicts[r.InventoryVersion] {
						t.Errorf("sent at %v, with version %d in use: %+v", s.Record(ticket).Sent, least, r)
					}
				}
			}
			if decided < len(inForce)/4 {
				t.Errorf("only %d of %d were decided", decided, len(inForce))
			}
			s.Records = nil // The judge of records knows only the sensors' own numbers. Each reply's basis is still checked.
		})
	}
}

func labelAsOneFeeder(site *Site) {
	site.Inventory = mustCode(inventory.New(site.Inventory.List(), map[string][]string{"feeder": {"17", "17"}}))
}

// start is the newest version that a server may have taken from its log alone, which it does until it is first ready.
type start struct {
	version uint64
	over    bool
}

// newestInUse is the newest version that some server has agreed to move to.
func (s scene) newestInUse(starts map[*life]start) (newest uint64) {
	for _, server := range s.servers {
		l := server.life
		if l == nil {
			continue
		}
		status := l.host.Runners()[0].Status()
		if !starts[l].over {
			starts[l] = start{s.version, status.Ready}
		}
		if status.Catalog.Version > starts[l].version {
			newest = max(newest, status.Catalog.Version)
		}
	}
	return newest
}

// newestShown is the newest version behind a verdict that some caller had by then, even from a server that had just started.
func (s scene) newestShown(tickets map[uint64]uint64, by time.Duration) (newest uint64) {
	for ticket := range tickets {
		if r := s.Record(ticket); r.Reply != nil && r.Received < by && len(r.Reply.Groups) == 1 && r.Reply.Groups[0].Verdict != api.Unknown {
			newest = max(newest, r.Reply.InventoryVersion)
		}
	}
	return newest
}
