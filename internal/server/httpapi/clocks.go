package httpapi

import (
	"fmt"
	"net/http"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/registry"
)

// showClocks gives two machines' clocks, since the caller may have stood still with either.
// A lone server has only its own, so that counts the pauses which the field has told of.
func (h *Handler) showClocks(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	others, err := h.Admin.Peers.OtherClocks(r.Context())
	if err != nil {
		return err
	}
	own := h.Admin.Peers.OwnClock()
	if watch := h.Engine.Status().Watch; len(others) == 0 {
		own.Name, own.Micros = fmt.Sprint(own.Name, "/", int64(watch.Since)), own.Micros+watch.Lost.Microseconds()
	}
	writeJSON(w, api.Clocks{Clocks: append(others, own)})
	return nil
}
