package httpapi

import (
	"context"
	"net/http"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
)

// standingCaller shares a server's time with the tokens, as one of them. No token can have this name.
var standingCaller = &registry.Token{Name: "(standing)", Role: registry.Reader, Priority: registry.High}

// QuestionList is the result of GET /v1/questions.
type QuestionList struct {
	Questions []api.StandingStatus `json:"questions"`
}

// Serving reports whether this server should take its share of the standing questions.
func (h *Handler) Serving() bool { return h.unready() == nil }

// scheduler has the registry's latest questions and limits, so that a change shows as soon as it is confirmed.
func (h *Handler) scheduler() *standing.Scheduler {
	h.Standing.Use(h.Registry.Listing)
	return h.Standing
}

func (h *Handler) questionStatus(name string) (api.StandingStatus, bool) {
	status, found := h.scheduler().Status(clock.Now(), name)
	h.awaitHolds()
	h.Registry.State().ShowAcknowledgements(&status)
	return status, found
}

func (h *Handler) questionStatuses() []api.StandingStatus {
	statuses, state := h.scheduler().Statuses(clock.Now()), h.Registry.State()
	h.awaitHolds()
	for i := range statuses {
		state.ShowAcknowledgements(&statuses[i])
	}
	return statuses
}

func (h *Handler) alarmReport() standing.AlarmReport {
	defer h.awaitHolds()
	return h.Standing.Alarms(clock.Now())
}

func (h *Handler) awaitHolds() {
	if h.AwaitHolds != nil {
		h.AwaitHolds()
	}
}

// keptUp fails unless this server has every question as a majority has it.
func (h *Handler) keptUp(ctx context.Context) error {
	if err := h.unready(); err != nil {
		return err
	}
	if err := h.Admin.Peers.KeepUp(ctx); err != nil || len(h.Registry.State().Questions) == 0 { // Its readiness may be from before a pause.
		return err
	}
	return h.checkClock(ctx)
}

// keepUp is keptUp, unless the request allows a stale list. It reads the other parameters too.
func (h *Handler) keepUp(r *http.Request, parameters rpc.Parameters) error {
	_, err := h.stateUnless(r, parameters, h.keptUp(r.Context()))
	return err
}

func (h *Handler) listQuestions(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	var brief bool
	if err := h.keepUp(r, rpc.Parameters{"brief": &brief}); err != nil {
		return err
	}
	statuses := h.questionStatuses()
	for i := range statuses {
		if statuses[i].Edition = registry.EditionOf(&statuses[i].Standing); brief {
			statuses[i] = briefly(statuses[i])
		}
	}
	writeJSON(w, QuestionList{statuses})
	return nil
}

func (h *Handler) showQuestion(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	if err := h.keepUp(r, rpc.Parameters{}); err != nil {
		return err
	}
	status, found := h.questionStatus(r.PathValue("name"))
	if !found {
		return admin.NoSuchQuestion(r.PathValue("name"))
	}
	status.Edition = registry.EditionOf(&status.Standing)
	writeJSON(w, status)
	return nil
}
