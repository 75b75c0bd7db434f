package standing

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
)

func TestAnUpdateArrivesAsItWasSent(t *testing.T) {
	question := api.Standing{Name: "q", Request: api.Request{Query: "sum(load)", Accuracy: api.WithinPercent(0.07), DeadlineMs: 200}, EveryMs: 1000}
	sent := Update{Start: 3, Edition: 7, Sent: 9, YourClock: -4, YourStart: 5, Hears: []int{2}, Asking: true, Results: []Result{
		{question, Outcome{Server: 2, Start: 3, Asked: 8, Reply: &api.Reply{Status: api.Answer, Low: 0.1, High: 0.3}, Runs: map[string]time.Duration{"": 5}}, time.Second},
		{question, Outcome{Server: 3, Problem: "retired", Runs: map[string]time.Duration{"a": 0}, Uncleared: []string{"b"}}, 0},
	}}
	var got Update
	testtool.MustGet(got.UnmarshalMsg(testtool.MustGet(sent.MarshalMsg(nil))))
	if !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, want %+v", got, sent)
	}
}
