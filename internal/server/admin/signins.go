package admin

import (
	"context"
	"encoding/json"
	"net/http"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/signin"
)

// SignIn is never a caller's own request: its body is a signin.Person, whom a server has verified.
const SignIn, SignOut = "POST /v1/sign-in", "DELETE /v1/sign-in"

// NoRole is the code for a person whom the provider knows, but the site does not let in.
const NoRole = "no_role"

// SignedIn is the result of SignIn.
type SignedIn struct {
	IssuedToken
	Holder registry.Token `json:"holder"`
}

func (a *Admin) signIn(ctx context.Context, call *rpc.Call) (any, error) {
	var person signin.Person
	if err := json.Unmarshal(call.Body, &person); err != nil {
		return nil, err
	}
	secret, hash := registry.NewSecret()
	now, reached := a.Peers.siteClocks(ctx)
	var step *registry.SignInChange
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if err := a.checkKeepsRoles(state); err != nil {
			return nil, err
		}
		change, err := state.SigningIn(person.Name, person.Subject, person.Groups, hash, now(), reached())
		if err != nil {
			return nil, rpc.Fail(http.StatusForbidden, NoRole, "%v", err)
		}
		step = change.SignIn
		return change, nil
	})
	if err == nil && step.End != nil {
		err = outlastTokens(ctx, changed)
	}
	if err != nil {
		return nil, err
	}
	return SignedIn{IssuedToken{changed, secret}, step.Add.Shown()}, nil
}

// signOut succeeds only once no server honours the token.
func (a *Admin) signOut(ctx context.Context, call *rpc.Call) (any, error) {
	_, reached := a.Peers.siteClocks(ctx)
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		token := state.Token(call.Token)
		if token == nil || token.Person == nil {
			return nil, rpc.Mistake("bad_token", "%s did not sign in, so only an administrator can end its token", call.Caller)
		}
		return registry.SigningOut(reached(), *token), nil
	})
	if err != nil {
		return nil, err
	}
	return changed, outlastTokens(ctx, changed)
}
