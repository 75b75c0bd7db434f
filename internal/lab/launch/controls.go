package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/transport/socket"
)

const longestSandboxFaultMs = 3_600_000

func (s *System) serveControls() error {
	listener, err := net.Listen("tcp", s.ports.controls())
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /field", s.serveTotals)
	routes.HandleFunc("POST /cut", s.serveCut)
	routes.HandleFunc("POST /kill", s.serveKill)
	s.controls = &http.Server{
		Handler:           localOnly(http.NewCrossOriginProtection().Handler(routes)),
		ReadHeaderTimeout: time.Second,
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
	}
	go func() { _ = s.controls.Serve(listener) }()
	return nil
}

// localOnly turns away a page whose own host name has been made to resolve to this machine.
func localOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := (&url.URL{Host: r.Host}).Hostname(); !socket.IsLoopback(host) {
			refuse(w, http.StatusForbidden, "bad_host", "use 127.0.0.1 or localhost, not %.60q", host)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *System) serveTotals(w http.ResponseWriter, r *http.Request) {
	if totals := s.totals(r.Context()); totals != nil {
		reply(w, http.StatusOK, totals)
	} else {
		refuse(w, http.StatusServiceUnavailable, "unavailable", "the field does not respond")
	}
}

// totals is nil unless the field responds.
func (s *System) totals(ctx context.Context) *sim.Totals {
	totals, err := ReadTotals(ctx, s.FieldAddress())
	if err != nil {
		return nil
	}
	return totals
}

func (s *System) serveCut(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Query().Get("station")
	_, known := s.config.Inventory.Station(name)
	if !known {
		refuse(w, http.StatusBadRequest, "unknown_station", "there is no station %.60q", name)
	} else if _, ok := parameter(w, r, "for_ms", longestSandboxFaultMs); ok {
		proxy := httputil.ReverseProxy{Rewrite: func(p *httputil.ProxyRequest) { p.SetURL(&url.URL{Scheme: "http", Host: s.FieldAddress()}) }}
		proxy.ServeHTTP(w, r)
	}
}

func (s *System) serveKill(w http.ResponseWriter, r *http.Request) {
	victim, ok := parameter(w, r, "server", len(s.servers))
	if !ok {
		return
	}
	forMs, ok := parameter(w, r, "for_ms", longestSandboxFaultMs)
	if !ok {
		return
	}
	// The victim may be the server that passes this request on, so it gets a moment to pass the reply back.
	at := time.Since(s.zero) + 50*time.Millisecond
	s.schedule(workload.Fault{Kind: workload.Kill, Server: victim, At: at, For: time.Duration(forMs) * time.Millisecond}, "")
	w.WriteHeader(http.StatusNoContent)
}

func parameter(w http.ResponseWriter, r *http.Request, name string, most int) (int, bool) {
	n, err := strconv.Atoi(r.URL.Query().Get(name))
	if err != nil || n < 1 || n > most {
		refuse(w, http.StatusBadRequest, "bad_request", "%s must be a whole number from 1 to %d", name, most)
		return 0, false
	}
	return n, true
}

func refuse(w http.ResponseWriter, status int, code, format string, args ...any) {
	reply(w, status, api.Error{Code: code, Message: fmt.Sprintf(format, args...)})
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}
