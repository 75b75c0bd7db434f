package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
)

// fieldProcess keeps a witness as a real one does. Beside it, it keeps what the check needs, in the ids of proposals.
type fieldProcess struct {
	w     *world
	kept  lineage.Witness
	cut   map[*host]bool
	shown map[*Member]lineage.Witness
	// saw is the last change of the server that gave the witness.
	saw uint64
	// guards is the last change that no later group may serve without, and guardsFrom the ballot that had it.
	guards, guardsFrom uint64
	// onlyConfirmed is set where confirmed changes are made, since those outrank others.
	onlyConfirmed bool
	// unguarded is set where the test gives changes up, and judges the outcome itself.
	unguarded bool
}

func (w *world) addFieldProcess() *fieldProcess {
	p := &fieldProcess{w: w, cut: map[*host]bool{}, shown: map[*Member]lineage.Witness{}}
	var beat func()
	beat = func() {
		if h := w.hosts[w.random.IntN(len(w.hosts))]; h.member != nil && !h.paused && !p.cut[h] {
			p.talkTo(h)
		}
		w.after(w.upTo(60*ms), beat)
	}
	beat()
	return p
}

func (p *fieldProcess) setCut(cut bool, hosts ...*host) {
	for _, h := range hosts {
		p.cut[h] = cut
	}
}

func (p *fieldProcess) talkTo(h *host) {
	m := h.member
	if p.shown[m] != p.kept {
		p.shown[m] = p.kept
		h.do(func() { m.HearWitness(must(lineage.DecodeWitness(p.kept.Encode()))) })
	}
	if !p.unguarded && m.Ready() && m.seat.ballot > p.guardsFrom && p.guards != 0 && !slices.Contains(h.state, p.guards) {
		p.w.fail("server %d serves without change %d, beside a station that has seen it", h.server, p.guards)
	}
	offer := m.Witness()
	if offer == (lineage.Witness{}) || offer.Epoch < p.kept.Epoch || offer.Epoch == p.kept.Epoch && offer.Serial() < p.kept.Serial() || m.applied.Index != m.seat.applied {
		return
	}
	if p.kept, p.saw = offer, 0; len(h.state) > 0 {
		p.saw = h.state[len(h.state)-1]
	}
	if !p.onlyConfirmed || h.epoch != 0 && h.succeeded > 0 && slices.Contains(p.w.keptByAll, p.saw) {
		p.guards, p.guardsFrom = p.saw, m.seat.ballot
	}
}

func (c *chaos) cutOff(p *fieldProcess) {
	hosts := slices.DeleteFunc(slices.Clone(c.hosts), func(*host) bool { return c.random.IntN(4) == 0 })
	p.setCut(true, hosts...)
	c.after(2*c.outage(), func() { p.setCut(false, hosts...) })
}

func eachSeed(t *testing.T, run func(*testing.T, uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// TestChaosWithWitnesses empties any disks and puts any back, while stations come and go. No server may serve without a change
// that a station in its reach has seen. An operator may be needed only if no disk has all that the stations saw.
func TestChaosWithWitnesses(t *testing.T) { eachSeed(t, runWitnesses) }

// In this one the two servers are cut off from each other until just before the operator would look.
func TestAdviceFollowsALongCut(t *testing.T) { runWitnesses(t, 44004584) }

func runWitnesses(t *testing.T, seed uint64) {
	w := newWorld(t, seed, []int{3, 1, 3, 5, 2}[seed%5])
	w.settle(time.Second)
	w.forked, w.quiet, w.needsPermit = true, true, true
	w.run(time.Second)
	c, copies, confirms := &chaos{world: w}, map[*host][]*disk.Memory{}, w.random.IntN(2) == 0
	var field []*fieldProcess
	for range 1 + w.random.IntN(3) {
		p := w.addFieldProcess()
		field, p.onlyConfirmed = append(field, p), confirms
	}
	var healedAt clock.Time
	for round := range 12 {
		forEach(w, func(h *host) { copies[h] = append(copies[h], h.disk.Copy()) })
		if w.until(2*c.outage(), func() bool { return w.leader() != nil }) {
			leader := w.leader()
			leader.do(func() { leader.propose(16, confirms, func(error) {}) })
			w.run(w.upTo(400 * ms))
		}
		switch h := c.victim(); w.random.IntN(6) {
		case 0:
			c.isolate(h, true, true)
			lasts := 2 * c.outage()
			w.after(lasts, func() { c.isolate(h, false, false) })
			healedAt = max(healedAt, w.now.Add(lasts))
		case 1:
			forEach(w, c.restart)
		case 2, 3:
			c.cutOff(field[w.random.IntN(len(field))])
			fallthrough
		default:
			c.spoilDisks(copies)
		}
		if round%4 == 3 {
			// Servers can give no advice until they have heard each other for a while.
			w.run(max(25*time.Second, healedAt.Add(2*patience).Sub(w.now)))
			c.endAsAnOperatorWould(field)
			clear(copies)
		}
	}
	w.expectEverywhere(w.change(w.leader(), true), time.Second)
}

func (c *chaos) spoilDisks(copies map[*host][]*disk.Memory) {
	spared := c.random.IntN(len(c.hosts)+1) + 1
	for _, h := range c.hosts {
		if h.server == spared || c.random.IntN(4) == 0 {
			continue
		}
		if c.restart(h); c.random.IntN(8) == 0 {
			h.disk = disk.NewMemory()
		} else {
			h.disk = copies[h][max(0, len(copies[h])-1-c.random.IntN(4))].Copy()
		}
	}
}

func (c *chaos) endAsAnOperatorWould(field []*fieldProcess) {
	h := c.victim()
	switch conflict := h.member.Status().Conflict; {
	case c.settled():
		return
	case strings.Contains(conflict, "`bracket found"):
		if slices.ContainsFunc(c.hosts, func(h *host) bool { return h.disk.Stored.Snapshot != nil }) {
			c.fail("a new cluster is suggested beside a log")
		}
		c.t.Log("ended by a founding")
		h.member.PermitFounding(true)
	default:
		asked := false
		for _, other := range c.hosts {
			log := other.disk.Stored
			if log.Snapshot != nil && !slices.ContainsFunc(field, func(p *fieldProcess) bool { return p.saw != 0 && !c.logHas(log, p.saw) }) {
				c.fail("the cluster stays down, though server %d has all that the stations saw", other.server)
			}
			if strings.Contains(other.member.Status().Conflict, "`bracket rollback") {
				h, asked = other, true
			}
		}
		if !asked {
			c.fail("no server says what to do")
		}
		c.t.Log("ended by a rollback")
		h.member.AcceptRollback(nil)
	}
	for _, p := range field {
		p.guards = 0
	}
	c.run(5 * time.Second)
	c.settle(0)
}

// TestWitnessesNeverStopSoundDisks has the faults of TestChaos, but for those that destroy data.
func TestWitnessesNeverStopSoundDisks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 5, 3, 1, 2, 3, 4}[seed%7])
		c, field := &chaos{world: w, backups: map[int]*disk.Memory{}}, []*fieldProcess{w.addFieldProcess(), w.addFieldProcess()}
		var newest seat
		var watch func()
		watch = func() {
			for _, h := range w.hosts {
				if m := h.member; m != nil && m.seat != nil && m.seat.applied > 0 && m.seat.ballot > newest.ballot {
					newest = seat{group: m.seat.group, ballot: m.seat.ballot}
				}
			}
			if slices.ContainsFunc(w.hosts, func(h *host) bool {
				return h.member != nil && h.member.forsaken != 0 && h.member.forsaken == newest.group
			}) {
				w.fail("a witness has stopped the newest group")
			}
			w.after(5*ms, watch)
		}
		watch()
		w.run(w.upTo(2 * time.Second))
		for range 8 {
			c.injectFault()
			c.cutOff(field[0])
			w.run(w.upTo([]time.Duration{20 * ms, 300 * ms, time.Second, 4 * time.Second}[w.random.IntN(4)]))
		}
		c.heal()
	})
}
