package server

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/server/admin"
)

func TestKnownBugServerThatIsCutOffHonoursARevokedToken(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	contractor, leader := s.connect(issued.Secret), s.status(1).Leader
	parted := leader%3 + 1
	earlier := s.ask(parted, api.Request{Query: "sum(load)", Accuracy: api.Within(100), DeadlineMs: 2000})
	honoured := func() bool { return s.callServer(contractor, parted, "GET /v1/replies/"+earlier.ID, "", nil) == nil }
	testtool.Eventually(t, "the token works", honoured)
	began := time.Now()
	s.awaitReady(parted)
	cut(parted, leader)
	cut(parted, parted%3+1)
	s.do(leader, "DELETE /v1/tokens/contractor", "", nil)
	// A slow machine may take longer than the bug lasts.
	if !honoured() && time.Since(began) < 4*time.Second {
		t.Error("the token is refused at once, so update docs/known-issues.md")
	}
}
