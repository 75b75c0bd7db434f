package admin

import (
	"context"
	"fmt"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// step is a change that has not been made yet, and the state that it would leave.
type step struct {
	call          *rpc.Call
	change        *registry.Change
	before, after *registry.State
	sensors       inventory.Changes
}

// rebuilds reports whether it gives an empty site its backup. That site ran so, and a refusal would leave it down.
func (s *step) rebuilds() bool { return isRebuild(s.call.Operation, s.before.Site) }

// checkStep refuses a change that would leave a flaw which the state lacks now, whichever operation asks for it.
// Every change and every dry run passes here, except a revocation, which nothing may hold off.
func (a *Admin) checkStep(ctx context.Context, call *rpc.Call, before *registry.State, change *registry.Change) error {
	s := &step{call: call, change: change, before: before}
	s.after, s.sensors = before.Foresee(change)
	for _, check := range []func(context.Context, *step) error{checkSeen, checkLevelKeeps, a.checkProved, a.checkMeaningsKept, a.checkTotals} {
		if err := check(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// checkLevelKeeps is for a site that was given roles or assignments before its level was chosen.
func checkLevelKeeps(_ context.Context, s *step) error {
	if s.before.LevelChosen() || !s.after.LevelChosen() || s.after.LevelInForce() >= wire.Level2 || len(s.after.Mappings) == 0 && s.after.Processes == nil {
		return nil
	}
	return rpc.Conflict("the site would start at level 1, which keeps neither groups' roles nor assigned stations; nothing was changed. "+
		"Remove those, or run `bracket level raise %d`, and try again", wire.Level2)
}

// refusesLacks is false for a trial and for a rebuild, which are only told of sources that prove too little.
func (a *Admin) refusesLacks(call *rpc.Call, state *registry.State) bool {
	return a.host.Secured() && !isRebuild(call.Operation, state.Site)
}

// checkProved refuses new and edited sources that prove too little.
func (a *Admin) checkProved(_ context.Context, s *step) error {
	if !a.refusesLacks(s.call, s.before) {
		return nil
	}
	lacks := lack.InChanges(s.before.Site, s.after.Site, s.sensors)
	if len(lacks) == 0 {
		return nil
	}
	advice := "Give each what it needs, and try again."
	if s.call.Operation == Restore {
		advice = "Take the backup's rows with `jq -r .inventory`, give each source what it needs, and apply those."
	}
	if s.before.Site.HasLabelAssume() {
		advice += fmt.Sprintf(" This site has a label named %s, so head the column of facts %s.", inventory.FieldAssume, inventory.WaitingFacts)
	}
	return rpc.Mistake("bad_inventory", "some sources prove too little, so replies could be wrong. Nothing was changed. %s\n%v", advice, lacks)
}

// checkMeaningsKept refuses a change that would silence a standing question, since one sensor with no rating or a misspelt label
// would do so for all the others. Nor may a change keep an alarm on for good, or give a question or a scope another meaning.
func (a *Admin) checkMeaningsKept(ctx context.Context, s *step) error {
	if mark := s.change.Mark; s.after.Site == s.before.Site || mark != nil && mark.Reason != "" { // A faulty sensor can always be taken out.
		return nil
	}
	proposal := query.Propose(s.before.Site, s.after.Site, a.host.Catalog())
	for _, q := range s.before.Questions {
		const advice = "Nothing was changed. Mend that in the same change, or first change or remove the question"
		if err := proposal.CheckQuestion(q.Query, q.SkipOutOfService, q.Show...); err != nil {
			return rpc.Conflict("the standing question %s could no longer be asked: %v. %s", q.Name, err, advice)
		}
		if err := checkMarginKept(proposal, &q); err != nil {
			return rpc.Conflict("the standing question %s could no longer clear: %v. %s", q.Name, err, advice)
		}
	}
	for _, m := range s.before.Mappings {
		scope, _ := query.ParseScope(m.Scope) // A mapping with no scope has no matchers.
		if err := proposal.CheckScope(scope); err != nil {
			return rpc.Conflict("in the scope of the group %s, %v. Nothing was changed. First change that with `bracket role map`", m.Group, err)
		}
	}
	expired := a.Peers.surelyExpired(ctx)
	for _, token := range s.before.AllTokens() {
		for _, text := range token.Scopes() {
			scope, _ := query.ParseScope(text) // It was checked when the token was made.
			if err := proposal.CheckScope(scope); err != nil && !expired(token) {
				return rpc.Conflict("in the scope of the token %s, %v. Nothing was changed. First replace that token", token.Name, err)
			}
		}
	}
	return nil
}
