package admin

import (
	"fmt"
	"net/http"
	"testing"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOperatorWithAScopeLeavesColumnsForTheSite(t *testing.T) {
	a, _ := newAdmin(t)
	_, hash := registry.NewSecret()
	operator := registry.Token{Name: "desk", Role: registry.Operator, Priority: "normal", Scope: `{id="a"}`, Hash: hash}
	testtool.MustGet(a.committer.change(t.Context(), new(rpc.Call), func(*registry.State) (*registry.Change, error) {
		return &registry.Change{SetTokens: true, Tokens: []registry.Token{operator}}, nil
	}))
	set := func(by registry.Token, column int, value string) int {
		return a.Peers.Perform(t.Context(), &rpc.Call{Operation: SetCells, Parameters: "new_value=true", Caller: by.Name, Token: by.Hash, Body: fmt.Appendf(nil, `{"where": "{id=\"a\"}", "set": {"label:remark_%d": %q}}`, column, value)}).Status
	}
	added := 0
	for set(operator, added, "x") == http.StatusOK {
		added++
	}
	if status := set(registry.Token{}, added, "x"); status != http.StatusOK || added < 32 {
		t.Fatalf("after the operator's %d columns, an administrator's got %d", added, status)
	}
	if status := set(operator, added, "y"); status != http.StatusOK {
		t.Errorf("the operator's edit of that column got %d", status)
	}
}
