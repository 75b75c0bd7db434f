package query

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

func TestSumOfTinyTermsIsLeftToDecimals(t *testing.T) {
	catalog := NewSiteCatalog(extremeSite(), 1, nil)
	for _, text := range []string{"sum(load * rating) >= 2e-321", "sum(load / rating) >= 5e-324"} {
		q := mustResolve(t, catalog, text)
		term := q.TermOf(0, interval.Point(5e-324))
		if !q.NeedsDecimals(q.Total(term, term.Lo, 1), term.Lo, 1, api.Accuracy{}) {
			t.Errorf("%s is settled by the float %v", text, term.Lo)
		}
	}
}
