package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"halden.example/bracket/api"
)

func TestBriefListKeepsAllThatNeedsAttention(t *testing.T) {
	whole := api.StandingStatus{Reply: new(api.Reply), Parts: []api.Part{
		{Group: "first", State: api.StateNo},
		{Group: "quiet", State: api.StateNo},
		{Group: "over", State: api.StateNo, RaisedAtMs: 1, Cleared: true},
		{Group: "raised", State: api.StateNo, RaisedAtMs: 1},
		{Group: "holds", State: api.StateHolds},
		{Group: "pending", State: api.StatePending},
		{Group: "unknown", State: api.StateUnknown},
	}}
	for _, p := range whole.Parts {
		whole.Reply.Groups = append(whole.Reply.Groups, api.Group{Value: p.Group})
	}
	brief := briefly(whole)
	var kept []string
	for i, p := range brief.Parts {
		if kept = append(kept, p.Group); brief.Reply.Groups[i].Value != p.Group {
			t.Errorf("%s has the group %s", p.Group, brief.Reply.Groups[i].Value)
		}
	}
	if fmt.Sprint(kept) != "[first raised holds pending unknown]" || len(brief.Reply.Groups) != len(kept) || whole.Reply.Groups[1].Value != "quiet" {
		t.Errorf("it kept %v, with %d groups", kept, len(brief.Reply.Groups))
	}
	h, _ := newHandler(t, nil)
	if status := exchange(t, h, "GET /v1/questions?brief=true", "", nil); status != http.StatusOK {
		t.Errorf("the list has the status %d", status)
	}
}
