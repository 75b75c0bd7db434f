package admin

import (
	"context"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// checkNumbersKept refuses a change that would silence a standing question, since one sensor with no rating or a misspelt label
// would do so for all the others. Nor may a change give a question or a token's scope another meaning.
func (a *Admin) checkNumbersKept(ctx context.Context, state *registry.State, next *inventory.Site) error {
	proposal := query.Propose(state.Site, next, a.host.Catalog())
	for _, q := range state.Questions {
		if err := proposal.CheckQuestion(q.Query, q.SkipOutOfService); err != nil {
			return rpc.Conflict("the standing question %s could no longer be asked: %v. Nothing was changed. Mend that in the same change, or first change or remove the question", q.Name, err)
		}
	}
	for _, m := range state.Mappings {
		scope, _ := query.ParseScope(m.Scope) // A mapping with no scope has no matchers.
		if err := proposal.CheckScope(scope); err != nil {
			return rpc.Conflict("in the scope of the group %s, %v. Nothing was changed. First change that with `bracket role map`", m.Group, err)
		}
	}
	expired := a.Peers.surelyExpired(ctx)
	for _, token := range state.AllTokens() {
		for _, text := range token.Scopes() {
			scope, _ := query.ParseScope(text) // It was checked when the token was made.
			if err := proposal.CheckScope(scope); err != nil && !expired(token) {
				return rpc.Conflict("in the scope of the token %s, %v. Nothing was changed. First replace that token", token.Name, err)
			}
		}
	}
	return nil
}
