package httpapi

import (
	"fmt"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// witnessWait outlasts a round trip between any two servers.
const witnessWait = time.Second

// showClock waits for a witness, since the caller may have stood still with this server.
// A lone server asks none, which would cost the field a message. It gives what it has been told, as it does for its standing questions.
func (h *Handler) showClock(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	received, checked := clock.Now(), false
	var watch clock.Watch
	h.Queries.awaitGrounds(received, r.Context().Done(), func(desk.Grounds) clock.Time {
		status := h.Engine.Status()
		if watch, checked = status.Watch, status.Alone || status.Watch.Until.At > received; checked {
			return received
		}
		return received.Add(witnessWait)
	})
	if !checked {
		return rpc.Unavailable("no other machine has checked this server's clock")
	}
	writeJSON(w, api.Clock{Name: fmt.Sprint(h.start, ".", int64(watch.Since)), Micros: clock.Now().Add(watch.Lost).Sub(0).Microseconds()})
	return nil
}
