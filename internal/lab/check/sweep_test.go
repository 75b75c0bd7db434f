package check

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

func builtinRun(tb testing.TB, o workload.Options) (Run, *workload.Workload) {
	tb.Helper()
	w, err := workload.Builtin(1, o)
	testtool.Must(tb, err)
	truth, err := w.Truth(nil)
	testtool.Must(tb, err)
	return Run{Inventory: w.Inventory, Truth: truth}, w
}

// naive computes a question's truth at one instant from every sensor.
func naive(run *Run, q *question, now time.Duration) (truth float64, sensors int) {
	var values []float64
	for i, s := range run.Inventory.List() {
		if s.Quantity != q.operands[0].quantity {
			continue
		}
		v := run.Truth[i].At(run.Truth[i].SampleAt(now, s.Period))
		values = append(values, v)
		if q.aggregate != "count" {
			truth += v
		} else if q.test.holds(v) {
			truth++
		}
	}
	switch q.aggregate {
	case "avg":
		truth /= float64(len(values))
	case "min":
		truth = slices.Min(values)
	case "max":
		truth = slices.Max(values)
	}
	return truth, len(values)
}

func TestSweepAgreesWithNaiveSearch(t *testing.T) {
	run, _ := builtinRun(t, workload.Options{Scale: 0.01})
	random := rand.New(rand.NewPCG(1, 2))
	wrong := 0
	for range 600 {
		text := []string{"sum(load)", "avg(load)", "min(voltage)", "max(voltage)"}[random.IntN(4)]
		if random.IntN(2) == 0 {
			text = fmt.Sprintf("count(temperature %s %d)", []string{">", ">=", "<", "<="}[random.IntN(4)], 60+random.IntN(40))
		}
		q, err := parse(text)
		testtool.Must(t, err)
		sentMs, tookMs := random.IntN(25_000), random.IntN(40)
		claim, n := naive(&run, q, time.Duration(sentMs+random.IntN(200)-80)*ms)
		r := asked(sentMs, text, 1, claim-1e-4, claim+1e-4, taking(tookMs), sensors(n))
		held := false
		for now := r.Sent; now <= r.Received && !held; now += ms {
			truth, _ := naive(&run, q, now)
			held = r.Reply.Low <= truth && truth <= r.Reply.High
		}
		if !held {
			wrong++
		}
		run.Records = append(run.Records, r)
	}
	if result := Judge(run); result.Wrong != wrong || result.Broken() != wrong || wrong < 50 || wrong > 550 {
		t.Errorf("the naive search found %d wrong replies in 600\n%v", wrong, result)
	}
}

// BenchmarkJudge judges two minutes of 30,000 queries/s over a million sensors. One query in ten is a count
// at one of 5,000 limits. Every reply is wrong, which is the slowest case: its whole window is searched.
func BenchmarkJudge(b *testing.B) {
	run, w := builtinRun(b, workload.Options{Scale: 10, QPS: 30_000})
	queries, err := w.Queries()
	testtool.Must(b, err)
	size := Sizer(run.Inventory)
	replies := map[string]*api.Reply{}
	for i, q := range queries {
		if i%10 == 0 {
			q.Query = fmt.Sprintf("count(temperature > %.2f)", 60+float64(i/10%5000)/100)
		}
		if replies[q.Query] == nil {
			replies[q.Query] = &api.Reply{Status: api.Answer, Low: -1, High: -1, Sensors: size(q.Query)}
		}
		run.Records = append(run.Records, Record{Sent: q.At, Received: q.At + 100*ms, Request: q.Request, Reply: replies[q.Query]})
	}
	for b.Loop() {
		if result := Judge(run); result.Wrong != len(queries) {
			b.Fatal(result)
		}
	}
}
