package server

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

// relay returns an address that leads to another, until ctx ends.
func relay(ctx context.Context, to string) string {
	listener := testtool.MustGet(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	carry := func(from, to net.Conn) {
		context.AfterFunc(ctx, func() { _ = from.Close() })
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", to); err == nil {
				go carry(in, out)
				go carry(out, in)
			} else {
				_ = in.Close()
			}
		}
	}()
	return listener.Addr().String()
}

// relayedSite returns a function that cuts the link between two servers.
func relayedSite(t *testing.T, adjust ...func(*Config)) (*site, func(a, b int)) {
	s, cuts := newSite(t, 3, true, adjust...), map[[2]int]func(){}
	s.stopAll()
	for n, c := range s.configs {
		c.Peers = maps.Clone(c.Peers)
		for other, address := range c.Peers {
			if other != n {
				ctx, cut := context.WithCancel(t.Context())
				c.Peers[other], cuts[[2]int{n, other}] = relay(ctx, address), cut
			}
		}
		s.configs[n] = c
	}
	s.startAndAwait(1, 2, 3)
	return s, func(a, b int) {
		cuts[[2]int{a, b}]()
		cuts[[2]int{b, a}]()
	}
}

func TestNoQuestionIsLeftToAServerThatHasNotHeardOfIt(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	s.do(1, "PUT /v1/questions/first", `{"query": "max(load)", "accuracy": 100}`, nil)
	leader := s.status(1).Leader
	parted := leader%3 + 1
	other := parted%3 + 1
	cut(leader, parted)
	for i := range 12 {
		s.do(leader, fmt.Sprint("PUT /v1/questions/q", i), fmt.Sprintf(`{"query": "sum(load) > %d", "every_ms": 100}`, 1000+i), nil)
	}
	for i := range 12 {
		s.awaitMetric(other, fmt.Sprintf(`bracket_question_answered{question="q%d"} 1`, i))
	}
}

func TestServerPartedFromTheLeaderRefusesARevokedToken(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor"}`, &issued)
	contractor, leader := s.connect(issued.Secret), s.status(1).Leader
	parted := leader%3 + 1
	testtool.Eventually(t, "the token works", func() bool { return s.callServer(contractor, parted, "GET /v1/catalog", "", nil) == nil })
	cut(leader, parted)
	s.do(parted%3+1, "DELETE /v1/tokens/contractor", "", nil)
	testtool.Eventually(t, "the token is refused", func() bool {
		return codeOf(s.callServer(contractor, parted, "GET /v1/catalog", "", nil)) == "unauthorized"
	})
}

func TestServerWithNoMajorityGivesTokensOnlyItsHealth(t *testing.T) {
	t.Parallel()
	s, cut := relayedSite(t)
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"contractor","role":"admin"}`, &issued)
	s.do(1, "PUT /v1/questions/harbour", `{"query": "max(load)", "accuracy": 100}`, nil)
	contractor, leader := s.connect(issued.Secret), s.status(1).Leader
	parted := leader%3 + 1
	earlier := s.ask(parted, api.Request{Query: "sum(load)", Accuracy: api.Within(100), DeadlineMs: 2000})
	cut(parted, leader)
	cut(parted, parted%3+1)
	s.do(leader, "DELETE /v1/tokens/contractor", "", nil)
	testtool.Eventually(t, "the history is withheld", func() bool { return s.callServer(contractor, parted, "GET /v1/replies/"+earlier.ID, "", nil) != nil })
	scrapeEnds := time.Now().Add(5 * time.Second) // Only a scrape keeps its standing questions for that much longer.

	for i, caller := range []*client.Client{contractor, s.admin} {
		name := []string{"the revoked token", "the first administrator"}[i]
		for _, path := range []string{
			"/v1/replies", "/v1/replies/" + earlier.ID, "/v1/refusals", "/v1/costs", "/v1/catalog", "/v1/inventory?allow_stale=true",
			"/v1/questions?allow_stale=true", "/v1/questions/harbour?allow_stale=true", "/v1/tokens?allow_stale=true",
		} {
			if err := s.callServer(caller, parted, "GET "+path, "", nil); !strings.Contains(fmt.Sprint(err), "has no majority") {
				t.Errorf("%s got %v from %s", name, err, path)
			}
		}
		for _, path := range []string{"/v1/backup?allow_stale=true", "/debug/pprof/"} {
			if err := s.callServer(caller, parted, "GET "+path, "", nil); (err == nil) != (caller == s.admin) {
				t.Errorf("%s got %v from %s", name, err, path)
			}
		}
		time.Sleep(time.Until(scrapeEnds))
		for path, health := range map[string]string{"/v1/status": `"ready":false`, "/metrics": "\nbracket_ready 0"} {
			var page string
			if err := s.callServer(caller, parted, "GET "+path, "", &page); !strings.Contains(page, health) || strings.Contains(page, "harbour") {
				t.Errorf("%s got %v from %s: %s", name, err, path, page)
			}
		}
		var reply api.Reply
		err := s.callServer(caller, parted, "POST /v1/query", `{"query":"sum(load)","accuracy":100,"deadline_ms":500}`, &reply)
		if err != nil || reply.Reason != api.NoQuorum || !reply.Unbounded() {
			t.Errorf("a query by %s got %+v and %v", name, reply, err)
		}
	}
}
