package httpapi

import (
	"context"
	"net/http"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/standing"
)

// standingCaller shares a server's time with the tokens, as one of them. No token can have this name.
var standingCaller = &registry.Token{Name: "(standing)", Role: registry.Reader, Priority: registry.High}

// QuestionList is the result of GET /v1/questions.
type QuestionList struct {
	Questions []api.StandingStatus `json:"questions"`
}

// AskStanding makes one round of a standing question. It is an ordinary query, with all its promises.
// The reply enters the history only once record is called.
func (qs *Queries) AskStanding(ctx context.Context, question *api.Standing) (reply *api.Reply, record func(), err error) {
	now := clock.Now()
	q := newQuery(standingCaller, new(connection), question.Request, now, now)
	q.Request.Client, q.vet = question.Name, admin.CheckStandingLists
	if err := qs.await(ctx, &q); err != nil {
		return nil, nil, err
	}
	made := qs.conclude(clock.Now(), &q)
	qs.finish(&q, q.LateAt(clock.Now()))
	// How many sensors certain and possible name is known only now. The rest of the reply must not be lost for them.
	if standing.ListBytes(q.reply) > 2*standing.MaxListBytes {
		q.reply = new(*q.reply)
		q.reply.Certain, q.reply.Possible = nil, nil
	}
	return q.reply, func() { qs.Record.Add(&made) }, nil
}

// Serving reports whether this server should take its share of the standing questions.
func (h *Handler) Serving() bool { return h.unready() == nil }

// scheduler has the registry's latest questions, so that one is shown as soon as its change is confirmed.
func (h *Handler) scheduler() *standing.Scheduler {
	h.Standing.Use(func() []api.Standing { return h.Registry.State().Questions })
	return h.Standing
}

// keepUp fails unless this server has every question as a majority has it, or the request allows a stale one.
func (h *Handler) keepUp(r *http.Request) error {
	unready := h.unready()
	if unready == nil { // Its readiness may be from before a pause.
		unready = h.Admin.Peers.KeepUp(r.Context())
	}
	_, err := h.stateUnless(r, unready)
	return err
}

func (h *Handler) listQuestions(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	if err := h.keepUp(r); err != nil {
		return err
	}
	writeJSON(w, QuestionList{h.scheduler().Statuses(clock.Now())})
	return nil
}

func (h *Handler) showQuestion(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	if err := h.keepUp(r); err != nil {
		return err
	}
	status, found := h.scheduler().Status(clock.Now(), r.PathValue("name"))
	if !found {
		return admin.NoSuchQuestion(r.PathValue("name"))
	}
	writeJSON(w, status)
	return nil
}
