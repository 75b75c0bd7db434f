package httpapi

import (
	"net/http"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// routeToLeader adds a route that any server accepts and the leader carries out.
func (h *Handler) routeToLeader(pattern string, role registry.Role, bodyLimit int64) {
	h.route(pattern, role, func(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
		limit := min(bodyLimit, maxBodyBytes)
		if bodyLimit > maxBodyBytes && (r.ContentLength < 0 || r.ContentLength > maxBodyBytes) {
			release, err := h.bulk.holdRoom(r, who, vast)
			if err != nil {
				return err
			}
			defer release()
			if limit = patchLimit(h.Registry.State().Site); bodyLimit == byMemory {
				limit = h.fileLimit(r.Context(), pattern)
				size := expectedBytes(r, limit)
				defer h.fileBytes.Add(-size)
				if h.fileBytes.Add(size) > limit {
					return refuseUnread(w, r, rpc.Conflict("another inventory is being applied; nothing was changed, so look at the result and try again"))
				}
			}
		}
		body, err := readBody(w, r, limit)
		if err != nil {
			return err
		}
		// A body may take minutes, and the leader may not yet know that the first administrator's token is revoked.
		if _, err := h.authorize(r, role); err != nil {
			return err
		}
		call := &rpc.Call{Operation: pattern, Name: r.PathValue("name"), Parameters: r.URL.RawQuery, Caller: who.Name, Body: body, Token: who.Hash, Address: addressOf(r)}
		outcome := h.Admin.Peers.AtLeader(r.Context(), call)
		if isDenial(outcome.Status) {
			h.noteDenial(r, outcome.Into(nil))
		}
		writeOutcome(w, outcome)
		return nil
	})
}

// adminHost implements admin.Host.
type adminHost struct{ h *Handler }

func (a adminHost) Leader() int             { return a.h.Engine.Leader() }
func (a adminHost) Ready() bool             { return a.h.ready() }
func (a adminHost) Secured() bool           { return a.h.IsSiteAdmin != nil }
func (a adminHost) Catalog() *query.Catalog { return a.h.Engine.Status().Catalog }

func (a adminHost) Check(request api.Request) (*query.Question, error) {
	now := clock.Now()
	q := newQuery(standingCaller, new(connection), request, now, now)
	return a.h.Queries.check(&q, q.ResolveBy(), now.Add(admin.ReadTimeout))
}
