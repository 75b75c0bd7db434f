package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/lab/workload"
)

const threeSensors = `id,station,quantity,min,max,period_ms,feeder
a,s,load,-100,100,100,east
b,s,load,-100,100,100,east
c,t,load,-100,100,100,
`

func startPrometheus(t *testing.T) *database {
	t.Helper()
	program, address := testtool.Program(t, "prometheus"), fmt.Sprint("127.0.0.1:", testtool.Ports(t))
	prometheus := exec.CommandContext(t.Context(), program, "--config.file", os.DevNull, "--storage.tsdb.path", t.TempDir(),
		"--web.listen-address", address, "--web.enable-remote-write-receiver")
	testtool.Must(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // It is killed when the test ends.
	db := &database{url: "http://" + address}
	testtool.Eventually(t, "Prometheus answers", func() bool {
		_, err := db.value(t.Context(), "vector(1)")
		return err == nil
	})
	db.zero = time.Now()
	return db
}

func asking(text string, accuracy api.Accuracy) workload.Query {
	return workload.Query{Request: api.Request{Query: text, Accuracy: accuracy, DeadlineMs: api.MaxDeadlineMs}}
}

// The values stop changing before the feed ends, so no outcome depends on how soon the database replies.
func TestPrometheusIsFedAskedAndJudged(t *testing.T) {
	db, v := startPrometheus(t), testtool.MustGet(inventory.Read(strings.NewReader(threeSensors)))
	truth := []workload.Series{{Values: []float64{1, 2, 10}}, {Values: []float64{20}}, {Phase: 30 * time.Millisecond, Values: []float64{0, -40}}}
	testtool.Must(t, db.feed(t.Context(), v, truth, 500*time.Millisecond))
	for query, want := range map[string]float64{`count_over_time(load{id="c"}[5m])`: 5, `sum_over_time(load{id="a"}[5m])`: 33, clockSeries: 0.45} {
		if got, err := db.value(t.Context(), query); got != want || err != nil {
			t.Errorf("%s is %v, %v; want %v", query, got, err, want)
		}
	}

	records := db.askAll(t.Context(), []workload.Query{
		asking(`sum(load{feeder="east"})`, api.Within(1)),
		asking(`min(load)`, api.WithinPercent(10)),
		asking(`max(load)`, api.WithinPercent(10)),
		asking(`count(load > 99)`, api.Within(0)),
		asking(`sum(load) by (feeder)`, api.Within(1)),
	}, check.Sizer(v))
	reported := func(want string) {
		t.Helper()
		var text strings.Builder
		report(&text, check.Run{Inventory: v, Truth: truth, Records: records}, nil)
		if !strings.Contains(text.String(), "5 queries: 0 late, 1 failed") || !strings.Contains(text.String(), want) {
			t.Errorf("want only the groups to fail, and %q, in:\n%s", want, &text)
		}
	}
	reported("\n0 values were off")
	truth[1].Values = []float64{20.6} // within half the accuracy of the max, but not of the sum
	reported("\n1 values were off")
}

func TestPickKeepsEveryNthQueryThatAValueCanAnswer(t *testing.T) {
	var all []workload.Query
	for _, q := range []workload.Query{
		asking("sum(early)", api.Within(1)),
		asking("sum(kept)", api.Within(1)),
		asking("count(skipped > 1)", api.Within(1)),
		asking("sum(decision) > 1", api.Accuracy{}),
		asking("max(kept)", api.WithinPercent(1)),
	} {
		q.At = workload.WarmUp + time.Duration(len(all)-1)*time.Second
		between := q
		between.Query = "sum(between)"
		all = append(all, q, between)
	}
	if got := pick(all, 2, "count"); !slices.Equal(got, []workload.Query{all[2], all[8]}) {
		t.Errorf("got %+v", got)
	}
}
