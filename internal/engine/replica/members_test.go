package replica

import (
	"slices"
	"testing"
)

func TestAddedServerRaisesTheMajorityOnlyOnceItCounts(t *testing.T) {
	for _, c := range []struct{ founders, dead, voters []int }{{[]int{1, 2, 3}, []int{3}, []int{1, 2, 3, 4}}, {[]int{1}, nil, []int{1, 4}}} {
		g := newRig(t, c.founders...)
		for _, server := range c.dead {
			g.servers[server].stopped = true
		}
		g.write(1, 7)
		g.start(4)
		g.servers[4].stopped = true
		g.setVoters(c.voters...)
		if !g.confirms(1, 20*tick) {
			t.Errorf("%v: no barrier passes while the new server is on its way", c.founders)
		}
		g.servers[4].stopped = false
		g.pass(100 * tick)
		g.expect(4, 7)
		if lists := g.servers[1].lists; !g.confirms(4, 20*tick) || len(lists) != 1 || !slices.Equal(lists[0].Servers, c.voters) {
			t.Errorf("%v: the new server has not joined, and the lists are %v", c.founders, lists)
		}
	}
}

// A new server begins with the founders' list. Beside that, its own addition looks like a removal, which nobody puts off.
func TestAddedServerThatMissedARemovalRaisesNoMajorityEither(t *testing.T) {
	for _, lists := range [][][]int{{{1, 2}, {1}, {1, 3}}, {{1}, {1, 2}, {2}, {2, 3}}, {{1, 2}, {1}, {1, 3, 4}}} {
		g := newRig(t, lists[0]...)
		g.write(1, 7)
		for _, voters := range lists[1:] {
			g.setVoters(voters...)
			for _, server := range voters {
				if g.servers[server] == nil {
					g.start(server)
				}
			}
			for range 10 {
				if !g.confirms(voters[0], 20*tick) {
					t.Fatalf("%v: no barrier passes on the way to %v", lists, voters)
				}
			}
			for server, s := range g.servers {
				if s.stopped = !slices.Contains(voters, server); s.stopped {
					continue
				}
				if g.expect(server, 7); !s.Live() || !s.Settled() {
					t.Fatalf("%v: server %d has the lists %v, want only %v", lists, server, s.lists, voters)
				}
				if s.Alone() {
					s.witnesses.GiveUp() // As a gateway does that has no field.
				}
			}
		}
	}
}
