package admin

import (
	"context"
	"net/http"
	"slices"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// The name in these paths is a group's.
const MapRole, UnmapRole = "PUT /v1/roles/{name}", "DELETE /v1/roles/{name}"

// NewMapping is the body of MapRole.
type NewMapping struct {
	Role registry.Role `json:"role"`
	// Scope is nil for the whole site, as in NewToken.
	Scope *string `json:"scope,omitempty"`
}

// Remapped is the result of MapRole and UnmapRole.
type Remapped struct {
	Changed
	// SignedOut names those who had more rights than their groups now give.
	SignedOut []string `json:"signed_out,omitempty"`
}

func (a *Admin) checkKeepsRoles(state *registry.State) error {
	if level := a.levelAfter(state); level < wire.Level2 {
		return rpc.Fail(http.StatusConflict, "old_level", "the site is at level %d, which has no single sign-on. "+
			"Upgrade every program, and run `bracket level raise %d`", level, wire.Level2)
	}
	return nil
}

func (a *Admin) mapRole(ctx context.Context, call *rpc.Call) (any, error) {
	var wanted NewMapping
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	return a.remap(ctx, call, func(state *registry.State) (registry.Mappings, error) {
		scope, err := checkedScope(state, wanted.Scope)
		next := state.Mappings.With(registry.Mapping{Group: call.Name, Role: wanted.Role, Scope: scope})
		if err == nil {
			err = next.Check()
		}
		if err != nil {
			return nil, rpc.Mistake("bad_role", "%v", err)
		}
		return next, nil
	})
}

func (a *Admin) unmapRole(ctx context.Context, call *rpc.Call) (any, error) {
	var found bool
	done, err := a.remap(ctx, call, func(state *registry.State) (registry.Mappings, error) {
		_, found = state.Mappings.Find(call.Name)
		return state.Mappings.Without(call.Name), nil
	})
	if err == nil && !found {
		err = done.nothingToRemove(rpc.Fail(http.StatusNotFound, "not_found", "the group %.70q has no role", call.Name))
	}
	return done, err
}

// remap succeeds only once no server honours the sign-ins that it ends.
func (a *Admin) remap(ctx context.Context, call *rpc.Call, edit func(*registry.State) (registry.Mappings, error)) (done Remapped, err error) {
	done.Changed, err = a.committer.change(ctx, call, func(state *registry.State) (change *registry.Change, _ error) {
		if err := a.checkKeepsRoles(state); err != nil {
			return nil, err
		}
		next, err := edit(state)
		if err == nil && !slices.Equal(next, state.Mappings) {
			change, done.SignedOut = state.Remapping(next)
		}
		return change, err
	})
	if err == nil && done.SignedOut != nil {
		err = outlastTokens(ctx, done.Changed)
	}
	return done, err
}
