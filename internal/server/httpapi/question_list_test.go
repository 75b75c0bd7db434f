package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// By its own clock the server has never been away. Server 3 never answers.
func TestQuestionIsNotShownIfAMajorityHasRemovedIt(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Cluster = threeVoters{h.Cluster}
	apply := func(change registry.Change) {
		change.Base = h.Registry.State().Revision
		h.Registry.Apply(testtool.MustGet(change.Encode()))
	}
	apply(registry.Change{PutQuestions: []api.Standing{{Name: "old", EveryMs: 1000, Request: api.Request{Query: "sum(load) > 5", DeadlineMs: 1000}}}})
	theirs := applied{h.Registry.State().Revision + 1}
	h.CallPeer = func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) { return rpc.OutcomeOf(theirs, nil), nil }
	inVirtualTime(t, func(t *testing.T) {
		time.AfterFunc(30*ms, func() { apply(registry.Change{RemoveQuestion: "old"}) })
		w := patientRecorder{httptest.NewRecorder()}
		if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/v1/questions/old", nil)); w.Code != http.StatusNotFound {
			t.Errorf("got %d %s", w.Code, w.Body)
		}
	})
}

func TestQuestionsAreListedOnlyIfAMajorityHasNothingNewer(t *testing.T) {
	for _, c := range []struct{ second, want string }{
		{"level", `"questions"`},
		{"unsettled", `"questions"`}, // It has stored a change that no other disk can take.
		{"ahead", `"added"`},
		{"ahead for good", `"unavailable"`},
		{"away", `"unavailable"`},
	} {
		h, _ := newHandler(t, nil)
		h.Cluster = threeVoters{h.Cluster}
		theirs := applied{h.Registry.State().Revision}
		added := api.Standing{Name: "added", EveryMs: 1000, Request: api.Request{Query: "sum(load) > 5", DeadlineMs: 1000}}
		change := registry.Change{Base: theirs.Revision, PutQuestions: []api.Standing{added}}
		if strings.HasPrefix(c.second, "ahead") {
			theirs.Revision++
		}
		h.CallPeer = func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
			if server == 2 && c.second != "away" && (c.second != "unsettled" || call.Parameters == "") {
				return rpc.OutcomeOf(theirs, nil), nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		inVirtualTime(t, func(t *testing.T) {
			if c.second == "ahead" {
				time.AfterFunc(30*ms, func() { h.Registry.Apply(testtool.MustGet(change.Encode())) })
			}
			w := patientRecorder{httptest.NewRecorder()}
			if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/v1/questions", nil)); !strings.Contains(w.Body.String(), c.want) {
				t.Errorf("with server 2 %s: %d %s", c.second, w.Code, w.Body)
			}
		})
	}
}
