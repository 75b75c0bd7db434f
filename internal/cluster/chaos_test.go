package cluster

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	seeds     = flag.Uint64("seeds", testtool.Sample(40), "how many seeds TestChaos runs")
	firstSeed = flag.Uint64("seed", 0, "the first of them")
)

// TestChaos breaks a cluster at random, then heals it and demands one leader and one state.
// Replay a seed N with: go test ./internal/cluster -run 'TestChaos$' -seed N -seeds 1
func TestChaos(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runChaos(t, seed)
		})
	}
}

// In the first two a leader is handing over for its own removal just as the faults end. The rest end with two logs in conflict.
// A majority has part of one in the next two, and only an operator can choose in the last two.
func TestChaosSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{106890, 117929, 98000509, 98000816, 98000721, 98000736} {
		runChaos(t, seed)
	}
}

func TestSameSeedSameHistory(t *testing.T) {
	for seed := range uint64(4) {
		a, b := runChaos(t, seed), runChaos(t, seed)
		if a.serial != b.serial || !maps.Equal(a.leaders, b.leaders) || !slices.Equal(a.kept, b.kept) {
			t.Errorf("seed %d gave two histories", seed)
		}
	}
}

// chaos injects faults. Those that destroy data stay within the limits in docs/replication.md.
type chaos struct {
	*world
	backups map[int]*disk.Memory
}

func runChaos(t *testing.T, seed uint64) *world {
	sizes := []int{3, 5, 3, 5, 3, 1, 2, 4, 3, 5, 7, 3, 9}
	w := newWorld(t, seed, sizes[seed%uint64(len(sizes))])
	w.forgetful = w.random.IntN(2) == 0
	if !w.forgetful { // Only a ballot that disks have forgotten needs the wall clock.
		forEach(w, func(h *host) { h.clockError = w.upTo(48*time.Hour) - 24*time.Hour })
	}
	c := &chaos{world: w, backups: map[int]*disk.Memory{}}
	w.run(w.upTo(time.Second))
	c.backUp()
	for range 14 {
		c.injectFault()
		w.run(w.upTo([]time.Duration{20 * ms, 300 * ms, time.Second, 4 * time.Second}[w.random.IntN(4)]))
	}
	w.run(w.upTo(6 * time.Second))
	c.heal()
	return w
}

func (c *chaos) victim() *host {
	if leader := c.leader(); leader != nil && c.random.IntN(2) == 0 {
		return leader
	}
	return c.hosts[c.random.IntN(len(c.hosts))]
}

// outage returns a length of time, which is now and then enough to found without the missing.
func (c *chaos) outage() time.Duration {
	return c.upTo([]time.Duration{50 * ms, time.Second, 3 * time.Second, 12 * time.Second}[c.random.IntN(4)])
}

func (c *chaos) restart(h *host) {
	h.kill()
	c.after(c.outage(), h.start)
}

func (c *chaos) injectFault() {
	h := c.victim()
	switch c.random.IntN(15) {
	case 0, 1:
		c.restart(h)
	case 2:
		h.paused = h.member != nil
		c.after(c.outage(), h.resume)
	case 3:
		c.isolate(h, c.random.IntN(3) > 0, c.random.IntN(3) > 0)
		c.after(c.outage(), func() { c.isolate(h, false, false) })
	case 4:
		for range len(c.hosts) * 2 {
			link := [2]int{c.victim().server, c.victim().server}
			c.cut[link] = true
			c.after(c.outage(), func() { c.cut[link] = false })
		}
	case 5:
		for _, h := range c.hosts {
			c.restart(h)
		}
	case 6:
		c.loss, c.repeats, c.delay = c.random.Float64()*0.25, c.random.Float64()*0.1, ms+c.upTo(30*ms)
	case 7:
		h.fsync = ms + c.upTo(500*ms)
	case 8:
		c.backUp()
	case 9, 10:
		c.destroyData(h)
	case 11:
		c.changeServers(h)
	case 12, 13, 14:
		c.strandMinority()
	}
}

// strandMinority keeps some servers away for long enough that the rest found a group without
// them, and may strike again in the middle of that.
func (c *chaos) strandMinority() {
	clear(c.cut)
	order := c.random.Perm(len(c.hosts))
	away := order[:(len(order)-1)/2]
	for _, a := range order {
		for _, b := range order {
			c.cut[[2]int{a + 1, b + 1}] = slices.Contains(away, a) != slices.Contains(away, b)
		}
	}
	h := c.hosts[order[len(order)-1]]
	c.destroyData(h)
	h.kill()
	forEach(c.world, (*host).start)
	round := 1 + c.random.IntN(3)
	c.until(7*time.Second, func() bool {
		return slices.ContainsFunc(c.hosts, func(h *host) bool {
			return h.member != nil && h.member.founding != nil && h.member.founding.round >= round
		})
	})
	if c.random.IntN(2) == 0 {
		c.run(c.upTo(4 * c.delay))
		c.injectFault()
	}
}

func (c *chaos) backUp() {
	for _, h := range c.hosts {
		c.backups[h.server] = h.disk.Copy()
	}
}

// destroyData wipes or rewinds a disk. It spares a majority: TestChaosWithOldDisks does not.
func (c *chaos) destroyData(h *host) {
	if !c.forgetful {
		return
	}
	disk := disk.NewMemory()
	if c.random.IntN(3) > 0 {
		disk = c.backups[h.server].Copy()
	}
	damaged := 1
	for _, other := range c.hosts {
		if other != h && other.damaged {
			damaged++
		}
	}
	if isMajority(len(c.hosts)-damaged, len(c.hosts)) {
		c.restart(h)
		h.disk, h.damaged = disk, true
	}
}

func (c *chaos) changeServers(h *host) {
	leader := c.leader()
	switch {
	case leader == nil || c.forgetful:
	case len(c.hosts) < 5 && c.random.IntN(2) == 0:
		added := c.addHost()
		c.after(c.outage(), added.start)
		leader.do(func() { leader.member.AddServer(added.server, "", nil) })
	default:
		leader.do(func() { leader.member.RemoveServer(h.server, nil) })
		c.after(c.outage(), func() { c.readmit(h) })
	}
}

func (c *chaos) readmit(h *host) {
	if leader := c.leader(); leader != nil {
		leader.do(func() { leader.member.AddServer(h.server, "", nil) })
	}
}

func (c *chaos) heal() {
	c.loss, c.repeats, c.delay = 0, 0, ms
	clear(c.cut)
	for _, h := range c.hosts {
		h.fsync = 2 * ms
		h.start()
		h.resume()
	}
	// A removal that a slow disk has held up must be through, or its server would not be readmitted below.
	// A leader's own removal is a handing over, which no list of requests shows.
	idleLeader := func() bool {
		leader := c.leader()
		return leader != nil && leader.succeeded > 8 && len(leader.member.lead.requests) == 0 && !leader.member.lead.changing && !leader.member.transferring()
	}
	beforeChoice := map[*host][]uint64{}
	if !c.until(10*time.Second, idleLeader) && c.forgetful && c.leader() == nil {
		forEach(c.world, func(h *host) { beforeChoice[h] = h.storedState() })
		if c.chooseALog() != 0 {
			c.until(10*time.Second, idleLeader)
		}
	}
	c.expect("a leader with no change of servers in hand", 0, idleLeader)
	whole := func() bool { return c.settled() && len(c.leader().member.seat.memberList) == len(c.hosts) }
	for try := 0; try < 10 && !c.until(time.Second, whole); try++ {
		for _, h := range c.hosts {
			if h.following == 0 {
				c.readmit(h)
			}
		}
	}
	c.settle(0)
	c.quiet = true
	leader := c.leader()
	if err := c.call(3*time.Second, func(done func(error)) { leader.propose(16, true, done) }); err != nil {
		c.fail("a proposal to a healed cluster: %v", err)
	}
	leader.checkNothingLost()
	c.expect("one state everywhere", time.Second, func() bool {
		return !slices.ContainsFunc(c.hosts, func(h *host) bool { return !slices.Equal(h.state, leader.state) })
	})
	for h, state := range beforeChoice {
		if lost := slices.IndexFunc(state, func(id uint64) bool { return !slices.Contains(h.state, id) && !h.hasKept(id) }); lost >= 0 {
			c.fail("the choice of another log erased change %d of server %d", state[lost], h.server)
		}
	}
}
