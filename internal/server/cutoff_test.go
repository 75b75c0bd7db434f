package server

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

// revokeAcrossACut revokes a token while one server is cut off. honoured reports whether that server still names a question to it.
func revokeAcrossACut(t *testing.T, path string) (honoured func() bool, cutAfter time.Time) {
	s, cut := relayedSite(t)
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	s.do(1, "PUT /v1/questions/harbour", `{"query": "max(load)", "accuracy": 100}`, nil)
	contractor, leader := s.connect(issued.Secret), s.status(1).Leader
	parted := leader%3 + 1
	honoured = func() bool {
		var page string
		return s.callServer(contractor, parted, "GET "+path, "", &page) == nil && strings.Contains(page, "harbour")
	}
	testtool.Eventually(t, "the token works", honoured)
	cutAfter = time.Now()
	s.awaitReady(parted)
	cut(parted, leader)
	cut(parted, parted%3+1)
	s.do(leader, "DELETE /v1/tokens/contractor", "", nil)
	return honoured, cutAfter
}

func TestServerThatIsCutOffRefusesARevokedTokenWithinASecond(t *testing.T) {
	t.Parallel()
	honoured, _ := revokeAcrossACut(t, "/v1/questions?allow_stale=true")
	if time.Sleep(time.Second); honoured() {
		t.Error("the token still works")
	}
}

// Only its metrics are given out for that long.
func TestKnownBugServerThatIsCutOffHonoursARevokedToken(t *testing.T) {
	t.Parallel()
	honoured, cutAfter := revokeAcrossACut(t, "/metrics")
	// A slow machine may take longer than the bug lasts.
	if time.Sleep(time.Second); !honoured() && time.Since(cutAfter) < 4*time.Second {
		t.Error("the token is refused within a second, so update docs/known-issues.md")
	}
}
