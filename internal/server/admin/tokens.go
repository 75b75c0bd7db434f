package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// NewToken is the body of POST /v1/tokens.
type NewToken struct {
	Name     string            `json:"name"`
	Role     registry.Role     `json:"role"`
	Priority registry.Priority `json:"priority"`
	Budget   float64           `json:"budget"`
	// ExpiresInMs is nil for a token that lasts until it is revoked.
	ExpiresInMs *int64 `json:"expires_in_ms,omitempty"`
	// Scope is nil for the whole site. An empty one, as from a script's unset variable, is a mistake.
	Scope *string `json:"scope,omitempty"`
}

const maxExpiresInMs = 10 * 365 * 24 * 60 * 60 * 1000

func (n *NewToken) token(state *registry.State, hash registry.Hash, now time.Time) (token registry.Token, err error) {
	token = registry.Token{Name: n.Name, Role: n.Role, Priority: n.Priority, Budget: n.Budget, Hash: hash}
	if lasts := n.ExpiresInMs; lasts != nil {
		if *lasts < 1 || *lasts > maxExpiresInMs {
			return token, fmt.Errorf("a token must expire in 1 ms to ten years, not in %d ms", *lasts)
		}
		token.ExpiresAtMs = now.UnixMilli() + *lasts
	}
	if state.IsSignedIn(n.Name, now) {
		return token, fmt.Errorf("a person named %q is signed in", n.Name)
	}
	token.Scope, err = checkedScope(state, n.Scope)
	return token, err
}

func checkedScope(state *registry.State, scope *string) (string, error) {
	if scope == nil {
		return "", nil
	}
	if _, err := scopeIn(state.Site, *scope); err != nil {
		return "", fmt.Errorf("the scope: %w", err)
	}
	return *scope, nil
}

// IssuedToken holds the only copy of a token's secret.
type IssuedToken struct {
	Changed
	Secret string `json:"token"`
}

func (a *Admin) addToken(ctx context.Context, call *rpc.Call) (any, error) {
	wanted := NewToken{Role: registry.Reader, Priority: registry.Normal}
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	call.Name = wanted.Name
	secret, hash := registry.NewSecret()
	now, reached := a.Peers.siteClocks(ctx)
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		token, mistake := wanted.token(state, hash, now())
		tokens := state.TokensWith(token, reached())
		if err := cmp.Or(mistake, registry.CheckTokens(tokens)); err != nil {
			return nil, rpc.Mistake("bad_token", "%v", err)
		}
		return &registry.Change{SetTokens: true, Tokens: tokens}, nil
	})
	return IssuedToken{changed, secret}, err
}

// TokensLapse is how long a server that is cut off goes on showing its metrics to the tokens that it knows.
const TokensLapse = 5 * time.Second

// outlastTokens waits until the servers that lack a revocation honour no token.
func outlastTokens(ctx context.Context, revoked Changed) error {
	const toMissAMajority = time.Second
	if revoked.Unconfirmed != nil && !clock.Sleep(ctx, TokensLapse+toMissAMajority) {
		return errUnknownOutcome
	}
	return nil
}

// revokeToken succeeds only once no server honours the token.
func (a *Admin) revokeToken(ctx context.Context, call *rpc.Call) (any, error) {
	if call.Name == registry.SiteAdmin {
		return nil, rpc.Mistake("bad_token", "the token %q belongs to the site's credentials: use `bracket credentials revoke`", call.Name)
	}
	var found bool
	changed, err := a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		// A fingerprint, unlike a shorter list, can be merged from a log that has diverged.
		var fingerprints []string
		if i := slices.IndexFunc(state.Tokens, func(t registry.Token) bool { return t.Name == call.Name }); i >= 0 {
			fingerprints = state.Revoking(state.Tokens[i])
		}
		for _, t := range state.SignInsOf(call.Name) {
			fingerprints = append(fingerprints, t.Fingerprint())
		}
		if found = fingerprints != nil; !found {
			return nil, nil
		}
		return &registry.Change{Revoked: fingerprints}, nil
	})
	if err != nil {
		return nil, err
	}
	if found {
		return changed, outlastTokens(ctx, changed)
	}
	return nil, changed.nothingToRemove(rpc.Fail(http.StatusNotFound, "not_found", "there is no token named %.70q", call.Name))
}
