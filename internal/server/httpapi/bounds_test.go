package httpapi

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

func siteOfStations(sensors int, note string) string {
	var file strings.Builder
	file.WriteString("id,station,quantity,min,max,feeder,note\n")
	for i := range sensors {
		fmt.Fprintf(&file, "s%d,st%d,load,0,100,%d,%s\n", i, i/100, i/300, note)
	}
	return file.String()
}

func TestShownLabelsAreBoundedByTheirBytes(t *testing.T) {
	_, engine := newHandlerOf(t, nil, siteOfStations(10_000, strings.Repeat("<", 1000)))
	for name, refused := range map[string]bool{"Feeder": false, "feeder" + strings.Repeat("<", 8000): true, "note": true} {
		_, err := engine.catalog.Check(&api.Request{Query: "topk(1000, load) by (station)", Accuracy: api.Within(1), DeadlineMs: 1000, Show: []string{name}})
		if (err != nil) != refused {
			t.Errorf("%.20s: got %v", name, err)
		}
	}
}

func TestStandingQuestionsAreBoundedByTheirListsAndTheirWork(t *testing.T) {
	h, _ := newHandlerOf(t, nil, siteOfStations(48_000, ""))
	question := func(text string) *api.Standing {
		return &api.Standing{EveryMs: 1000, Request: api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 60_000, Show: []string{"feeder", "station"}}}
	}
	added := 0
	for _, c := range []struct {
		text        string
		least, most int
		refusal     string
	}{
		{"topk(100, load) by (station)", 0, 0, "lists of a standing question"},
		{"topk(1, load{" + strings.Repeat(`id=~"(.?){30}|.*0.{4}x0|.*1.{4}x1|.*2.{4}x2|.*3.{4}x3|.*4.{4}x4|.*5.{4}x5|.*6.{4}x6|.*7.{4}x7|.*8.{4}x8",`, 3) + "})", 0, 0, "finding this question's sensors"},
		{"topk(10, load) by (feeder)", 30, 60, "MiB of lists in all each second"},
	} {
		for before := added; ; added++ {
			var refusal api.Error
			q := question(c.text)
			q.Name = fmt.Sprint("q", added)
			if exchange(t, h, "PUT /v1/questions/"+q.Name, string(testtool.MustGet(json.Marshal(q))), &refusal) == http.StatusOK && added-before < c.most {
				continue
			}
			if added-before < c.least || !strings.Contains(refusal.Message, c.refusal) {
				t.Errorf("%.40s was added %d times, and then got %q", c.text, added-before, refusal.Message)
			}
			break
		}
	}
	stored := question("topk(100, load) by (station)")
	stored.DeadlineMs = 2000
	if _, _, err := h.Queries.AskStanding(t.Context(), stored); err == nil || !strings.Contains(err.Error(), "list fewer sensors") {
		t.Errorf("a stored question that is past the limit got %v", err)
	}
}

func TestQueryInHandGetsNoReplyOnceItsTokenIsRevoked(t *testing.T) {
	h, engine := newHandler(t, nil)
	var revoked atomic.Bool
	h.IsSiteAdmin, engine.asked = func(string) bool { return !revoked.Load() }, func(uint64) { revoked.Store(true) }
	if status := exchange(t, h, "POST /v1/query", `{"query":"sum(load)","accuracy":1,"deadline_ms":1000}`, nil, "Authorization", "Bearer first"); status == http.StatusOK || !revoked.Load() {
		t.Errorf("got status %d", status)
	}
}

func TestBodyThatStallsIsNoMistake(t *testing.T) {
	h, _ := newHandler(t, nil)
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/query", iotest.ErrReader(os.ErrDeadlineExceeded)))
	if response.Code != http.StatusServiceUnavailable {
		t.Errorf("got %d %s", response.Code, response.Body)
	}
}

func TestConnectionsOfAnOldSecretDoNotCountAgainstTheNew(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.IsSiteAdmin, h.connections.limit = func(string) bool { return true }, 16
	for _, secret := range append(slices.Repeat([]string{"old"}, h.connections.mostEach()), "new") {
		request := httptest.NewRequestWithContext(h.connections.accept(t.Context(), new(net.TCPConn)), http.MethodGet, "/", nil)
		request.Header.Set("Authorization", "Bearer "+secret)
		connectionOf(request).needed(clock.Never)
		if _, err := h.letIn(httptest.NewRecorder(), request, registry.Reader); err != nil {
			t.Fatalf("the %s secret got %v", secret, err)
		}
	}
}
