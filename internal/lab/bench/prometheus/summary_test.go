package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func twoMeters() (*inventory.Inventory, []workload.Series) {
	a := inventory.Sensor{
		ID: "a", Station: "s", Quantity: "load", Unit: "kW", Limits: interval.Interval{Hi: 100},
		Period: time.Second, MaxRate: 100, Cost: 1, Latency: time.Millisecond,
	}
	b := a
	b.ID = "b"
	v := testtool.MustGet(inventory.New([]inventory.Sensor{a, b}, map[string][]string{"feeder": {"17", ""}}))
	return v, []workload.Series{{Values: []float64{5, 10}}, {Values: []float64{20}}}
}

func TestEachTargetHasItsSensorsCurrentValues(t *testing.T) {
	v, truth := twoMeters()
	for path, want := range map[string]string{"/1/2": `load{id="a",station="s",feeder="17"} 10`, "/2/2": `load{id="b",station="s"} 20`} {
		got := httptest.NewRecorder()
		exporter(v, truth, time.Now().Add(-time.Minute))(got, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if got.Body.String() != want+"\n" {
			t.Errorf("%s has %q, want %q", path, got.Body, want)
		}
	}
}

func TestANumberIsRightWithinHalfTheAccuracy(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, map[string]string{
			"sum(load)":        `{"data": {"result": [{"value": [1, "31"]}]}}`,
			"count(load > 50)": `{"data": {"result": []}}`,
			"min(load)":        `{"error": "query timed out"}`,
		}[r.FormValue("query")])
	}))
	defer server.Close()
	query := func(text string, accuracy float64) workload.Query {
		return workload.Query{Request: api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: 60_000}}
	}
	queries := []workload.Query{query("sum(load)", 2.1), query("sum(load)", 1.9), query("count(load > 50)", 0), query("min(load)", 1)}
	v, truth := twoMeters()
	records := send(t.Context(), server.Listener.Addr().String(), queries, time.Now().Add(-time.Minute))
	got := summary(check.Run{Inventory: v, Truth: truth, Records: records})
	for _, want := range []string{
		"all    4 asked, 3 in time; of those, 1 wrong", "count  1 asked, 1 in time; of those, 0 wrong", "min    1 asked, 0 in time\n",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("want %q in\n%s", want, got)
		}
	}
}
