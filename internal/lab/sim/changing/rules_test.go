package changing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const rulesRounds, stepsInRound = 6, 25

// The registry's rules belong to its state, so they must hold whichever operations have led there.
func TestRulesHoldAfterAnyChanges(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := &ruled{site: newSite(t, seed), random: rand.New(rand.NewPCG(seed, 1))}
				r.clocksAheadMs.Store(int64(seed%2) * time.Hour.Milliseconds())
				r.during(r.play)
			})
		})
	}
}

type ruled struct {
	*site
	random *rand.Rand
	leader *process
	// hadRoles and hadProcesses are of the present cluster.
	hadRoles, hadProcesses bool
}

// saved is a backup, and the state that it was made from.
type saved struct {
	file  []byte
	state *registry.State
}

func (r *ruled) state() *registry.State { return r.leader.registry.State() }

func (r *ruled) send(call *rpc.Call) *rpc.Outcome {
	return r.leader.admin.Peers.AtLeader(r.leader.ctx, call)
}

func (r *ruled) must(call *rpc.Call) {
	if outcome := r.send(call); outcome.Status != http.StatusOK {
		r.t.Fatalf("%s gave %s", call.Operation, outcome.Body)
	}
}

func (r *ruled) play() {
	r.leader = r.leading()
	r.firstLevel.Store(1 + r.random.Uint32N(wire.Supported().Highest))
	r.trial.Store(true)
	r.must(&rpc.Call{Operation: admin.ApplyInventory, Body: []byte(meters)})
	r.trial.Store(false)
	r.firstLevel.Store(wire.Supported().Highest)
	operations, backups := slices.Sorted(maps.Keys(draws)), []saved{{r.backup(), r.state()}}
	for range rulesRounds {
		for range stepsInRound {
			r.step(drawing{r.random, r.state()}.call(operations[r.random.IntN(len(operations))]))
		}
		backups = append(backups, saved{r.backup(), r.state()})
		switch r.random.IntN(4) {
		case 0:
			r.rebuildFrom(backups[len(backups)-1])
		case 1:
			r.removeTwiceWithAServerAway()
		default:
			r.restore(backups[r.random.IntN(len(backups))])
		}
	}
}

// step checks that what is stored would be accepted if it were sent again.
func (r *ruled) step(call *rpc.Call) {
	before := r.state()
	r.send(call)
	after := r.state()
	fail := func(format string, args ...any) {
		r.t.Fatalf("after %s %.300s: %s", call.Operation, call.Body, fmt.Sprintf(format, args...))
	}
	r.hadRoles, r.hadProcesses = r.hadRoles || len(after.Mappings) > 0, r.hadProcesses || after.Processes != nil
	for _, q := range after.Questions {
		if again := r.send(&rpc.Call{Operation: admin.PutQuestion, Name: q.Name, Body: testtool.MustGet(json.Marshal(q))}); again.Status != http.StatusOK {
			fail("%s would be refused: %s", q.Query, again.Body)
		}
	}
	if lacks := lack.InSite(after.Site); len(lacks) > len(lack.InSite(before.Site)) {
		fail("a source has lost its proof:%v", lacks)
	}
	for _, n := range after.Site.Groups() {
		if after.Site.Column("kv") == nil && !after.Site.Column(inventory.NumberMark+"kv").Has(n.Value) {
			fail("%v has lost its sensors", n.Group)
		}
	}
	for _, token := range after.Tokens {
		if len(after.SignInsOf(token.Name)) > 0 {
			fail("%s names a token and a person", token.Name)
		}
	}
}

// thingsOf gives the settings of each thing that a backup holds, by its name.
func thingsOf(state *registry.State) map[string]string {
	things := map[string]string{}
	for v, i := range state.Site.Rows() {
		row := state.Site.Row(v.ID(i))
		things[v.ID(i)] = fmt.Sprint(row.Limits, row.OutOfService, row.Stated(), row.Label("kv"), row.Label("number:capacity"))
	}
	for _, n := range state.Site.Groups() {
		things[n.Value] = n.Cell
	}
	for _, q := range state.Questions {
		things[q.Name] = q.Query
	}
	for _, token := range state.Tokens {
		things[token.Name] = string(token.Role)
	}
	for _, m := range state.Mappings {
		things[m.Group] = string(m.Role)
	}
	for _, p := range state.Processes.All() {
		things[p.Name] = fmt.Sprint(p.Stations)
	}
	return things
}

// restore checks that a dry run names all that differs, and that no role or station comes back to one who has lost it.
func (r *ruled) restore(from saved) {
	before := r.state()
	confirmed := fmt.Sprint("if_version=", before.InventoryVersion)
	tried := r.send(&rpc.Call{Operation: admin.Restore, Parameters: confirmed + "&dry_run=true", Body: from.file})
	now, then := thingsOf(before), thingsOf(from.state)
	for _, name := range slices.Concat(slices.Collect(maps.Keys(now)), slices.Collect(maps.Keys(then))) {
		if now[name] != then[name] && tried.Status == http.StatusOK && !bytes.Contains(tried.Body, fmt.Appendf(nil, "%q", name)) {
			r.t.Fatalf("%s is %q, and %q in the backup, but the dry run says only %s", name, now[name], then[name], tried.Body)
		}
	}
	hadRoles, hadProcesses := r.hadRoles, r.hadProcesses
	r.step(&rpc.Call{Operation: admin.Restore, Parameters: confirmed, Body: from.file})
	after := r.state()
	if made := after.Revision > before.Revision; made != (tried.Status == http.StatusOK) {
		r.t.Fatalf("the dry run gave %s, and the restore was made: %v", tried.Body, made)
	}
	if hadRoles && !slices.Equal(after.Mappings, before.Mappings) || hadProcesses && fmt.Sprint(after.Processes.All()) != fmt.Sprint(before.Processes.All()) {
		r.t.Fatalf("a restore took %v and %v to %v and %v", before.Mappings, before.Processes.All(), after.Mappings, after.Processes.All())
	}
}

// rebuildFrom checks that the site is then the backup's, whatever came first.
func (r *ruled) rebuildFrom(from saved) {
	epoch := r.leader.Status().Epoch
	r.clocksAheadMs.Store(0)
	r.locked(r.rebuild)
	r.leader, r.hadRoles, r.hadProcesses = r.leading(), len(from.state.Mappings) > 0, from.state.Processes != nil
	switch r.random.IntN(3) {
	case 0:
		testtool.Must(r.t, r.leader.admin.ShareRevocations(r.leader.ctx, []string{strings.Repeat("c", 32)}))
	case 1:
		r.must(drawing{}.call(admin.HoldHealing))
	}
	r.must(&rpc.Call{Operation: admin.Restore, Body: from.file})
	if r.leader = r.leading(); r.leader.Status().Epoch <= epoch && from.state.LevelInForce() >= wire.Level3 {
		r.t.Fatalf("the epoch fell from %d to %d, and each reply's version with it", epoch, r.leader.Status().Epoch)
	}
	if got := r.state(); got.LevelInForce() != from.state.LevelInForce() || !maps.Equal(thingsOf(got), thingsOf(from.state)) {
		r.t.Fatalf("level %d with %v was rebuilt as level %d with %v", from.state.LevelInForce(), thingsOf(from.state), got.LevelInForce(), thingsOf(got))
	}
}

func (r *ruled) removeTwiceWithAServerAway() {
	r.locked(func() { r.kill(1 + r.leader.server%servers) })
	for _, operation := range []string{admin.RemoveQuestion, admin.RemoveGroup, admin.RevokeToken, admin.UnmapRole, admin.UnassignStations} {
		call := drawing{r.random, r.state()}.call(operation)
		if r.send(call).Status != http.StatusOK {
			continue
		}
		var refusal api.Error
		if again := r.send(call); json.Unmarshal(again.Body, &refusal) != nil || refusal.Code != admin.NotFoundUnconfirmed {
			r.t.Fatalf("with a server away, a repeat of %s gave %s", operation, again.Body)
		}
	}
	r.locked(r.heal)
	r.leader = r.leading()
}
