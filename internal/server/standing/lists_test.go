package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// Each round comes at the same moment, and a restart has everything sent again.
func TestLongListsNeverFillOnePost(t *testing.T) {
	for _, reply := range []api.Reply{{Status: api.Answer}, {Status: api.Answer, Verdict: api.No}} {
		r := newRoom(t, 16)
		for i := range r.questions {
			r.questions[i].EveryMs, r.questions[i].ForMs, r.questions[i].Accuracy.Given = 60_000, 0, reply.Verdict == ""
		}
		reply.Listed = make([]api.Listed, MaxListBytes/BytesPerListed/2)
		r.reply = &reply
		r.cut = func(from, to int) bool {
			for _, post := range r.delayed[[2]int{from, to}] {
				bytes := 0
				for _, result := range post.Results {
					if result.Reply != nil {
						bytes += ListBytes(result.Reply)
					}
				}
				if bytes > MaxListBytes {
					t.Fatalf("one post has %d bytes of lists", bytes)
				}
			}
			return false
		}
		r.run(5 * time.Second)
		r.start(2)
		r.run(8 * time.Second)
		r.want(map[api.Verdict]api.State{"": api.StateAnswered, api.No: api.StateNo}[reply.Verdict], 1, 2, 3)
	}
}
