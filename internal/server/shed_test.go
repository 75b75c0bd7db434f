package server

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// Just after the cut its lease still runs, as it does for a server whose clock has stood still.
func TestShedQueryHasBoundsOnlyWhileThePeersAnswer(t *testing.T) {
	s, cut := relayedSite(t)
	shed := func() (reply api.Reply) {
		s.do(3, "POST /v1/query", `{"query":"sum(load)","accuracy":0,"deadline_ms":1000,"spent_ms":985}`, &reply)
		return reply
	}
	testtool.Eventually(t, "a shed query has the physical limits", func() bool {
		reply := shed()
		return reply.Reason == api.Overloaded && reply.Version == 0 && !reply.Unbounded()
	})
	cut(3, 1)
	cut(3, 2)
	time.Sleep(20 * time.Millisecond)
	if reply := shed(); !reply.Unbounded() {
		t.Errorf("with no barrier it gave %+v", reply)
	}
}
