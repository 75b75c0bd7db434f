package standing

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestAnUpdateArrivesAsItWasSent(t *testing.T) {
	sent := Update{Start: 3, Edition: 7, Sent: 9, YourClock: -4, YourStart: 5, Hears: []int{2}, Asking: true, Results: []Result{
		{11, Outcome{Server: 2, Start: 3, Asked: 8, Reply: &api.Reply{Status: api.Answer, Low: 0.1, High: 0.3}, Runs: map[string]time.Duration{"": 5}, Holders: []int{1, 2}}, 1, time.Second, true, false, []int64{6}},
		{12, Outcome{Server: 3, Problem: "retired", Runs: map[string]time.Duration{"a": 0}, Uncleared: []string{"b"}}, 0, 0, false, true, nil},
	}}
	var got Update
	testtool.MustGet(got.UnmarshalMsg(testtool.MustGet(sent.MarshalMsg(nil))))
	if !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, want %+v", got, sent)
	}
}
