package httpapi

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

const patientQuery = `{"query":"sum(load)","accuracy":1,"deadline_ms":60000}`

func awaitRest(t *testing.T, h *Handler) {
	t.Helper()
	testtool.Within(t, time.Minute, "nothing is in hand", func() bool { return !h.Busy() && h.Queries.Pending() == 0 })
}

func TestEachKindOfQueryEndsOnTheShortcutAndFreesWhatItHeld(t *testing.T) {
	h, _ := newHandlerOf(t, nil, siteOfStations(2000, ""))
	conn := listen(t, h)()
	for body, want := range map[string]string{
		goodQuery:                                `"overloaded"`,
		`{"query":"sum(load)","deadline_ms":20}`: `"bad_accuracy"`,
		`{"query":"sum(flow)","accuracy":1,"deadline_ms":20}`:                `"unknown_quantity"`,
		`{"query":"sum(load) by (id)","accuracy":1,"deadline_ms":100}`:       `"overloaded"`,
		`{"query":"sum(load)","accuracy":1,"deadline_ms":20,"explain":true}`: `"overloaded"`,
		`{"query":`: `"error"`,
	} {
		for range 2 { // Its text is new, and then known.
			if post(conn, body); !strings.Contains(responseOn(t, conn), want) {
				t.Errorf("%s did not get %s", body, want)
			}
		}
	}
	awaitRest(t, h)
}

func TestQueryOnTheShortcutGetsNoReplyOnceItsTokenIsRevoked(t *testing.T) {
	h, engine := newHandler(t, nil)
	var revoked atomic.Bool
	h.IsSiteAdmin = func(secret string) bool { return secret == "first" && !revoked.Load() }
	conn := listen(t, h)()
	post(conn, patientQuery, "Authorization: Bearer first")
	ticket := <-engine.tickets
	revoked.Store(true)
	h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	inHand := responseOn(t, conn)
	post(conn, patientQuery, "Authorization: Bearer first")
	if next := responseOn(t, conn); !strings.Contains(inHand, `"error"`) || !strings.Contains(next, `"error"`) || len(engine.tickets) > 0 {
		t.Errorf("it got %s, and then %s", inHand, next)
	}
	awaitRest(t, h)
}

func TestALoopSettlesQueriesWhoseTimerIsLate(t *testing.T) {
	h, engine := newHandler(t, nil)
	h.Queries.timer = time.AfterFunc(time.Hour, func() {})
	defer h.Queries.timer.Stop()
	engine.asked = func(uint64) {}
	conn := listen(t, h)()
	if post(conn, goodQuery); runtime.GOOS == "linux" && !strings.Contains(responseOn(t, conn), `"overloaded"`) {
		t.Error("it was not refused")
	}
}

func TestQueryThatTheTurnstileHasShedIsRefusedWithoutTheEngine(t *testing.T) {
	h, engine := newHandler(t, nil)
	now := clock.Now()
	q := newQuery(local, new(connection), testtool.MustGet(decodeRequest([]byte(patientQuery))), now, now)
	q.shed = true
	testtool.Must(t, h.Queries.ask(t.Context(), &q, func([]byte) {}))
	if q.reply.Reason != api.Overloaded || q.reply.High != 30 || len(engine.tickets) > 0 || h.Queries.desk.Shed() != 1 {
		t.Errorf("it got %+v", q.reply)
	}
}
