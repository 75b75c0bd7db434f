package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/shortcut"
	"halden.example/bracket/internal/transport/socket"
)

// RelayVia marks the requests that a Relay has passed on.
const RelayVia = "1.1 bracket-proxy"

// Relay has other servers answer a query. The token is empty if the caller, who is at that address, gave none.
type Relay func(ctx context.Context, token, address string, request api.Request) (reply []byte, _ error)

// Server serves POST /v1/query as a Handler does, for a listener on loopback.
func (relay Relay) Server() *http.Server {
	return &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer reportPanic()
			if err := relay.serve(w, r); err != nil {
				writeError(w, err)
			}
		}),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          handshakeLog(slog.Default()),
	}
}

func (relay Relay) serve(w http.ResponseWriter, r *http.Request) error {
	switch {
	case r.Header.Get("Via") == RelayVia: // It could go round for ever.
		return rpc.Unavailable("this is another proxy, and not a server: give each proxy the servers' own addresses in --server")
	case r.URL.Path == "/healthz":
		fmt.Fprintln(w, "alive")
		return nil
	case r.URL.Path != queryPath:
		return rpc.Fail(http.StatusNotFound, "not_found", "this proxy serves only POST /v1/query; ask a server for %.100q", r.URL.Path)
	case r.Method != http.MethodPost:
		w.Header().Set("Allow", http.MethodPost)
		return rpc.Fail(http.StatusMethodNotAllowed, "bad_method", "this path takes POST, not %.20s", r.Method)
	// The servers see neither header, and may ask for no token.
	case fromAnotherOrigin(r):
		return errCrossOrigin
	case !socket.IsLoopback((&url.URL{Host: r.Host}).Hostname()):
		return rpc.Fail(http.StatusForbidden, "bad_host", "a proxy answers only as localhost or a loopback address, not as %.100q", r.Host)
	}
	body, err := readBody(w, r, maxBodyBytes)
	if err = cmp.Or(err, fieldInURL(r.URL)); err != nil {
		return err
	}
	request, err := decodeRequest(body)
	if err != nil {
		return err
	}
	ctx, done := shortcut.UntilGone(r)
	defer done()
	reply, err := relay(ctx, secretOf(r), r.RemoteAddr, request)
	if err == nil {
		writeBody(w, http.StatusOK, append(reply, '\n'))
	} else if ctx.Err() != nil {
		return errGone
	}
	return err
}
