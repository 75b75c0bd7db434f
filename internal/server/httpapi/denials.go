package httpapi

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/signin"
	"halden.example/bracket/internal/server/trail"
)

// In each denialPeriod the log tells of so many different denials, and of so many of one caller. It only counts the rest.
// Tokens that the site knows have as many again, so that strangers cannot crowd them out.
const denialPeriod, loggedDenials, loggedDenialsEach = time.Minute, 30, 15

// denialReasons are the values of bracket_denied_total's label. From forbidden on, they are also codes of errors.
var denialReasons = []string{"no_token", "unknown_token", "revoked_token", "expired_token", "forbidden", "cross_origin", "bad_host", signin.Failed, signin.ProviderFailed, admin.NoRole}

// denial has the route and not the path, since a caller may put anything there.
type denial struct{ reason, by, address, route string }

func isDenial(status int) bool {
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// addressOf believes no header, so behind a proxy it is the proxy's.
func addressOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // net/http gives every TCP connection a host and a port.
	return host
}

// noteDenial counts and logs a request's error, if that denies it access.
func (h *Handler) noteDenial(r *http.Request, err error) {
	if err == nil {
		return
	}
	failure := rpc.Describe(err)
	if !isDenial(failure.Status) {
		return
	}
	d, secret, state := denial{reason: failure.Body.Code, address: addressOf(r), route: r.Pattern}, secretOf(r), h.Registry.State()
	token, known := state.Authenticate(secret)
	if known {
		d.by = token.Name
	}
	switch offered := (registry.Token{Hash: sha256.Sum256([]byte(secret))}); {
	case failure.Status == http.StatusForbidden:
	case secret == "":
		d.reason = "no_token"
	case known && token.Expired(time.Now()):
		d.reason = "expired_token"
	case known || state.RevokesToken(offered) || h.IsRevoked != nil && h.IsRevoked(offered.Fingerprint()):
		d.reason = "revoked_token"
	default:
		d.reason = "unknown_token"
	}
	h.deny(d, failure)
}

func (h *Handler) deny(d denial, failure *rpc.Error) {
	h.metrics.denied.WithLabelValues(d.reason).Inc()
	h.denials.add(d, failure.Body.Message)
}

// denialLog writes the first of each denial at once, and how often it was repeated when its period ends. So no flood can fill a disk.
type denialLog struct {
	to      *slog.Logger
	mutex   sync.Mutex
	repeats map[denial]int
	from    map[[2]string]int
	others  int
}

func (l *denialLog) add(d denial, detail string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.repeats == nil {
		l.repeats, l.from = map[denial]int{}, map[[2]string]int{}
		time.AfterFunc(denialPeriod, l.endPeriod)
	}
	caller, most := [2]string{d.address, d.by}, loggedDenials
	if d.by != "" {
		most *= 2
	}
	switch _, logged := l.repeats[d]; {
	case logged:
		l.repeats[d]++
	case len(l.repeats) >= most || l.from[caller] >= loggedDenialsEach:
		l.others++
	default:
		l.repeats[d] = 0
		l.from[caller]++
		l.write(d, 1, "detail", fmt.Sprintf("%.200s", trail.Redact(detail)))
	}
}

func (l *denialLog) endPeriod() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for d, times := range l.repeats {
		if times > 0 {
			l.write(d, times)
		}
	}
	if l.others > 0 {
		l.to.Warn("denied more requests than are listed", "times", l.others)
	}
	l.repeats, l.from, l.others = nil, nil, 0
}

func (l *denialLog) write(d denial, times int, more ...any) {
	l.to.Warn("denied a request", append([]any{"reason", d.reason, "by", d.by, "address", d.address, "operation", d.route, "times", times}, more...)...)
}
