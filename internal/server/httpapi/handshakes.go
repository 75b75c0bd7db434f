package httpapi

import (
	"fmt"
	"log"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// Each kind of failed handshake is logged at most this often, since anyone can cause one.
const handshakeLogEvery = 10 * time.Minute

// handshakeFailure is one kind, known by any of its signs in net/http's message. One with no advice is not worth a line.
type handshakeFailure struct {
	signs  []string
	advice string
	logged rate.Sometimes
}

type handshakeWriter struct {
	to    *slog.Logger
	kinds []*handshakeFailure
}

// handshakeLog is an http.Server's ErrorLog. Behind a proxy, a caller sees only status 502, so the cause must be told here.
func handshakeLog(to *slog.Logger) *log.Logger {
	kinds := []*handshakeFailure{
		{signs: []string{"unsupported versions"}, advice: "the caller must offer TLS 1.3; in nginx, set proxy_ssl_protocols TLSv1.3"},
		{signs: []string{"HTTP request to an HTTPS server"}, advice: "the caller sent plain HTTP, and must use https://"},
		{signs: []string{"certificate"}, advice: "the caller does not trust this server's certificate: check its ca.pem, and the name by which it calls"},
		{signs: []string{"EOF", "reset by peer", "broken pipe", "timeout", "closed network"}}, // as a balancer's check of the port ends
		{signs: []string{""}, advice: "check the caller's settings for TLS"},
	}
	for _, kind := range kinds {
		kind.logged.Interval = handshakeLogEvery
	}
	return log.New(handshakeWriter{to, kinds}, "", 0)
}

func (w handshakeWriter) Write(line []byte) (int, error) {
	message, isHandshake := strings.CutPrefix(strings.TrimSpace(string(line)), "http: TLS handshake error from ")
	address, cause, _ := strings.Cut(message, ": ")
	kind := w.kinds[slices.IndexFunc(w.kinds, func(kind *handshakeFailure) bool {
		return slices.ContainsFunc(kind.signs, func(sign string) bool { return strings.Contains(cause, sign) })
	})]
	if !isHandshake || kind.advice == "" {
		w.to.Debug(message)
	} else {
		kind.logged.Do(func() {
			w.to.Warn("a TLS handshake failed", "address", address, "cause", fmt.Sprintf("%.200s", cause), "advice", kind.advice)
		})
	}
	return len(line), nil
}
