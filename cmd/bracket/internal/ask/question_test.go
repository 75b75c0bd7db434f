package ask

import (
	"strings"
	"testing"

	"halden.example/bracket/api"
)

func TestListSaysWhenAReplyIsPartialOrOld(t *testing.T) {
	s := api.StandingStatus{Reply: &api.Reply{Status: api.Answer, Verdict: api.No}, AgeMs: 900}
	plain := latestText(&s)
	s.Reply.Skipped, s.AgeMs = []string{"a", "b"}, 50_000
	if got := latestText(&s); strings.Contains(plain, "(") || got != plain+" (leaves out 2 out of service) (asked 50s ago)" {
		t.Errorf("got %q and %q", plain, got)
	}
}
