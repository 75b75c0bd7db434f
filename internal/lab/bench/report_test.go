package bench

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

const ms = time.Millisecond

func reading(atMs int, sensorCost float64) sim.Reading {
	return sim.Reading{At: time.Duration(atMs) * ms, Totals: &sim.Totals{SensorCost: sensorCost, ByQuantity: map[string]float64{"load": sensorCost}}}
}

func TestCostsSpreadReadingsOverSecondsAndSurviveARestart(t *testing.T) {
	m := Meter{Every: time.Second, Parts: [][]sim.Reading{
		{reading(0, 7), reading(1000, 17), reading(2000, 117), reading(3000, 5), reading(4000, 15)},
		{reading(0, 0), reading(4000, 4)},
	}}
	c := costs(m, 2*time.Second, 4*time.Second)
	if want := []float64{11, 101, 6, 11}; !slices.Equal(c.BySecond, want) {
		t.Errorf("costs by second are %v, want %v", c.BySecond, want)
	}
	if c.SensorCost != 8.5 || c.ByQuantity["load"] != 8.5 || c.WorstSecond != 11 || c.WarmUp != 136 {
		t.Errorf("got %+v", c)
	}
	if m.unread(4*time.Second) != 0 || m.unread(6*time.Second) != 2 {
		t.Error("only a part whose readings stop early is unread")
	}
}

func TestTotalsAreReadFromFilesUpToTheLastWholeLine(t *testing.T) {
	read := func(text string) (Meter, error) {
		path := filepath.Join(t.TempDir(), "totals")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return readMeter([]string{path, path})
	}
	m, err := read(`{"at_ns":0,"totals":{"sensor_cost":1}}` + "\n" + `{"at_ns":2000000000,"totals":{"sensor_cost":7}}` + "\n" + `{"at_ns":30`)
	if got := costs(m, 0, 2*time.Second).SensorCost; err != nil || got != 6 {
		t.Errorf("two parts that cost 3 a second gave %v, %v", got, err)
	}
	if m, _ := read(`{"at_ns":40000000000,"totals":{}}` + "\n"); m.unread(40*time.Second) != 2 {
		t.Error("parts whose readings begin after the warm-up passed as whole")
	}
	if _, err := read("{}\n"); err == nil {
		t.Error("another kind of file was accepted")
	}
}

func TestRefusalsAndCostAroundEachServerFault(t *testing.T) {
	var records []check.Record
	for _, sent := range []time.Duration{500 * ms, 990 * ms, 1050 * ms, 1140 * ms, 1400 * ms, 1410 * ms, 3100 * ms} {
		records = append(records, check.Record{Sent: sent, Received: sent + 20*ms, Reply: &api.Reply{Status: api.Refusal}})
	}
	// Away from the faults, one query in five is refused.
	for range 4 {
		records = append(records, check.Record{Sent: 600 * ms, Received: 620 * ms, Reply: &api.Reply{Status: api.Answer}})
	}
	for range 5 {
		records = append(records, check.Record{Sent: 21 * time.Second, Received: 21020 * ms, Reply: &api.Reply{Status: api.Refusal}})
	}
	got := faultEffects(records, []workload.Fault{
		{Kind: workload.Slow, At: 20 * time.Second, For: 2 * time.Second},
		{Kind: workload.Pause, Server: 2, At: 3 * time.Second, For: time.Second},
		{Kind: workload.Cut, At: 2 * time.Second},
		{Kind: workload.Kill, Server: 1, At: time.Second, For: time.Second},
	}, &Costs{FieldCost: 10, BySecond: []float64{90, 15, 30, 10}}, 0)
	want := []FaultEffect{
		{workload.Kill, 1, 1, 1, 5, 4, 150, 1.5, 3, time.Second, 3 * time.Second},
		{workload.Pause, 2, 3, 1, 1, 1, 0, 1, 1, 3 * time.Second, 14 * time.Second},
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestPercentilesAreNearestRanks(t *testing.T) {
	var times []time.Duration
	for n := range 1000 {
		times = append(times, time.Duration(1000-n)*ms)
	}
	if got, want := percentiles(times), (Percentiles{500, 990, 999, 1000}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSavedRecordingReadsBackUnlessCutShort(t *testing.T) {
	saved := Saved{Format: savedFormat, Queries: 10_000, Sender: 2, Senders: 3, Recording: Recording{Length: time.Second}}
	for n := range saved.Queries {
		saved.Lags = append(saved.Lags, ms)
		saved.Records = append(saved.Records, check.Record{
			Sent:    time.Duration(n),
			Request: api.Request{Query: "sum(load)", Accuracy: api.WithinPercent(2), DeadlineMs: 200},
			Reply:   &api.Reply{Status: api.Refusal, Reason: api.NoServer, Low: math.Inf(-1), High: math.Inf(1)},
		})
	}
	path := filepath.Join(t.TempDir(), "saved")
	if err := saved.Write(path); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadSaved(path); err != nil || !reflect.DeepEqual(*got, saved) {
		t.Fatalf("it did not read back: %v", err)
	}
	if err := os.Truncate(path, 5000); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadSaved(path); err == nil {
		t.Error("half a file was accepted")
	}
}
