package query

import (
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// This shows an open bug, and is expected to fail. The median of at most 40% and at most 60% is surely not over 50%.
func TestKnownBugQuantileBetweenScaledTermsHasNoVerdictAtItsLimit(t *testing.T) {
	c := NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,number:rating\na,load,0,40,100\nb,load,0,60,100\n"))))
	for text, got := range map[string]api.Verdict{"quantile(0.5, load) > 50": api.No, "quantile(0.5, load / rating) > 0.5": api.Unknown} {
		if q := testtool.MustGet(c.Resolve(text, false)); q.Decision.Decide(q.Limits[0]) != got {
			t.Errorf("%s is no longer %s, within %v", text, got, q.Limits[0])
		}
	}
}
