package server

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

// revokeAcrossACut revokes a token while one server is cut off, and returns once the leader refuses it.
// honoured reports whether the other server still names a question to it, and returned gives the revocation's outcome.
func revokeAcrossACut(t *testing.T, path string) (honoured func() bool, returned <-chan error) {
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
	s.awaitReady(parted)
	cut(parted, leader)
	cut(parted, parted%3+1)
	outcome := make(chan error, 1)
	go func() { outcome <- s.callServer(s.admin, leader, "DELETE /v1/tokens/contractor", "", nil) }()
	testtool.Eventually(t, "the leader refuses the token", func() bool { return s.callServer(contractor, leader, "GET /v1/status", "", nil) != nil })
	return honoured, outcome
}

func TestServerThatIsCutOffRefusesARevokedTokenWithinASecond(t *testing.T) {
	t.Parallel()
	honoured, returned := revokeAcrossACut(t, "/v1/questions?allow_stale=true")
	if time.Sleep(time.Second); honoured() {
		t.Error("the token still works")
	}
	testtool.Must(t, <-returned)
}

func TestRevocationReturnsOnceNoServerHonoursTheToken(t *testing.T) {
	t.Parallel()
	honoured, returned := revokeAcrossACut(t, "/metrics")
	if testtool.Must(t, <-returned); honoured() {
		t.Error("the token still works")
	}
}
