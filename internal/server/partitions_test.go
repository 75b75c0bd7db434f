package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/census"
	"halden.example/bracket/internal/testkit/testtool"
)

// newSplitSite has station north in one partition, and south in another.
func newSplitSite(t *testing.T, servers int, secured bool) *site {
	t.Helper()
	s := newSite(t, servers, secured, func(c *Config) { c.PartitionSize, c.Centre = 1, string("aabbc"[c.ID-1]) })
	s.awaitPartitions(1)
	s.startField()
	return s
}

func (s *site) awaitPartitions(n int) (all []census.Partition) {
	s.t.Helper()
	testtool.Eventually(s.t, "every replica is ready", func() bool {
		if field := s.status(n).Field; field != nil {
			all = field.Partitions
		}
		return len(all) == 2 && all[0].Whole() && all[1].Whole()
	})
	return all
}

func (s *site) awaitAnswer(n int, query string, truth float64) (reply *api.Reply) {
	s.t.Helper()
	request := totalLoad
	request.Query, request.SkipOutOfService = query, true
	testtool.Eventually(s.t, fmt.Sprint("server ", n, " answers ", query), func() bool {
		if reply = s.ask(n, request); reply.Low > truth || reply.High < truth {
			s.t.Fatalf("%s is %v, but server %d said %+v", query, truth, n, reply)
		}
		return reply.Status == api.Answer
	})
	return reply
}

func TestSplitSiteLooksLikeOneFromEveryServer(t *testing.T) {
	t.Parallel()
	s := newSplitSite(t, 5, true)
	for n := range s.configs {
		s.awaitAnswer(n, `sum(load{feeder="2"})`, 3)
		s.awaitAnswer(n, "max(load)", 3)
		id := s.awaitAnswer(n, "sum(load)", 6).ID
		testtool.Eventually(t, "another server finds the reply", func() bool { return s.callServer(s.admin, n%5+1, "GET /v1/replies/"+id, "", nil) == nil })
		testtool.Eventually(t, "the status covers both partitions", func() bool {
			field := s.status(n).Field
			return field != nil && field.Stations == 2 && field.StationsSynced == 2 && field.Probes >= 3 && field.Bytes > 0
		})
	}
	status := s.status(1)
	for _, p := range status.Field.Partitions {
		centres := map[string]bool{}
		for _, server := range p.Servers {
			centres[status.Servers[server-1].Centre] = true
		}
		if len(centres) != 3 {
			t.Errorf("partition %d is on servers %v, in centres %v", p.Partition, p.Servers, centres)
		}
	}

	s.do(2, "PUT /v1/questions/total", `{"query": "sum(load)", "accuracy": 0.5, "deadline_ms": 1000, "every_ms": 1000}`, nil)
	testtool.Eventually(t, "the standing question is answered", func() bool {
		var metrics string
		s.do(3, "GET /metrics", "", &metrics)
		return strings.Contains(metrics, "bracket_question_answered{question=\"total\"} 1\n") && strings.Contains(metrics, "bracket_partitions 2\n")
	})
	testtool.Eventually(t, "vouches are put down to questions", func() bool {
		var costs struct {
			All struct {
				Shared float64 `json:"shared_cost"`
			} `json:"all"`
		}
		s.do(4, "GET /v1/costs", "", &costs)
		return costs.All.Shared > 0
	})

	s.do(4, "PATCH /v1/inventory", "id,feeder\nb,2\n", nil)
	for n := range s.configs {
		s.awaitAnswer(n, `sum(load{feeder="2"})`, 5)
	}
}

func TestLostPartitionStandsAtItsLimitsUntilItsServersReturn(t *testing.T) {
	t.Parallel()
	s := newSplitSite(t, 5, false)
	partitions := s.awaitPartitions(1)
	north, south := partitions[0].Servers, partitions[1].Servers
	lost := slices.DeleteFunc(slices.Clone(north), func(n int) bool { return slices.Contains(south, n) })
	if len(lost) != 2 {
		t.Fatalf("two partitions on five servers are on %v and %v", north, south)
	}
	s.stops[lost[0]]()
	s.awaitAnswer(south[0], "sum(load)", 6)
	s.stops[lost[1]]()
	for _, n := range south {
		s.awaitAnswer(n, `sum(load{feeder="2"})`, 3)
		testtool.Eventually(t, "north is unreachable", func() bool {
			reply := s.ask(n, totalLoad)
			if reply.Low > 6 || reply.High < 6 || reply.Sensors != 3 {
				t.Fatalf("server %d said %+v", n, reply)
			}
			return reply.Reason == api.Unreachable && reply.Unreachable == 2 && reply.Low > 2 && reply.High < 24
		})
		s.awaitReady(n)
	}
	if field := s.status(south[0]).Field; len(field.Partitions[0].Ready) > 0 || field.Unreachable != 2 || field.Stations != 2 {
		t.Errorf("the status shows %+v", field)
	}
	for _, n := range lost {
		s.start(n)
	}
	s.awaitPartitions(south[0])
	for n := range s.configs {
		s.awaitReady(n)
		s.awaitAnswer(n, "sum(load)", 6)
	}
}

func TestLoneServerHoldsEveryPartitionThroughARestart(t *testing.T) {
	t.Parallel()
	s := newSplitSite(t, 1, false)
	s.stops[1]()
	s.start(1)
	s.awaitReady(1)
	s.awaitAnswer(1, "sum(load)", 6)
}

func TestPartitionsLeaveARemovedServer(t *testing.T) {
	t.Parallel()
	s := newSplitSite(t, 4, false)
	s.stops[2]()
	testtool.Eventually(t, "server 2 is removed", func() bool {
		_ = s.callServer(s.admin, 1, "DELETE /v1/servers/2", "", nil) // The status tells.
		return len(s.status(1).Servers) == 3
	})
	testtool.Eventually(t, "the other three hold both partitions", func() bool {
		all := s.awaitPartitions(1)
		return slices.Equal(all[0].Servers, []int{1, 3, 4}) && slices.Equal(all[1].Servers, []int{1, 3, 4})
	})
	s.stops[3]()
	s.awaitAnswer(4, "sum(load)", 6)
}
