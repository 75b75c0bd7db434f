package cluster

import (
	"strings"
	"testing"
	"time"
)

func TestSecondProcessWithOneNumberIsReportedAndHoldsUpNoFounding(t *testing.T) {
	w := quietWorld(t, 3)
	id := w.change(w.leader(), true)
	twin := encode(kindSeek, &seek{Free: true, Disk: summary{Voter: true, Servers: []int{1, 2, 3}}})
	var again func()
	again = func() {
		for _, h := range []*host{w.hosts[0], w.hosts[2]} {
			h.do(func() { h.member.ReceiveStray(w.now, 2, twin) })
		}
		w.after(5*ms, again)
	}
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	again()
	w.expectEverywhere(id, time.Second)
	if conflict := w.hosts[0].member.Status().Conflict; conflict != "" {
		w.fail("what may be a restart is reported: %s", conflict)
	}
	if w.run(6 * time.Second); !strings.Contains(w.hosts[0].member.Status().Conflict, "two processes run as server 2") {
		w.fail("the second process is not reported")
	}
}

func TestStartingServerListensOnWhileACallerIsArriving(t *testing.T) {
	w := quietWorld(t, 1)
	h := w.hosts[0]
	h.kill()
	h.start()
	took := w.expect("a leader, whoever keeps connecting", longestListen+time.Second, func() bool {
		h.member.KeepListening()
		return h.epoch != 0
	})
	if took < longestListen {
		w.fail("it founded after %v", took)
	}
}
