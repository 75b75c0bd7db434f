package httpapi

import (
	"bufio"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyGroupsThatCannotBeToldHaveLabelsForTheirDesk(t *testing.T) {
	var page strings.Builder
	buffered := bufio.NewWriter(&page)
	writeUnknownLabels(buffered, []api.StandingStatus{{
		Standing: api.Standing{Name: "over", Labels: map[string]string{"desk": "south"}},
		Reply: &api.Reply{Status: api.Refusal, Groups: []api.Group{
			{Value: "17", Status: api.Answer, Verdict: api.Yes}, {Value: "18", Status: api.Refusal, Reachable: &api.Reachable{Verdict: api.Yes}},
		}},
		Parts: []api.Part{{Group: "17", State: api.StateHolds}, {Group: "18", State: api.StateUnknown}, {Group: "19", State: api.StateUnknown}},
	}})
	const want = `gauge
bracket_question_unknown_labels{group="18",desk="south",question="over"} 1
bracket_question_unknown_labels{group="19",desk="south",question="over"} 0
`
	if testtool.Must(t, buffered.Flush()); !strings.HasSuffix(page.String(), want) {
		t.Errorf("got %s", &page)
	}
}
