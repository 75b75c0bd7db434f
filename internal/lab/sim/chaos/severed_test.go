package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// These faults leave most servers beating, and never end.

func (s scene) cutLink(a, b int) { s.sever([]route{{a, b}, {b, a}}) }

func servers(n int) func(*Site) { return func(site *Site) { site.Servers = n } }

func loggedEdits(site *Site) { site.LoggedEdits = true }

func (s scene) askAt(server int, query string) *api.Reply {
	s.t.Helper()
	ticket := s.Send(server, api.Request{Query: query, Accuracy: api.Within(0), DeadlineMs: 500})
	if s.wait(0.51); s.Record(ticket).Reply == nil {
		s.t.Fatalf("at %v: server %d gave no reply to %s", s.Now(), server, query)
	}
	return s.Record(ticket).Reply
}

func (s scene) expectAnswerAt(server int, query string) {
	s.t.Helper()
	if reply := s.askAt(server, query); reply.Status != api.Answer {
		s.t.Errorf("at %v: server %d refused %s as %s, with %+v", s.Now(), server, query, reply.Reason, *s.servers[server-1].life.table)
	}
}

// ledScene is a healingScene that server 1 leads. A third partition is on 2, 3 and 4.
func ledScene(t *testing.T, partitions int, changes ...func(*Site)) scene {
	s := healingScene(t, partitions, changes...)
	for tries := 0; s.raftLeader() != s.servers[0]; tries++ {
		if leader := s.raftLeader(); tries == 20 {
			t.Fatal("server 1 never leads")
		} else if leader != nil {
			leader.life.member.Resign(leader.life.member.Status().Epoch)
		}
		s.wait(0.5)
	}
	return s
}

// A majority is sound, with the leader. Any of the others may be dead, lack the log or the inventory, or have lost links to each other.
func TestSiteHealsAroundFaultsThatLast(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(2, *seeds/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := dice{rand.New(rand.NewPCG(seed, 12))}
			count := oneOf(d, 5, 5, 7)
			s := healingScene(t, 5, servers(count), func(site *Site) { site.Seed = seed })
			leader := s.raftLeader().number
			others := slices.DeleteFunc(s.Members(), func(server int) bool { return server == leader })
			d.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			for _, server := range others[:count/2] {
				switch d.IntN(4) {
				case 0:
					s.lose(server)
				case 1:
					s.servers[server-1].fillDisk(time.Hour)
					s.servers[server-1].holdLog()
				case 2:
					s.servers[server-1].holdLog()
				default:
					for _, other := range others {
						if d.IntN(2) == 0 && other != server {
							s.cutLink(server, other)
						}
					}
				}
			}
			if d.IntN(2) == 0 {
				s.reload(nil, 0)
			}
			s.wait(13)
			s.expectAnswerAt(leader, "sum(load)")
			settled := s.servers[leader-1].life.table
			if s.wait(3); s.servers[leader-1].life.table != settled {
				t.Errorf("%+v went on to %+v", *settled, *s.servers[leader-1].life.table)
			}
		})
	}
}

// The log, and so an edit, reaches no server that has lost its link to the leader.
func TestSiteHealsAroundTheLeadersCutLinks(t *testing.T) {
	// In these two, a holder that lacks the edit still hears one other holder.
	all := []uint64{6, 107}
	for seed := range max(2, *seeds/50) {
		all = append(all, 1000+*firstSeed+seed)
	}
	for _, seed := range all {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := dice{rand.New(rand.NewPCG(seed, 13))}
			count := oneOf(d, 5, 5, 7)
			s := healingScene(t, 5, servers(count), loggedEdits, func(site *Site) { site.Seed = seed })
			leader := s.raftLeader().number
			others := slices.DeleteFunc(s.Members(), func(server int) bool { return server == leader })
			d.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			for _, server := range others[:count/2] {
				if d.IntN(3) == 0 {
					s.lose(server)
				} else if s.cutLink(leader, server); d.IntN(2) == 0 {
					s.strike(0.3, workload.Fault{Kind: workload.Pause, Server: server})
				}
			}
			if s.wait(0.5); d.IntN(2) == 0 {
				s.reload(nil, 0)
			}
			s.wait(13)
			s.expectAnswerAt(others[count/2], "sum(load)")
			for _, r := range s.servers[leader-1].life.table.Partitions {
				if len(r.Seats) > 3 {
					t.Errorf("a copy never ends: %+v", r)
				}
			}
		})
	}
}

func TestPartitionWithACutLinkAndALostServerIsRebuilt(t *testing.T) {
	s := ledScene(t, 3)
	before := s.table()
	s.cutLink(2, 3)
	if s.wait(4); s.table() != before {
		t.Errorf("the cut alone changed %+v", s.table())
	}
	s.lose(4)
	s.wait(3)
	s.expectAnswerAt(1, "sum(load)")
}

func TestLeadersCutLinkIsTimedAlthoughItsFarEndOnceStalled(t *testing.T) {
	s := ledScene(t, 2)
	s.lose(3)
	s.cutLink(1, 2)
	s.wait(0.2)
	s.strike(0.3, workload.Fault{Kind: workload.Pause, Server: 2})
	s.wait(4)
	s.expectAnswerAt(4, inFirst)
}

func TestLeaderLearnsThatAServerWhichItCannotHearLacksTheInventory(t *testing.T) {
	for name, strike := range map[string]func(scene){
		"another is lost":    func(s scene) { s.lose(3) },
		"another is cut too": func(s scene) { s.cutLink(1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			s := ledScene(t, 3, loggedEdits)
			s.cutLink(1, 2)
			strike(s)
			s.wait(0.5)
			s.expectOn(3, 2, 3, 4)
			s.reload(nil, 0)
			s.wait(9)
			s.expectAnswerAt(4, "sum(load)")
			s.expectOn(3, 1, 4, 5)
		})
	}
}

func TestPartitionWhoseServersLackTheInventoryIsRebuilt(t *testing.T) {
	s := ledScene(t, 2)
	s.servers[1].fillDisk(time.Hour)
	s.servers[2].fillDisk(time.Hour)
	s.reload(nil, 0)
	s.wait(9)
	s.expectAnswerAt(1, inFirst)
	s.expectOn(1, 1, 4, 5)
}

func TestPartitionIsNotLeftOnServersThatTheLogMisses(t *testing.T) {
	s := ledScene(t, 2, servers(9))
	s.servers[6].holdLog()
	s.servers[7].holdLog()
	s.lose(5, 6)
	s.wait(6)
	s.expectAnswerAt(1, inSecond)
}

func TestPartitionThatCouldNotBeRebuiltIsNotGivenUp(t *testing.T) {
	s := ledScene(t, 2)
	s.lose(4, 5)
	s.wait(5)
	s.cutLink(2, 3)
	s.wait(7)
	s.expectAnswerAt(1, "sum(load)")
}

func TestCopyThatCannotFinishGoesToAnotherServer(t *testing.T) {
	for name, cutAfter := range map[string]float64{"cut before": 0, "cut as it begins": 2.8} {
		t.Run(name, func(t *testing.T) {
			s := ledScene(t, 2)
			s.lose(2)
			s.wait(cutAfter)
			s.cutLink(3, 4)
			s.wait(8 - cutAfter)
			s.expectOn(1, 1, 3, 5)
			testtool.Must(t, s.demandPlacement())
		})
	}
}

func TestPairThatComesAndGoesCostsOneRebuild(t *testing.T) {
	s := ledScene(t, 2)
	for range 3 {
		s.strike(2, workload.Fault{Kind: workload.Pause, Server: 4})
		s.strike(2, workload.Fault{Kind: workload.Pause, Server: 5})
		s.wait(3)
	}
	if rebuilds := s.table().History.Rebuilds; rebuilds != 1 {
		t.Errorf("there were %d rebuilds", rebuilds)
	}
}

func TestRestartInAHoldKeepsARebuiltPartitionOffItsLostServers(t *testing.T) {
	s := ledScene(t, 2)
	s.lose(4, 5)
	s.wait(2)
	s.expectOn(2, 1, 2, 3)
	s.Healing.HeldUntil = time.Hour
	s.strike(0.5, workload.Fault{Kind: workload.Kill, Server: 3})
	s.wait(10)
	s.expectAnswerAt(1, inSecond)
}

func TestPartitionsMoveToAddedServersOnlyOnceTheFieldKnowsThem(t *testing.T) {
	s := healingScene(t, 2, servers(3), func(site *Site) { site.Spares = 3 })
	var unlisted []route
	for server := 4; server <= 6; server++ {
		unlisted = append(unlisted, route{-1, server}, route{-2, server})
		s.strike(0, workload.Fault{Kind: Add, Server: server})
	}
	list := s.sever(unlisted)
	s.wait(8)
	s.expectAnswerAt(1, "sum(load)")
	s.strike(0.5, workload.Fault{Kind: workload.Blackout})
	s.wait(10)
	s.expectAnswerAt(1, "sum(load)")
	list()
	s.wait(5)
	s.expectOn(2, 4, 5, 6)
	s.expectAnswerAt(1, "sum(load)")
}

func TestServerThatCannotReachAPartitionBlamesNoSensor(t *testing.T) {
	for name, strike := range map[string]func(scene) (server int){
		"it misses the rebuild": func(s scene) int { s.cutLink(1, 6); s.lose(4, 5); return 6 },
		"its links are cut":     func(s scene) int { s.cutLink(7, 4); s.cutLink(7, 5); s.cutLink(7, 6); return 7 },
	} {
		t.Run(name, func(t *testing.T) {
			s := ledScene(t, 2, servers(7))
			server := strike(s)
			s.wait(7)
			s.expectAnswerAt(2, inSecond)
			s.expectAnswerAt(server, inFirst)
			if reply := s.askAt(server, inSecond); reply.Reason != api.NoQuorum || reply.Unreachable != 0 {
				t.Errorf("got %+v", reply)
			}
		})
	}
}

func TestPartitionThatIsLostToAllIsStillCalledUnreachable(t *testing.T) {
	s := healingScene(t, 2, func(site *Site) { site.Healing.HeldUntil = time.Hour })
	s.lose(4, 5)
	s.wait(7)
	if reply := s.askAt(2, inSecond); reply.Reason != api.Unreachable {
		t.Errorf("got %+v", reply)
	}
}
