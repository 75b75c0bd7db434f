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
