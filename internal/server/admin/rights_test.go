package admin

import (
	"testing"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

func TestOperatorCannotTakeTheHeadingOfFacts(t *testing.T) {
	for level := uint32(1); level <= 2; level++ {
		s, operator := newRolesSite(t, level), registry.Token{Name: "op", Role: registry.Operator, Priority: registry.Low, Hash: registry.Hash{1}}
		setTokens(s.Admin, operator)
		patch := func(by registry.Hash, file string) rpc.Call {
			return rpc.Call{Operation: PatchInventory, Token: by, Body: []byte(file)}
		}
		var administrator registry.Hash
		s.want(made, patch(administrator, "id,source,assume\na,modbus://gw/holding/1?type=int16,sole_master\n"))
		refused := s.Peers.Perform(t.Context(), new(patch(operator.Hash, "id,label:assume\nb,Smith\n")))
		s.want(made, patch(administrator, "id,assume\na,\n"))
		if stated := s.Registry.State().Site.Row("a").Stated(); stated != "" {
			t.Fatalf("at level %d, the withdrawal of %s did nothing", level, stated)
		}
		wantText(t, string(refused.Body), "may not add a label named assume")
		s.want(made, patch(administrator, "id,label:assume\na,Jones\n"))
		s.want(made, patch(operator.Hash, "id,label:assume\nb,Smith\n"))
	}
}
