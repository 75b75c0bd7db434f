package httpapi

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/transport/shortcut"
)

func (h *Handler) query(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	began := clock.Now()
	body, err := readBody(w, r, maxBodyBytes)
	if err = cmp.Or(err, fieldInURL(r.URL)); err != nil {
		return err
	}
	conn, received := connectionOf(r), clock.Now()
	sent := min(sentAt(r, began, conn.age(began)), shortcut.Began(r))
	request, err := decodeRequest(body)
	if err != nil {
		return err
	}
	q := newQuery(who, conn, request, sent, received)
	q.letOut, q.shed = h.exitOf(r), h.turnstile.Pass(h.visitOf(&q, request.Client))
	defer func() { conn.pauses.Replied(clock.Now()) }()
	ctx, done := shortcut.UntilGone(r)
	defer done()
	return h.Queries.ask(ctx, &q, func(reply []byte) { writeReply(w, r, append(reply, '\n')) })
}

// sentAt is when a request left its caller, if it was that old when it began to be read.
func sentAt(r *http.Request, began clock.Time, age time.Duration) clock.Time {
	if told := r.Header[api.RoundTripHeader]; told != nil {
		ms, _ := strconv.ParseUint(told[0], 10, 16) // A bad one is zero.
		age = max(age, time.Duration(ms)*time.Millisecond)
	}
	return began.Add(-age)
}

// visitOf takes the name that the caller gave, if any. A POST that is refused at once comes straight back,
// and half of its cost is the kernel's. So the excess of a flood waits at the turnstile for as long as its deadline allows.
func (h *Handler) visitOf(q *activeQuery, name string) share.Visit {
	left := timetable.ToResolve(&q.Request)
	// Where stalls are likely, the desk would leave it no time with the engine by then.
	shedAfter := left - min(left/4, h.Queries.lag.longest(q.Received))
	return share.Visit{
		Caller: share.Caller{Owner: q.Owner, Name: name}, Pace: q.conn.pauses.Asked(q.Sent),
		AsideAt: q.Sent.Add(left / 2), ShedAt: q.Sent.Add(shedAfter), Due: q.Due(),
	}
}

func (h *Handler) exitOf(r *http.Request) func(until clock.Time) error {
	return func(until clock.Time) error { return h.letOut(r, until) }
}

func decodeRequest(body []byte) (api.Request, error) {
	if request, ok := quickRequest(body); ok {
		return request, nil
	}
	var request api.Request
	err := rpc.DecodeJSON(body, &request)
	return request, err
}

// fieldInURL refuses what belongs in a query's body, since a caller would rely on it. Other names are ignored.
func fieldInURL(u *url.URL) error {
	if u.RawQuery == "" {
		return nil
	}
	// u.Query would skip a pair with a semicolon or a bad escape, and the body takes names in any case.
	fields := rpc.FieldNames(new(api.Request))
	for pair := range strings.FieldsFuncSeq(u.RawQuery, func(r rune) bool { return r == '&' || r == ';' }) {
		escaped, _, _ := strings.Cut(pair, "=")
		name, _ := url.QueryUnescape(escaped)
		if name = strings.ToLower(name); slices.Contains(fields, name) {
			return rpc.Mistake("unknown_parameter", "%s goes in the JSON of the query, not in the URL", name)
		}
	}
	return nil
}
