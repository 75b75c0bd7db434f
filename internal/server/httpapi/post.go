package httpapi

import (
	"net/http"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/transport/shortcut"
)

// quickPost is a query on the shortcut. It takes the same steps as in Handler.query, but as tasks of a loop that many callers share.
// So a step that may be long goes to a goroutine.
type quickPost struct {
	activeQuery
	h     *Handler
	call  *shortcut.Call
	visit share.Visit
}

// takePost leaves whoever is not plainly allowed, and whatever is not a query, to the ordinary handler.
func (h *Handler) takePost(call *shortcut.Call) bool {
	defer reportPanic()
	r, now := call.Request, call.Received
	conn, who := connectionOf(r), h.allowedAtOnce(r, registry.Reader)
	if who == nil || !h.connections.hasRoom(conn, who) {
		return false
	}
	request, err := decodeRequest(call.Body)
	if err != nil {
		return false
	}
	h.active.Add(1)
	conn.took(now, r)
	p := &quickPost{h: h, call: call, activeQuery: newQuery(who, conn, request, sentAt(r, call.Began, conn.ageWithin(call.Began, call.Waited)), now)}
	p.Gone = r.Context().Done()
	p.visit = h.visitOf(&p.activeQuery, request.Client)
	p.visit.Proceed = func(shed bool) {
		p.shed = shed
		p.later(func() { p.enter(clock.Now()) })
	}
	if h.turnstile.Enter(now, &p.visit) {
		p.enter(now)
	}
	return true
}

func (p *quickPost) later(task func()) {
	p.call.Later(shortcut.Lane{Owner: p.visit.Owner, Pace: int(p.visit.Pace)}, task)
}

func (p *quickPost) enter(now clock.Time) {
	defer reportPanic()
	p.Settled = func() { p.later(p.settled) }
	if p.h.Queries.enter(now, &p.activeQuery, func() { p.later(func() { p.begin(clock.Now()) }) }) {
		p.begin(now)
	}
}

func (p *quickPost) begin(now clock.Time) {
	defer reportPanic()
	qs := p.h.Queries
	if !p.New && qs.beginAtOnce(now, &p.activeQuery) {
		return
	}
	go func() {
		if err := qs.begin(&p.activeQuery); err != nil {
			p.later(func() { p.fail(err) })
		}
	}()
}

func (p *quickPost) settled() {
	defer reportPanic()
	qs, now, r := p.h.Queries, clock.Now(), p.call.Request
	if !p.h.letsOutAtOnce(r) || p.Work() > timetable.LongestBriefReply/4 {
		p.letOut = p.h.exitOf(r)
		p.serve(func(w http.ResponseWriter) error {
			return qs.deliver(&p.activeQuery, func(reply []byte) { writeReply(w, r, append(reply, '\n')) })
		})
		return
	}
	if err := qs.deliver(&p.activeQuery, func(reply []byte) { p.call.Respond(append(reply, '\n')) }); err != nil {
		p.fail(err)
		return
	}
	p.end(now)
}

func (p *quickPost) fail(err error) { p.serve(func(http.ResponseWriter) error { return err }) }

func (p *quickPost) serve(write func(http.ResponseWriter) error) {
	p.call.Serve(func(w http.ResponseWriter) {
		defer reportPanic()
		defer func() { p.end(clock.Now()) }()
		if err := write(w); err != nil {
			writeError(w, p.h.screened(p.call.Request, err))
		}
	})
}

func (p *quickPost) end(now clock.Time) {
	p.conn.pauses.Replied(now)
	p.conn.neededUntil.Store(int64(now)) // Its one query has ended, whatever its deadline.
	p.h.active.Add(-1)
}
