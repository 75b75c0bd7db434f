package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/share"
)

func (h *Handler) query(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	began := clock.Now()
	body, err := readBody(w, r, maxBodyBytes)
	if err = cmp.Or(err, fieldInURL(r.URL)); err != nil {
		return err
	}
	conn, received := connectionOf(r), clock.Now()
	told, _ := strconv.ParseUint(cmp.Or(r.Header.Get(api.RoundTripHeader), "0"), 10, 16) // A bad one is zero.
	sent := began.Add(-max(conn.age(began), time.Duration(told)*time.Millisecond))
	request, err := decodeRequest(body)
	if err != nil {
		return err
	}
	// A POST costs nearly as much to refuse as to answer, so shedding alone cannot keep a flood from making others late.
	h.turnstile.Pass(share.Caller{Owner: who.Name, Name: request.Client}, conn.pauses.Asked(sent), sent.Add(timetable.ToResolve(&request)/2))
	defer func() { conn.pauses.Replied(clock.Now()) }()
	q := newQuery(who, conn, request, sent, received)
	q.revoked = h.revocationOf(r)
	return h.Queries.ask(r.Context(), &q, func(reply []byte) { writeReply(w, r, append(reply, '\n')) })
}

// revocationOf returns a check of a request's token. A server that has left its cluster owes a refusal, which tells nothing.
func (h *Handler) revocationOf(r *http.Request) func() error {
	return func() error {
		if _, err := h.authorize(r, registry.Reader); !errors.Is(err, admin.ErrWithdrawn) {
			return err
		}
		return nil
	}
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
