package httpapi

import (
	"net/http"
	"strings"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	// tokensLast is how long after its last majority a server takes its tokens on trust.
	// The engine takes 0.4 s more to miss that majority, and a revocation must work within a second.
	tokensLast = 300 * time.Millisecond
	// cutOffAfter outlasts an election or a new generation, so that neither costs a scrape its standing questions.
	cutOffAfter = admin.TokensLapse
)

var errCutOff = rpc.Unavailable("this server has no majority, so it cannot tell which tokens have been revoked, and gives only /v1/status and /metrics. " +
	"Ask another server, or run `bracket backup --allow-stale` with the first administrator's token")

// doubtsTokens reports whether any token may have been revoked, some seconds ago, without this server hearing of it.
func (h *Handler) doubtsTokens() bool { return h.tokensAreOlderThan(cutOffAfter) }

func (h *Handler) tokensAreOlderThan(age time.Duration) bool {
	return h.IsSiteAdmin != nil && h.Engine.Status().MajorityAt < clock.Now().Add(-age)
}

// confirmToken asks a majority if the engine has not lately heard one, since that may only be busy.
func (h *Handler) confirmToken(r *http.Request) error {
	if !h.tokensAreOlderThan(tokensLast) {
		return nil
	}
	if h.doubtsTokens() || h.Admin.Peers.KeepUp(r.Context()) != nil {
		return errCutOff
	}
	_, err := h.authorize(r, registry.Reader)
	return err
}

// servedInDoubt lists what such a server still does. So a path that is added later is withheld.
func (h *Handler) servedInDoubt(r *http.Request, who *registry.Token) bool {
	switch route := r.Pattern; {
	case route == queryRoute, route == watchRoute: // They get refusals with no bounds.
		return true
	case route == statusRoute, route == metricsRoute, strings.HasPrefix(route, "POST /sandbox/"):
		return true
	case route == backupRoute, strings.HasPrefix(route, profilesRoute):
		return who.Name == registry.SiteAdmin
	default:
		return h.Admin.Peers.Handles(route) // A change needs a majority, and its token is checked again then.
	}
}
