package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

var (
	errClockUnchecked = rpc.Unavailable("no field process has checked this server's clock")
	thisMachine       = sync.OnceValue(clock.MachineName)
)

func (h *Handler) checkClock(ctx context.Context) error {
	if h.CheckClock != nil && !h.CheckClock(ctx) {
		return errClockUnchecked
	}
	return nil
}

// showClocks gives two machines' clocks, since the caller may have stood still with either.
// A lone server has only its own, so that counts the pauses which the field tells of. A caller on another machine need not wait for that.
func (h *Handler) showClocks(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	var machine string
	if err := (rpc.Parameters{"machine": &machine}).Read(r.URL.RawQuery); err != nil {
		return err
	}
	others, err := h.Admin.Peers.OtherClocks(r.Context())
	if apart := machine != "" && thisMachine() != "" && machine != thisMachine(); err == nil && len(others) == 0 && !apart {
		err = h.checkClock(r.Context())
	}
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
