package admin

import (
	"testing"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/rpc"
)

func TestQuestionThatSkipsAllItsSensorsCanBeEdited(t *testing.T) {
	a, host := newAdmin(t)
	put := func(name, text string) error {
		a.host = checkingHost{host, query.NewSiteCatalog(a.Registry.State().Site, 1, nil)}
		body := `{"query": "` + text + `", "skip_out_of_service": true}`
		return a.Peers.Perform(t.Context(), &rpc.Call{Operation: PutQuestion, Name: name, Body: []byte(body)}).Into(new(Changed))
	}
	added := put("q", `max(load{id=\"a\"}) > 5`)
	expect(t, a, TakeOut, "a", "", `{"reason": "repair"}`, "")
	if err := put("q", `max(load{id=\"a\"}) > 6`); added != nil || err != nil || !a.Registry.State().Questions[0].SkipOutOfService {
		t.Errorf("adding gave %v, and the edit %v", added, err)
	}
	if put("q", `max(load{id=\"c\"}) > 6`) == nil || put("new", `max(load{id=\"a\"}) > 6`) == nil {
		t.Error("a question with no sensors was taken")
	}
}
