package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
)

// agesEngine notes the age of each query that it is asked.
type agesEngine struct {
	Engine
	ages []int
}

func (e *agesEngine) Ask(_ uint64, ask node.Ask) bool {
	e.ages = append(e.ages, ask.Request.AgeMs)
	return true
}

func TestOnlyAnExactClockShowsHowLongALineHasWaited(t *testing.T) {
	const query = ` {"query":"sum(load)","accuracy":1,"deadline_ms":5000}` + "\n"
	lines := "1 1" + query + "2 1960000" + query + "3 0" + query + "4 1995000" + query + "5 2100000" + query + "6 2000000" + query
	for exact, want := range map[bool][]int{true: {499, 39, 0, 0, 0, 0}, false: {0, 0, 0, 0, 0, 0}} {
		h, stuck := newHandler(t, nil)
		engine := &agesEngine{Engine: stuck}
		h.Queries.Engine = engine
		h.limitBy(h.Resolver.Limiter)
		if _, err := stuck.Status().Catalog.Resolve("sum(load)", false); err != nil {
			t.Fatal(err)
		}
		inVirtualTime(t, func(t *testing.T) {
			r := httptest.NewRequestWithContext(h.connections.accept(t.Context(), nil), http.MethodPost, "http://localhost/v1/stream", strings.NewReader(lines))
			if exact {
				r.Header.Set(api.ExactClockHeader, "1")
			}
			h.ServeHTTP(patientRecorder{httptest.NewRecorder()}, r)
		})
		if !slices.Equal(engine.ages, want) {
			t.Errorf("exact %v: the ages were %v ms", exact, engine.ages)
		}
	}
}
