package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/wire"
)

// Healing puts every server at level 2, unless its Patience is zero.
type Healing struct {
	Patience placement.Patience
	// HeldUntil is when an operator's hold ends.
	HeldUntil time.Duration
	// Load gives, by server, the share of its cores that it uses.
	Load map[int]float64
}

func (s *server) withHealing(config host.Config) host.Config {
	w := s.world
	config.Patience = w.Healing.Patience
	config.HeldUntilMs = func() int64 { return s.unixMs() + (w.Healing.HeldUntil - w.Now()).Milliseconds() }
	config.CoreTime = func() time.Duration { return time.Duration(w.Healing.Load[s.number] * float64(s.now())) }
	return config
}

func (s *server) knownLevel() uint32 {
	if s.world.Quick || s.world.Raised || s.world.Seed >= AgedSeeds && s.world.Seed%4 != 0 || s.world.Healing.Patience != (placement.Patience{}) {
		return wire.Level2
	}
	return 1 + uint32(s.world.Seed+uint64(s.number))%wire.Level2 // Servers learn of a raise at different times.
}

// ordeal is what a trial of healing adds to that of its seed. A nil one adds nothing.
type ordeal struct {
	dice
	// Two servers of one partition are struck together. Those that are doomed never return.
	doomed int
	// cuts says that links are cut, and disks fill up.
	cuts bool
}

// newOrdeal gives a site enough servers to lose two, and so little patience that it heals among the other faults.
func newOrdeal(site *Site, seed uint64) *ordeal {
	o := &ordeal{dice: dice{rand.New(rand.NewPCG(seed, 11))}, cuts: seed%EditSeeds >= CutSeeds}
	if site.Servers, o.doomed = oneOf(o.dice, 5, 5, 5, 6, 7), oneOf(o.dice, 0, 0, 1, 2); o.doomed > 0 {
		site.Spares = 0 // A change of the servers could leave the doomed in the majority.
	}
	lost := o.between(200*time.Millisecond, 2*time.Second)
	site.Healing.Patience = placement.Patience{Lost: lost, Absent: lost + o.between(time.Millisecond, 2*time.Second), Back: o.between(time.Second/2, 3*time.Second)}
	return o
}

// spares reports whether a fault is left out. Beside servers that never return, a lost disk could leave no majority of sound ones.
func (o *ordeal) spares(f workload.Fault) bool {
	return o != nil && o.doomed > 0 && (f.Kind == workload.Wipe || f.Kind == workload.Rewind)
}

// inflict strikes pairs of servers at random, and ends with the doomed.
func (o *ordeal) inflict(w *World, healed time.Duration) {
	if o == nil {
		return
	}
	w.tracef("patience %+v, and %d servers are doomed", w.Healing.Patience, o.doomed)
	for range 1 + o.IntN(3) {
		at := time.Second + time.Duration(o.Int64N(int64(healed-time.Second)))
		w.at(at, func() { w.after(min(healed-at, o.between(time.Second, 8*time.Second)), o.strike(w, o.pair(w), healed)) })
	}
	for i := 0; o.cuts && i < 5; i++ {
		at := time.Second + time.Duration(o.Int64N(int64(healed-time.Second)))
		w.at(at, func() { o.hamper(w, o.pair(w), min(healed-at, o.between(2*time.Second, 12*time.Second))) })
	}
	w.at(healed-time.Duration(o.Int64N(int64(healed/2))), func() {
		// A server whose disk is still empty cannot help to make up a majority.
		founded := !slices.ContainsFunc(w.servers, func(s *server) bool { return s.disk.Stored.Snapshot == nil })
		for _, s := range o.pair(w)[:o.doomed] {
			if founded {
				w.tracef("server %d is lost for good", s.number)
				s.member = false
				s.kill()
			}
		}
	})
}

// pair is two servers that share a partition, if any has been placed.
func (o *ordeal) pair(w *World) []*server {
	numbers := w.Members()
	if leader := w.raftLeader(); leader != nil && len(leader.life.table.Partitions) > 0 {
		numbers = leader.life.table.Partitions[o.IntN(len(leader.life.table.Partitions))].Servers()
	}
	order := o.Perm(len(numbers))
	return []*server{w.servers[numbers[order[0]]-1], w.servers[numbers[order[len(order)-1]]-1]}
}

func (o *ordeal) strike(w *World, pair []*server, healed time.Duration) (mend func()) {
	var mends []func()
	if kind := oneOf(o.dice, workload.Isolate, workload.Isolate, workload.Isolate, workload.Pause, workload.Kill); kind == workload.Isolate {
		strays := slices.DeleteFunc(o.Perm(w.Processes), func(int) bool { return o.IntN(2) == 0 })
		mends = append(mends, w.sunder([]int{pair[0].number, pair[1].number}, strays...))
	} else {
		mends = append(mends, w.strike(workload.Fault{Kind: kind}, pair[0]), w.strike(workload.Fault{Kind: kind}, pair[1]))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
		for _, s := range pair {
			if o.IntN(3) > 0 {
				w.after(min(healed-w.Now(), o.between(time.Second/2, 4*time.Second)), s.holdLog())
			}
		}
	}
}

// hamper strikes a pair in a way that leaves both beating for the rest of the site.
func (o *ordeal) hamper(w *World, pair []*server, lasts time.Duration) {
	if a, b := pair[0].number, pair[1].number; o.IntN(4) > 0 {
		routes := []route{{a, b}, {b, a}}[:oneOf(o.dice, 1, 2, 2)]
		w.tracef("the routes %v are cut", routes)
		w.after(lasts, w.sever(routes))
		return
	}
	for _, s := range pair {
		s.fillDisk(lasts)
	}
	w.reload(nil, 0)
}

// fillDisk also keeps new inventories from the server, since its log would bring none.
func (s *server) fillDisk(lasts time.Duration) {
	w, disk := s.world, s.disk
	w.tracef("the disk of server %d is full", s.number)
	disk.SetFull(true)
	s.buildsFrom = max(s.buildsFrom, w.Now()+lasts)
	w.after(lasts, func() { disk.SetFull(false) })
}

// sunder parts some servers from the others. They still hear each other, and the field. So do the strays, which are field machines that hear only them.
func (w *World) sunder(apart []int, strays ...int) (mend func()) {
	w.tracef("servers %v are cut off, with the field machines %v", apart, strays)
	apart = slices.Clone(apart)
	for _, machine := range strays {
		apart = append(apart, -1-machine)
	}
	var routes []route
	for _, s := range w.servers {
		for _, inside := range apart {
			if !slices.Contains(apart, s.number) {
				routes = append(routes, route{inside, s.number}, route{s.number, inside})
			}
		}
	}
	return w.sever(routes)
}

// holdLog keeps the registry's log from a server, while its nodes run on.
func (s *server) holdLog() (mend func()) {
	s.world.tracef("the log of server %d is held up", s.number)
	s.logHeld++
	return func() { s.logHeld-- }
}
