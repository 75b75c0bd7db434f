package httpapi

import (
	"context"
	"net/http"
	"slices"

	"halden.example/bracket/internal/server/registry"
)

// NewToken is the body of POST /v1/tokens.
type NewToken struct {
	Name     string            `json:"name"`
	Role     registry.Role     `json:"role"`
	Priority registry.Priority `json:"priority"`
	Budget   float64           `json:"budget"`
}

// IssuedToken holds the only copy of a token's secret.
type IssuedToken struct {
	Changed
	Secret string `json:"token"`
}

// TokenList is the result of GET /v1/tokens. It has no hashes.
type TokenList struct {
	Tokens []registry.Token `json:"tokens"`
}

func (h *Handler) listTokens(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	list := TokenList{append([]registry.Token{}, state.Tokens...)}
	for i := range list.Tokens {
		list.Tokens[i].Hash = registry.Hash{}
	}
	writeJSON(w, list)
	return nil
}

func (h *Handler) addToken(ctx context.Context, call *Call) (any, error) {
	wanted := NewToken{Role: registry.Reader, Priority: registry.Normal}
	if err := decodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	call.Name = wanted.Name
	secret, hash := registry.NewSecret()
	changed, err := h.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		tokens := append(slices.Clone(state.Tokens),
			registry.Token{Name: wanted.Name, Role: wanted.Role, Priority: wanted.Priority, Budget: wanted.Budget, Hash: hash})
		if err := registry.CheckTokens(tokens); err != nil {
			return nil, mistake("bad_token", "%v", err)
		}
		return &registry.Change{SetTokens: true, Tokens: tokens}, nil
	})
	return IssuedToken{changed, secret}, err
}

func (h *Handler) revokeToken(ctx context.Context, call *Call) (any, error) {
	if call.Name == registry.SiteAdmin {
		return nil, mistake("bad_token", "the token %q belongs to the site's credentials: use `bracket credentials revoke`", call.Name)
	}
	var found bool
	changed, err := h.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		i := slices.IndexFunc(state.Tokens, func(t registry.Token) bool { return t.Name == call.Name })
		if found = i >= 0; !found {
			return nil, nil
		}
		// A fingerprint, unlike a shorter list, can be merged from a log that has diverged.
		return &registry.Change{Revoked: []string{state.Tokens[i].Fingerprint()}}, nil
	})
	if err != nil || found {
		return changed, err
	}
	return nil, changed.nothingToRemove(fail(http.StatusNotFound, "not_found", "there is no token named %.70q", call.Name))
}
