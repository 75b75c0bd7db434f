package cluster

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

// The leader dies with a follower's removal on that follower's disk alone, and the next founding may pass over it.
func TestNoteIsAppliedExactlyIfItsChangeIsMade(t *testing.T) {
	const id = 1 << 40
	note := func(int, string, bool) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id), 16)
	}
	outcomes := map[bool]int{}
	for seed := range uint64(12) {
		w := settledWorld(t, seed, 3)
		w.quiet = true
		leader, leaving := w.leader(), w.follower()
		for _, h := range w.hosts {
			if h != leaving && seed%2 == 0 {
				h.fsync = 100 * ms
			}
		}
		leader.do(func() { leader.member.RemoveServerNoted(leaving.server, note, nil) })
		w.expect("a removal in the log", time.Minute, func() bool {
			return len(leaving.member.stored.LastMemberList(func(disk.MemberList) bool { return true })) == 2
		})
		w.run(20 * ms)
		for _, h := range w.hosts {
			h.kill()
			h.fsync = 2 * ms
			h.start()
		}
		w.expect("a leader", time.Minute, func() bool { return w.leader() != nil })
		removed := len(w.leader().member.Status().Members) == 2
		if outcomes[removed]++; removed != slices.Contains(w.leader().state, id) {
			t.Errorf("seed %d: the server is removed: %t, and the note says otherwise", seed, removed)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("want both outcomes, got %v", outcomes)
	}
}

// The other servers may have been started with another address.
func TestNoteIsToldOfAnAddressThatOnlyTheLeadersFlagsHad(t *testing.T) {
	w := settledWorld(t, 1, 3)
	leader, server := w.leader().member, w.follower().server
	const address = "moved:1"
	leader.config.Servers[server] = address
	var told []string
	note := Note(func(_ int, old string, _ bool) []byte {
		told = append(told, old)
		return nil
	})
	for range 2 {
		check(w.call(time.Second, func(done func(error)) { leader.AddServerNoted(server, address, note, done) }))
	}
	if !slices.Equal(told, []string{"", address}) {
		t.Errorf("the old addresses were %q", told)
	}
}
