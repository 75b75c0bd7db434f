package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/share"
)

type leaderlessCluster struct{ admin.Cluster }

func (leaderlessCluster) Ready() bool { return false }

func TestServerPartedFromTheLeaderGivesNoCopyAsCurrent(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Cluster = leaderlessCluster{h.Cluster}
	if status := exchange(t, h, "GET /v1/backup", "", nil); status != http.StatusServiceUnavailable {
		t.Errorf("got %d", status)
	}
}

func TestClusterThatAwaitsItsRestoreBlamesNoCaller(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Registry.Restore(nil)
	if status := exchange(t, h, "POST /v1/query", `{"query":"sum(load)","accuracy":1,"deadline_ms":100}`, nil); status != http.StatusServiceUnavailable {
		t.Errorf("a query got %d", status)
	}
	h.IsSiteAdmin = func(string) bool { return false }
	if status := exchange(t, h, "GET /v1/status", "", nil, "Authorization", "Bearer in-the-backup"); status != http.StatusServiceUnavailable {
		t.Errorf("a token got %d", status)
	}
}

func TestFewLargeFilesAreInHandAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, _ := newHandler(t, nil)
		h.bulk.Limiter = share.NewLimiter(1, 1<<16)
		var requests sync.WaitGroup
		var refused atomic.Int64
		for range 40 {
			body, sender := io.Pipe()
			time.AfterFunc(2*roomWait, func() { sender.CloseWithError(io.ErrUnexpectedEOF) })
			requests.Go(func() {
				w := httptest.NewRecorder()
				if h.ServeHTTP(w, httptest.NewRequest(http.MethodPatch, "http://localhost/v1/inventory", body)); w.Code == http.StatusServiceUnavailable {
					refused.Add(1)
				}
			})
		}
		if requests.Wait(); refused.Load() < 32 || refused.Load() > 38 {
			t.Errorf("%d of 40 were turned away", refused.Load())
		}
		time.Sleep(2 * roomWait)
	})
}

type fullFollower struct{ admin.Cluster }

func (fullFollower) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1}, {Server: 2, DiskFault: "no space"}}}
}

func TestStatusShowsAFollowersFullDisk(t *testing.T) {
	h, _ := newHandler(t, nil)
	h.Cluster = fullFollower{h.Cluster}
	if got := h.ownStatus(1).Servers[1].DiskFault; got != "no space" {
		t.Errorf("the status shows %q", got)
	}
}
