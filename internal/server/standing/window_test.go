package standing

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// withGroups has the first question answered plainly, and the others with groups whose names have some length.
func withGroups(t *testing.T, questions, groups, length int) *room {
	r, long := newRoom(t, questions), &api.Reply{Status: api.Answer}
	for i := range groups {
		long.Groups = append(long.Groups, api.Group{Value: fmt.Sprint(i, strings.Repeat("z", length)), Status: api.Answer, Verdict: api.Yes})
	}
	for i := range r.questions {
		r.questions[i].ForMs = 0
	}
	r.plain, r.reply = r.questions[0].Name, long
	return r
}

func TestResultsThatAPeerCannotKeepUpWithBlindNoOtherAlarm(t *testing.T) {
	r := withGroups(t, 21, 100, 2000)
	r.perByte = 200 * time.Nanosecond
	r.run(4 * time.Second)
	r.run(10*time.Second, func() {
		for server, b := range r.schedulers {
			if s, _ := b.Status(r.clock(server), r.plain); s.Parts[0].State != api.StateHolds {
				t.Fatalf("at %v server %d has %+v", time.Duration(r.now), server, s.Parts)
			}
		}
	})
}

func TestServersThatKeepUpShowAllTheGroupsThatASiteMayHave(t *testing.T) {
	r := withGroups(t, 100, 30, 2000) // These take as many bytes as 1,000 groups with usual names, and less time.
	r.perByte = 20 * time.Nanosecond
	r.run(4 * time.Second)
	r.run(3*time.Second, func() { r.want(api.StateHolds, 1, 2, 3) })
}
