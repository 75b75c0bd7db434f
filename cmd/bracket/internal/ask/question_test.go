package ask

import (
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/api"
)

func TestListSaysWhenAReplyIsPartialOrOld(t *testing.T) {
	s := api.StandingStatus{Reply: &api.Reply{Status: api.Answer, Verdict: api.No}, AgeMs: 900}
	plain := latestText(&s)
	s.Reply.Skipped, s.AgeMs = []string{"a", "b"}, 50_000
	if got := latestText(&s); strings.Contains(plain, "(") || got != plain+" (leaves out 2 out of service) (asked 50s ago)" {
		t.Errorf("got %q and %q", plain, got)
	}
}

func TestShowPutsRaisedAlarmsFirstAndNamesWhatBlindsOthers(t *testing.T) {
	s := api.StandingStatus{Reply: &api.Reply{
		Reason: api.Unreachable, Unit: "kW", OutOfRange: []string{"m7"}, BlockedStations: []api.BlockedStation{{Station: "yard", Sensors: []string{"m7"}}},
	}, Parts: []api.Part{
		{Group: "10", State: api.StateNo, RaisedAtMs: 1e12, Cleared: true},
		{Group: "17", State: api.StateHolds, Hold: 1, Acknowledged: &api.Acknowledged{By: "ana"}},
		{Group: "18", State: api.StateUnknown},
		{Group: "19", State: api.StateHolds, Hold: 3, RaisedAtMs: 1e12},
		{Group: "9", State: api.StateNo},
	}}
	for i, part := range s.Parts {
		s.Reply.Groups = append(s.Reply.Groups, api.Group{Value: part.Group, Low: float64(i), High: float64(i)})
	}
	want := `(?s)\n19 +holds +3 kW +2001-.*\n17 +holds +1 kW .*by ana.*\n18 +cannot tell.*\n9 +no +4 kW *\n10 +no +0 kW *\n.*refused.*OUT OF RANGE \(1\): m7.*yard`
	if got := describeAlarms(&s); !regexp.MustCompile(want).MatchString(got) {
		t.Error(got)
	}
}

func TestShowSaysWhyANoInsideAMarginCannotBeTold(t *testing.T) {
	for state, explained := range map[api.State]bool{api.StateUnknown: true, api.StateNo: false} {
		s := api.StandingStatus{Standing: api.Standing{ClearMargin: 20}, Parts: []api.Part{{State: state}}, Reply: &api.Reply{Status: api.Answer, Verdict: api.No}}
		if text := describeAlarms(&s); strings.Contains(text, "have forgotten") != explained {
			t.Errorf("%s is shown as %s", state, text)
		}
	}
}
