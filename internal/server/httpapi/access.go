package httpapi

import (
	"crypto/sha256"
	"net/http"
	"net/url"
	"strings"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/socket"
)

// local is whoever calls a loopback server that asks for no token.
var local = &registry.Token{Name: "local", Role: registry.Admin, Priority: registry.Normal}

var errCrossOrigin = rpc.Fail(http.StatusForbidden, "cross_origin", "pages from other origins may not call this server")

var errTokenInDoubt = rpc.Unavailable("this server does not know the token, but it has not caught up with the others; the first administrator's works meanwhile")

// authorize returns who is calling, if they may, and otherwise logs the denial.
func (h *Handler) authorize(r *http.Request, need registry.Role) (*registry.Token, error) {
	who, err := h.checkAccess(r, need, h.authenticate)
	h.noteDenial(r, err)
	return who, err
}

// allowedAtOnce is authorize for a caller that cannot wait. It returns nil where that would fail, or would have to ask the other servers.
func (h *Handler) allowedAtOnce(r *http.Request, need registry.Role) *registry.Token {
	who, _ := h.checkAccess(r, need, func(r *http.Request) (*registry.Token, error) {
		if secret := secretOf(r); secret != "" {
			if who, _ := h.recognize(secret); who != nil {
				return who, nil
			}
		}
		return nil, errTokenInDoubt
	})
	return who
}

func (h *Handler) checkAccess(r *http.Request, need registry.Role, authenticate func(*http.Request) (*registry.Token, error)) (*registry.Token, error) {
	if fromAnotherOrigin(r) {
		return nil, errCrossOrigin
	}
	if h.IsSiteAdmin == nil {
		// This defeats DNS rebinding, in which a foreign page's own name comes to point at this machine.
		if !socket.IsLoopback((&url.URL{Host: r.Host}).Hostname()) {
			return nil, rpc.Fail(http.StatusForbidden, "bad_host",
				"a server without credentials answers only as localhost or a loopback address, not as %.100q", r.Host)
		}
		return connectionOf(r).local, nil
	}
	who, err := authenticate(r)
	if err == nil && !who.Role.Covers(need) {
		return nil, rpc.Fail(http.StatusForbidden, "forbidden", "this needs a token with the role %s, and %s has the role %s", need, who.Name, who.Role)
	}
	return who, err
}

// secretOf is empty if the request has no token.
func secretOf(r *http.Request) string {
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return secret
	}
	return ""
}

func (h *Handler) authenticate(r *http.Request) (*registry.Token, error) {
	secret := secretOf(r)
	if secret == "" {
		return nil, rpc.Fail(http.StatusUnauthorized, "unauthorized", `this server needs the header "Authorization: Bearer TOKEN"`)
	}
	if who, err := h.recognize(secret); who != nil || err != nil {
		return who, err
	}
	if !h.Cluster.Ready() || !h.ready() {
		return nil, errTokenInDoubt
	}
	// It may have been added while this server's clock stood still. Only a revocation needs no second look.
	if !h.Registry.State().RevokesToken(registry.Token{Hash: sha256.Sum256([]byte(secret))}) {
		behind := h.Admin.Peers.CatchUp(r.Context())
		if who, err := h.recognize(secret); who != nil || err != nil {
			return who, err
		} else if behind != nil {
			return nil, errTokenInDoubt
		}
	}
	if state := h.Registry.State(); state.InventoryVersion == 0 && len(state.Tokens) == 0 && state.NoneRevoked {
		return nil, rpc.Unavailable("this server does not know the token, but its cluster is empty and may be waiting for a restore; the first administrator's works meanwhile")
	}
	return nil, admin.ErrBadToken
}

// recognize returns neither a token nor an error for a secret that this server does not know.
func (h *Handler) recognize(secret string) (*registry.Token, error) {
	if who, ok := h.Registry.State().Authenticate(secret); ok {
		if h.IsRevoked != nil && who.IsAmong(h.IsRevoked) {
			return nil, admin.ErrBadToken
		}
		if who.Expired(time.Now()) {
			return nil, rpc.Fail(http.StatusUnauthorized, "unauthorized", "the token %s expired at %s", who.Name, time.UnixMilli(who.ExpiresAtMs).UTC().Format(time.RFC3339))
		}
		if h.withdrawn() {
			return nil, admin.ErrWithdrawn // It would never hear that the token was revoked.
		}
		return who, nil
	}
	if h.IsSiteAdmin(secret) {
		return &registry.Token{Name: registry.SiteAdmin, Role: registry.Admin, Priority: registry.Normal, Hash: sha256.Sum256([]byte(secret))}, nil
	}
	return nil, nil
}

// fromAnotherOrigin covers GET too, unlike http.CrossOriginProtection, because a watch spends field cost.
func fromAnotherOrigin(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := r.Header.Get("Origin")
	if origin == "" {
		return false
	}
	page, err := url.Parse(origin)
	return err != nil || page.Host != r.Host
}
