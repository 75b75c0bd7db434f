package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/server/rpc"
)

func (soloCluster) Settle(context.Context) error { return nil }

// The server has been paused, and does not know it.
func TestBackupWaitsForWhatAMajorityHas(t *testing.T) {
	for _, path := range []string{"/v1/backup", "/v1/tokens"} {
		for _, arrives := range []bool{true, false} {
			h, _ := newHandler(t, nil)
			h.Cluster = threeVoters{h.Cluster}
			_, arrive := tokenOnItsWay(h)
			theirs := applied{h.Registry.State().Revision + 1}
			h.CallPeer = func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) { return rpc.OutcomeOf(theirs, nil), nil }
			inVirtualTime(t, func(t *testing.T) {
				if arrives {
					time.AfterFunc(30*ms, arrive)
				}
				w := patientRecorder{httptest.NewRecorder()}
				h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil))
				if strings.Contains(w.Body.String(), `"new"`) != arrives || !arrives && w.Code != http.StatusServiceUnavailable {
					t.Errorf("%s gave %d %s", path, w.Code, w.Body)
				}
			})
		}
	}
}
