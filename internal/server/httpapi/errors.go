package httpapi

import (
	"errors"
	"net/http"

	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/server/rpc"
)

var (
	errDraining    = rpc.Fail(http.StatusServiceUnavailable, "draining", "this server is shutting down")
	errNoInventory = rpc.Unavailable("this server has not received the inventory yet")
	// errGone is for the loser of a hedged pair, say. That is not a refusal.
	errGone        = rpc.Unavailable("the client closed the connection")
	errUnconfirmed = rpc.Unavailable("the query does not fit this server's inventory, which it cannot confirm to be the latest")
)

// reportPanic must be deferred directly. net/http ends the response, but would log the cause only among its failed handshakes.
func reportPanic() {
	if cause := recover(); cause != nil {
		if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
			_ = contain.Report("serving the request", cause)
		}
		panic(http.ErrAbortHandler)
	}
}
