package cluster

import (
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/lineage"
)

// passField has the cluster pass a station's generation, and returns its own.
func (w *world) passField(claim uint64) uint64 {
	w.t.Helper()
	for range 100 {
		if w.settle(2 * time.Second); w.leader().member.Witness().Epoch > claim {
			return w.leader().member.Witness().Epoch
		}
		w.leader().member.Renew(claim)
		w.run(100 * ms)
	}
	w.fail("generation %d is never passed", claim)
	return 0
}

func TestClaimsOfPastTimesLeaveTheEpochBehindTheClock(t *testing.T) {
	for _, witnessed := range []bool{false, true} {
		w := quietWorld(t, 3)
		for range map[bool]int{false: 3, true: 10}[witnessed] {
			w.run(20 * time.Second)
			claim := w.leader().member.unixMs() - 1000
			if witnessed {
				w.follower().member.HearWitness(lineage.Witness{Cluster: "spare", Epoch: claim})
				w.run(20 * ms)
			}
			if epoch := w.passField(claim); epoch > w.leader().member.unixMs() {
				w.fail("the epoch is %d ms ahead", epoch-w.leader().member.unixMs())
			}
		}
	}
}

func TestTwoClustersThatShareAStationDoNotRunAway(t *testing.T) {
	sides := []*world{quietWorld(t, 3), newWorld(t, 2, 1)}
	var kept lineage.Witness
	for turn := range 40 {
		w := sides[turn%2]
		if w.run(time.Second); turn == 1 {
			w.run(time.Minute)
		}
		w.follower().member.HearWitness(kept)
		w.run(20 * ms)
		if epoch := w.passField(kept.Epoch + uint64(turn%3)); epoch > w.leader().member.unixMs()+60_000 {
			w.fail("after %d turns, the epoch is %d ms ahead", turn, epoch-w.leader().member.unixMs())
		}
		kept = w.leader().member.Witness()
	}
}
