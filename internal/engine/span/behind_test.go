package span

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// blames is a script that notes the distinct lists of blockers among its refusals.
type blames struct {
	*script
	lists    map[*string]bool
	refusals int
}

// newBlames has partitions with more stations than a refusal can name.
func newBlames(partitions int) *blames {
	const stations, each = 120, 12
	var rows strings.Builder
	rows.WriteString("id,station,quantity,min,max,period_ms,latency_ms,cost\n")
	for i := range partitions * stations * each {
		fmt.Fprintf(&rows, "sensor-%d,station-%06d,load,0,100,1000,4,1\n", i, i/each)
	}
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(rows.String())))).Split(stations * each)
	s := &blames{script: &script{catalog: query.NewSiteCatalog(site, 1, nil)}, lists: map[*string]bool{}}
	s.Coordinator = New(1, 1, s, new(Queue))
	return s
}

func (s *blames) Reply(_ *Query, r *api.Reply, _ clock.Time) {
	if r != nil && len(r.Blockers) > 0 {
		s.lists[&r.Blockers[0]] = true
		s.refusals++
	}
}

// refuse lets one round of counts run out of time with no report.
func (s *blames) refuse(waiters int) {
	for range waiters {
		s.ask("count(load > 50)", 10)
	}
	for s.Busy() {
		s.step()
		s.now = s.now.Add(time.Second)
	}
}

func TestWaitersShareTheBlameOfPartitionsThatHaveNotReported(t *testing.T) {
	s := newBlames(3)
	if s.refuse(20); s.refusals != 20 || len(s.lists) != 1 {
		t.Errorf("%d refusals had %d blames", s.refusals, len(s.lists))
	}
}

// BenchmarkRefusalWithoutReports gives the rate of queries above which a coordinator that is behind can never catch up.
func BenchmarkRefusalWithoutReports(b *testing.B) {
	for _, partitions := range []int{10, 20, 30, 50} {
		b.Run(fmt.Sprint(partitions), func(b *testing.B) {
			s := newBlames(partitions)
			for s.refuse(1); b.Loop(); clear(s.lists) {
				s.refuse(150)
			}
			b.ReportMetric(float64(s.refusals)/b.Elapsed().Seconds(), "refusals/s")
		})
	}
}
