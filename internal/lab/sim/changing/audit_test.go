package changing

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to try")
)

const (
	operators, rounds, wishesInRound = 3, 3, 8
	sensors                          = "id,quantity,min,max,zone\ns0,load,0,9,z\ns1,load,0,9,z\ns2,load,0,9,z\n"
)

func TestEveryConfirmedChangeHasExactlyOneEntry(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSite(t, seed)
				s.during(func() { s.play(seed) })
			})
		})
	}
}

type site struct {
	*world
	// made has each wish that has been carried out, by its caller. No two have the same.
	made map[string]*rpc.Call
}

func newSite(t *testing.T, seed uint64) *site {
	s := &site{world: &world{t: t, random: rand.New(rand.NewPCG(seed, 0))}, made: map[string]*rpc.Call{}}
	s.firstLevel.Store(wire.Level2)
	return s
}

// during runs the servers for as long as work takes.
func (s *site) during(work func()) {
	s.rebuild()
	ctx, stop := context.WithCancel(s.t.Context())
	go s.run(ctx)
	defer time.Sleep(time.Minute) // Every goroutine must have ended with the test.
	defer stop()
	defer s.locked(func() {
		for n := range s.processes {
			s.kill(n)
		}
	})
	work()
}

func (s *site) play(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	s.insist(random, &rpc.Call{Operation: admin.ApplyInventory, Caller: "first", Body: []byte(sensors)})
	older := s.backup()
	for round := range uint64(rounds) {
		s.underFaults(random, func(operator int) {
			own := rand.New(rand.NewPCG(seed, 2+round*operators+uint64(operator)))
			for i := range wishesInRound {
				s.insist(own, s.wish(own, operator, fmt.Sprintf("op%d-%d-%d", operator, round, i)))
			}
		})
		s.check()
		latest := s.backup()
		// A restore that is repeated is made again, so only these meet no faults.
		restore := &rpc.Call{Operation: admin.Restore, Caller: fmt.Sprint("restorer-", round), Body: latest}
		if random.IntN(2) == 0 {
			s.locked(s.rebuild)
		} else {
			restore.Body, restore.Parameters = older, fmt.Sprint("if_version=", s.leading().registry.State().InventoryVersion)
		}
		s.leading()
		s.insist(random, restore)
		s.check()
		older = latest
	}
}

func (s *site) underFaults(random *rand.Rand, work func(operator int)) {
	var working, striking sync.WaitGroup
	for operator := range operators {
		working.Go(func() { work(operator) })
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	striking.Go(func() {
		for clock.Sleep(ctx, time.Duration(random.Int64N(int64(700*time.Millisecond)))) {
			s.locked(func() { s.strike(random) })
		}
	})
	working.Wait()
	cancel()
	striking.Wait()
	s.locked(s.heal)
}

// wish changes something that is the operator's alone, so that repeating it changes nothing more.
func (s *site) wish(random *rand.Rand, operator int, caller string) *rpc.Call {
	call := func(operation, name, body string, args ...any) *rpc.Call {
		return &rpc.Call{Operation: operation, Name: name, Caller: caller, Address: "at " + caller, Body: fmt.Appendf(nil, body, args...)}
	}
	// undo finds an earlier wish of the operator that is still in force.
	undo := func(made, undoing string) (wish *rpc.Call) {
		s.locked(func() {
			for _, earlier := range slices.Sorted(maps.Keys(s.made)) {
				if c := s.made[earlier]; c.Operation == made && earlier[:len("op0-0")] == caller[:len("op0-0")] && c.Name != "" {
					wish = call(undoing, c.Name, "")
				} else if c.Operation == undoing && wish != nil && wish.Name == c.Name {
					wish = nil
				}
			}
		})
		return wish
	}
	sensor := fmt.Sprint("s", operator)
	wishes := []*rpc.Call{
		call(admin.SetCells, "", `{"where": "{id=\"%s\"}", "set": {"max": "%d"}}`, sensor, 10+random.IntN(1e9)),
		call(admin.PatchInventory, "", "id,max\n%s,%d\n", sensor, 10+random.IntN(1e9)),
		call(admin.SetGroup, "", `{"label": "id", "value": %q, "numbers": {"capacity": %d}}`, sensor, random.IntN(1e9)),
		call(admin.TakeOut, sensor, `{"reason": %q}`, caller),
		call(admin.PutQuestion, caller, `{"query": "max(load)", "accuracy": 1}`),
		call(admin.AddToken, caller, `{"name": %q}`, caller),
		call(admin.AddServer, fmt.Sprint(servers+1+operator), `{"address": "%s:1"}`, caller),
		undo(admin.TakeOut, admin.PutBack), undo(admin.PutQuestion, admin.RemoveQuestion),
		undo(admin.AddToken, admin.RevokeToken), undo(admin.AddServer, admin.RemoveServer),
	}
	wishes = slices.DeleteFunc(wishes, func(c *rpc.Call) bool { return c == nil })
	return wishes[random.IntN(len(wishes))]
}

// insist sends a wish to one server after another, until one says that it is so.
func (s *site) insist(random *rand.Rand, wish *rpc.Call) {
	for inDoubt, giveUp := false, time.Now().Add(10*time.Minute); time.Now().Before(giveUp); time.Sleep(50 * time.Millisecond) {
		var p *process
		if s.locked(func() { p = s.processes[1+random.IntN(servers)] }); p == nil {
			continue
		}
		outcome := p.admin.Peers.AtLeader(p.ctx, new(*wish))
		already := bytes.Contains(outcome.Body, []byte("already a token")) || bytes.Contains(outcome.Body, []byte("there is no")) || bytes.Contains(outcome.Body, []byte("not in the cluster"))
		switch {
		case p.ctx.Err() != nil || outcome.Status == http.StatusGatewayTimeout:
			inDoubt = true
		case outcome.Status == http.StatusOK || inDoubt && already:
			s.locked(func() { s.made[wish.Caller] = wish })
			return
		case already:
			s.t.Errorf("%s was made although it was refused: %s", wish.Caller, outcome.Body)
			return
		}
	}
	s.t.Errorf("%s of %s was never carried out", wish.Operation, wish.Caller)
}

// leading waits for the servers to settle.
func (s *site) leading() (leader *process) {
	for waited := 0; leader == nil; waited++ {
		time.Sleep(2 * time.Second)
		s.locked(func() {
			if n := s.processes[1].Leader(); n != 0 && s.processes[2].Leader() == n && s.processes[3].Leader() == n {
				leader = s.processes[n]
			}
		})
		if waited > 60 {
			s.t.Fatal("the servers found no leader")
		}
	}
	return leader
}

func (s *site) backup() []byte {
	var file bytes.Buffer
	p := s.leading()
	testtool.Must(s.t, testtool.MustGet(p.admin.Backup(p.registry.State())).Save(&file))
	return file.Bytes()
}

func (s *site) check() {
	s.leading()
	time.Sleep(time.Second)
	for _, p := range s.processes[1:] {
		entries, count := testtool.MustGet(p.registry.State().Trail.Find(trail.Search{Limit: trail.MaxEntries})).Entries, map[string]int{}
		for _, e := range entries {
			if wish := s.made[e.By]; wish == nil || wish.Operation != e.Operation || wish.Address != e.Address {
				s.t.Fatalf("server %d has an entry that nobody asked for: %+v", p.server, e)
			}
			count[e.By]++
		}
		for caller, wish := range s.made {
			if count[caller] != 1 {
				s.t.Fatalf("server %d has %d entries for a confirmed change: %s by %s", p.server, count[caller], wish.Operation, caller)
			}
		}
		if told, is := s.replay(entries), cellsOf(p); !maps.Equal(told, is) {
			s.t.Fatalf("the entries of server %d lead to\n%v, and it has\n%v", p.server, told, is)
		}
	}
}

// replay checks each old value against the new one before it. It follows one field of each kind of thing.
func (s *site) replay(entries []trail.Entry) map[string]string {
	cells := map[string]string{}
	for _, e := range entries {
		for _, c := range e.Changes {
			set := func(field, old, next string) {
				key := fmt.Sprint(c.Kind, " ", c.Name, " ", field)
				if cells[key] != old {
					s.t.Fatalf("%s is said to have changed %s from %q, and it was %q", e.By, key, old, cells[key])
				}
				cells[key] = next
			}
			switch c.Field {
			case "level": // The cluster is a new one.
				clear(cells)
			case "row":
				for cell := range strings.FieldsSeq(c.New) {
					if field, value, _ := strings.Cut(cell, "="); field == "max" || field == "out_of_service" {
						set(field, "", value)
					}
				}
			case "max", "capacity", "out_of_service", "query", "role", "address":
				set(c.Field, c.Old, c.New)
			}
		}
	}
	maps.DeleteFunc(cells, func(_, value string) bool { return value == "" })
	return cells
}

func cellsOf(p *process) map[string]string {
	cells, state := map[string]string{}, p.registry.State()
	for v, i := range state.Site.Rows() {
		cells["sensor "+v.ID(i)+" max"] = fmt.Sprint(int(v.At(i).Limits.Hi))
	}
	for id, reason := range state.Site.OutOfService() {
		cells["sensor "+id+" out_of_service"] = reason
	}
	for _, n := range state.Site.Groups() {
		cells[fmt.Sprint("group ", n.Group, " ", n.Name)] = n.Cell
	}
	for _, q := range state.Questions {
		cells["question "+q.Name+" query"] = q.Query
	}
	for _, token := range state.Tokens {
		cells["token "+token.Name+" role"] = string(registry.Reader)
	}
	for _, m := range p.Status().Members {
		if m.Server > servers {
			cells[fmt.Sprint("server ", m.Server, " address")] = m.Address
		}
	}
	return cells
}
