package server

import (
	"errors"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

func codeOf(err error) string {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known.Code
	}
	return ""
}

func TestOpenAddressNeedsCredentials(t *testing.T) {
	const own, open = "127.0.0.1:0", "0.0.0.0:0"
	for _, c := range []Config{
		{HTTP: open, Field: own, Peers: map[int]string{1: own}},
		{HTTP: own, Field: ":0", Peers: map[int]string{1: own}},
		{HTTP: own, Field: own, Peers: map[int]string{1: own, 2: open}},
		{HTTP: own, Field: own, Peers: map[int]string{1: own}, PeerListen: open},
	} {
		c.ID = 1
		if _, err := secure(t.Context(), &c); err == nil || !strings.Contains(err.Error(), "credentials") {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestTokensOpenAndCloseTheDoor(t *testing.T) {
	s := newSite(t, 3, true)
	s.startField()
	var issued admin.IssuedToken
	s.do(s.follower(), "POST /v1/tokens", `{"name":"scada","priority":"high"}`, &issued)
	reader := s.connect(issued.Secret)
	for n := range s.configs {
		for _, line := range []string{"POST /v1/query", "GET /v1/status", "GET /metrics", "GET /v1/inventory"} {
			for _, token := range []string{"", "wrong"} {
				if err := s.callServer(s.connect(token), n, line, "", nil); codeOf(err) != "unauthorized" {
					t.Errorf("%s with token %q: %v", line, token, err)
				}
			}
		}
		testtool.Must(t, s.callServer(reader, n, "GET /metrics", "", nil))
		for _, line := range []string{"PUT /v1/inventory", "POST /v1/tokens", "GET /v1/backup", "DELETE /v1/servers/1", "GET /debug/pprof/"} {
			if err := s.callServer(reader, n, line, "", nil); codeOf(err) != "forbidden" {
				t.Errorf("%s as a reader: %v", line, err)
			}
		}
	}

	revoked := false
	var last error
	for reply, err := range reader.Watch(t.Context(), totalLoad, 100*time.Millisecond) {
		last = err
		if !revoked {
			if err != nil || !answers(reply, 6) {
				t.Fatalf("watch gave %+v, %v", reply, err)
			}
			s.do(1, "DELETE /v1/tokens/scada", "", nil)
			revoked = true
		}
	}
	if codeOf(last) != "unauthorized" {
		t.Errorf("the watch ended with %v", last)
	}
}

// awaitLink waits for a server's message or, with closed, for the link's end.
func awaitLink(t *testing.T, links *fieldlink.Links, closed bool) {
	t.Helper()
	for giveUp := time.After(30 * time.Second); ; {
		select {
		case in := <-links.Inbox():
			if (in.Down == nil) == closed {
				return
			}
		case <-giveUp:
			t.Fatalf("the link never became closed=%t", closed)
		}
	}
}

func TestStationSpeaksOnlyForItself(t *testing.T) {
	s := newSite(t, 1, true)
	testtool.Must(t, s.authority.Issue(creds.Party{Name: "north-only", Stations: []string{"north"}}))
	links := s.dialField("north-only")
	awaitLink(t, links, false)
	links.Send(0, &wire.Up{Process: 1, Frames: []wire.Frame{{Station: "south", Seq: 1, Snapshot: true}}})
	awaitLink(t, links, true)
}

func TestRevokedStationLosesItsLiveLink(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, true)
	s.startField()
	testtool.Must(t, s.authority.Revoke("field"))
	hasty := totalLoad
	hasty.DeadlineMs = 500
	testtool.Eventually(t, "the field is shut out", func() bool { return s.ask(1, hasty).High >= 30 })
}
