package httpapi

import (
	"net/http"
	"strings"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// cutOffAfter outlasts an election or a new generation, so that neither costs a scrape its standing questions.
const cutOffAfter = admin.TokensLapse

var errCutOff = rpc.Unavailable("this server has no majority, so it cannot tell which tokens have been revoked, and gives only /v1/status and /metrics. " +
	"Ask another server, or run `bracket backup --allow-stale` with the first administrator's token")

// doubtsTokens reports whether any token may have been revoked, some seconds ago, without this server hearing of it.
func (h *Handler) doubtsTokens() bool { return h.IsSiteAdmin != nil && !h.trust.within(cutOffAfter) }

// hasMissedRevocations reports whether this server has yet to learn what was revoked while it was away.
func (h *Handler) hasMissedRevocations() bool {
	return h.IsSiteAdmin != nil && !h.trust.within(longestGap)
}

// confirmToken asks a majority what has been revoked. A request has no other way to tell that this server's clock has just stood still.
func (h *Handler) confirmToken(r *http.Request) error {
	if h.IsSiteAdmin == nil {
		return nil
	}
	if s := h.Engine.Status(); s.MajorityAt < min(s.At, clock.Now()).Add(-cutOffAfter) || !h.trust.renew(r.Context()) {
		return errCutOff
	}
	return h.tokenEnded(r)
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
