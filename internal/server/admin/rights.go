package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// With these limits, 60 operators take an eighth of the questions and rounds that a site may have.
const (
	maxOwnQuestions = 20
	minOwnEveryMs   = 1000
)

// maxScopedLabels keeps the last of the columns, which all sensors share, for those who may change the whole site.
const maxScopedLabels = inventory.MaxLabels - 16

func forbid(format string, args ...any) error {
	return rpc.Fail(http.StatusForbidden, "forbidden", format+"; nothing was changed", args...)
}

// operatorOf returns the caller's token, or nil if the caller may change everything.
func operatorOf(c *rpc.Call, state *registry.State) *registry.Token {
	if token := state.Token(c.Token); token != nil && !token.Role.Covers(registry.Admin) {
		return token
	}
	return nil
}

// checkMayChange goes by what changes, so that an operator can send whole rows of an export.
func checkMayChange(c *rpc.Call, state *registry.State, next *inventory.Site, changes inventory.Changes) error {
	operator := operatorOf(c, state)
	if operator == nil {
		return nil
	}
	if edit, beyond := changes.BeyondLabels(); beyond {
		return forbid("%s may change only labels and marks of service, not %v", c.Caller, edit)
	}
	if labels := len(next.LabelNames()); operator.Scope != "" && labels > max(maxScopedLabels, len(state.Site.LabelNames())) {
		return forbid("%s has a scope, so it may not take the site past %d labels and numbers", c.Caller, maxScopedLabels)
	}
	if next.HasLabelAssume() && !state.Site.HasLabelAssume() { // An administrator's blank cell would then withdraw no fact.
		return forbid("%s may not add a label named %s, since that heading would no longer mean the facts about sources", c.Caller, inventory.FieldAssume)
	}
	var ids []string
	for _, cell := range changes.Cells() {
		ids = append(ids, cell.ID)
	}
	if err := checkInScope(operator, state.Site, "is not", ids...); err != nil {
		return err
	}
	// A sensor that left the scope would change the sums of someone else's.
	return checkInScope(operator, next, "would no longer be", ids...)
}

// checkInScope takes ids that the site has.
func checkInScope(operator *registry.Token, site *inventory.Site, outside string, ids ...string) error {
	if operator == nil || operator.Scope == "" {
		return nil
	}
	if err := findOutside(operator.Scopes(), site, outside, ids); err != nil {
		return forbid("%s may change only the sensors in %s, and %v", operator.Name, operator.Scope, err)
	}
	return nil
}

func findOutside(scopes []string, site *inventory.Site, outside string, ids []string) error {
	left := map[uint64][]int32{} // by partition
	for _, id := range ids {
		partition, sensor, _ := site.Find(id)
		left[partition] = append(left[partition], sensor)
	}
	var unfit error // One group's scope that no longer fits the inventory must not cost a person the others.
	for _, text := range scopes {
		scope, err := scopeIn(site, text)
		if err != nil {
			unfit = err
			continue
		}
		for partition, sensors := range left {
			inside, err := scope.Keep(partition, slices.Clone(sensors))
			if err != nil {
				return err
			}
			slices.Sort(inside)
			left[partition] = slices.DeleteFunc(sensors, func(sensor int32) bool {
				_, found := slices.BinarySearch(inside, sensor)
				return found
			})
		}
	}
	for partition, sensors := range left {
		if len(sensors) > 0 {
			return cmp.Or(unfit, fmt.Errorf("%q %s one of them", site.Slices()[partition].ID(sensors[0]), outside))
		}
	}
	return nil
}

func scopeIn(site *inventory.Site, text string) (query.SiteScope, error) {
	scope, err := query.ParseScope(text)
	if err != nil {
		return query.SiteScope{}, err
	}
	return scope.In(site)
}

// checkOwnsQuestion passes a name that no question has.
func checkOwnsQuestion(operator *registry.Token, state *registry.State, name string) error {
	if had, found := state.Question(name); operator != nil && found && had.Owner != operator.Name {
		return forbid("the question %q is not one of %s's own", name, operator.Name)
	}
	return nil
}

// withoutBudget keeps an operation from the tokens that have one, whatever their role.
func (a *Admin) withoutBudget(perform Operation) Operation {
	return func(ctx context.Context, call *rpc.Call) (any, error) {
		if token := a.Registry.State().Token(call.Token); token != nil && token.Budget > 0 {
			return nil, forbid("%s has a budget, which would not limit a standing question, so a token with none must add it", token.Name)
		}
		return perform(ctx, call)
	}
}

// claimQuestion makes an operator the owner of a question, if it is one that an operator may keep.
func claimQuestion(operator *registry.Token, state *registry.State, wanted *api.Standing) error {
	if operator == nil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(state.Questions), func(q api.Standing) bool { return q.Owner != operator.Name || q.Name == wanted.Name })
	switch {
	case wanted.Owner != "" && wanted.Owner != operator.Name:
		return forbid("only an administrator may give a question to %.70q", wanted.Owner)
	case wanted.EveryMs < minOwnEveryMs:
		return forbid("an operator's question needs an every_ms of at least %d", minOwnEveryMs)
	case len(others) >= maxOwnQuestions:
		return forbid("an operator may keep %d standing questions, so remove one first", maxOwnQuestions)
	}
	wanted.Owner = operator.Name
	return checkOwnsQuestion(operator, state, wanted.Name)
}
