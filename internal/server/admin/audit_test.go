package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

func raiseToTwo(a *Admin) {
	a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, Level: wire.Level2}).Encode()))
}

func auditedAdmin(t testing.TB) *Admin {
	a, _ := newAdmin(t)
	raiseToTwo(a)
	return a
}

func entriesOf(a *Admin) []trail.Entry {
	return testtool.MustGet(a.Registry.State().Trail.Find(trail.Search{Limit: trail.MaxEntries})).Entries
}

func textOf(e trail.Entry) string {
	var changes []string
	for _, c := range e.Changes {
		changes = append(changes, fmt.Sprintf("%s %s %s %s>%s", c.Kind, c.Name, c.Field, c.Old, c.New))
	}
	return strings.Join(changes, "; ")
}

func TestEntriesHaveTheOldAndNewValues(t *testing.T) {
	a := auditedAdmin(t)
	const defaults = "period_ms=1000 cost=1 latency_ms=50"
	for i, step := range []struct{ operation, name, parameters, body, want string }{
		{SetCells, "", "new_value=true", `{"where": "{id=\"a\"}", "set": {"feeder": "17", "max": "10.5"}}`, "sensor a max 10>10.5; sensor a feeder >17"},
		{PatchInventory, "", "", "id,station,number:rating\nb,far,40\n", "sensor b number:rating >40; sensor b station default>far"},
		{TakeOut, "b", "", `{"reason": "under repair"}`, "sensor b out_of_service >under repair"},
		{ApplyInventory, "", "if_version=4&retire=1", "id,quantity,min,max,feeder\na,load,0,10.5,\nc,load,0,1,2\n", "sensor a feeder 17>; " +
			"sensor b row station=far quantity=load min=0 max=20 " + defaults + ` out_of_service="under repair" number:rating=40>; ` +
			"sensor c row >station=default quantity=load min=0 max=1 " + defaults + " feeder=2"},
		{AddToken, "", "", `{"name": "ann", "role": "operator"}`, "token ann budget >0; token ann priority >normal; token ann role >operator"},
		{RevokeToken, "ann", "", "", "token ann budget 0>; token ann priority normal>; token ann role operator>"},
		{revokeOperation, "", "", `["` + strings.Repeat("ab", 32) + `"]`, "site site revoked_credentials >1"},
	} {
		call := &rpc.Call{Operation: step.operation, Name: step.name, Parameters: step.parameters, Body: []byte(step.body), Caller: "op9", Address: "10.0.0.9"}
		perform(t, a, call)
		a.Peers.Perform(t.Context(), call) // Repeating it changes nothing, and so adds nothing.
		entries := entriesOf(a)
		if e := entries[len(entries)-1]; len(entries) != i+1 || textOf(e) != step.want || e.By != "op9" || e.Address != "10.0.0.9" || e.Operation != step.operation || time.Since(time.UnixMilli(e.AtMs)).Abs() > time.Hour {
			t.Fatalf("%s left %d entries, the last %+v with\n%s, want\n%s", step.operation, len(entries), e.Head, textOf(e), step.want)
		}
	}
	shown := string(testtool.MustGet(json.Marshal(entriesOf(a))))
	if i := slices.IndexFunc(a.Registry.State().Revoked, func(hash string) bool { return strings.Contains(shown, hash[:16]) }); i >= 0 {
		t.Errorf("a hash is in the trail: %s", shown)
	}
}

func TestSplitHasItsEntry(t *testing.T) {
	a := auditedAdmin(t)
	mustPerform(t, a, ApplyInventory, "retire=2", tenToAStation(80))
	_, _, err := a.committer.commit(t.Context(), &rpc.Call{Operation: splitOperation}, func(s *registry.State) (*registry.Change, error) { return s.NewSplit(20) })
	if got := textOf(entriesOf(a)[1]); err != nil || got != "site site partition_size >20; site site partitions 1>4" {
		t.Errorf("got %s, and %v", got, err)
	}
}

func TestLevelOneStoresNothingNew(t *testing.T) {
	a, _ := newAdmin(t)
	a.AuditDays = 7
	state := mustPerform(t, a, PatchInventory, "", "id,feeder\na,17\n")
	if saved := testtool.MustGet(registry.ReadBackup(backupOf(a))); !state.Trail.Empty() || saved.Format != 5 || saved.Level != 0 || saved.Audit != nil {
		t.Errorf("the trail is %+v, and the backup %+v", state.Trail, saved)
	}
	if note := a.noteOfMember(t.Context(), &rpc.Call{}, "there:1")(4, "", false); note != nil {
		t.Error("a change of the servers got a note, which an older server would drop")
	}
}

func TestRestoreBringsBackTheTrailAndTheLevel(t *testing.T) {
	lost := auditedAdmin(t)
	mustPerform(t, lost, PatchInventory, "", "id,feeder\na,17\n")
	restore := &rpc.Call{Operation: Restore, Parameters: "if_version=1", Body: backupOf(lost)}

	a, _ := newAdmin(t)
	if got := a.Peers.Perform(t.Context(), restore); got.Status != http.StatusConflict || !strings.Contains(string(got.Body), "level raise 2") {
		t.Errorf("a running site at level 1 got %d %s", got.Status, got.Body)
	}
	a.Registry.Restore(nil)
	restore.Parameters = ""
	perform(t, a, restore)
	perform(t, a, restore)
	entries := entriesOf(a)
	if len(entries) != 3 || entries[0].Head != entriesOf(lost)[0].Head || !strings.HasPrefix(textOf(entries[1]), "site site level 1>2; site site restored_entries >1; sensor a row") || entries[2].Total != 0 {
		t.Errorf("two restores left %+v", entries)
	}
}

func TestTrailIsKeptForTheDaysThatWereLastGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		a := auditedAdmin(t)
		edit := func(after time.Duration, entries int) {
			t.Helper()
			time.Sleep(after)
			mustPerform(t, a, PatchInventory, "", fmt.Sprintf("id,feeder\na,f%d\n", a.Registry.State().Revision))
			if got := entriesOf(a); len(got) != entries {
				t.Fatalf("want %d entries, got %+v", entries, got)
			}
		}
		edit(0, 1)
		edit(89*day, 2)
		edit(2*day, 2)
		a.AuditDays = 365
		edit(100*day, 3)
		a.AuditDays = 0 // The next leader was started without the flag.
		edit(100*day, 4)
		if got := textOf(entriesOf(a)[2]); !strings.Contains(got, "audit_days 90>365") {
			t.Errorf("the new term is not in %s", got)
		}
	})
}

func TestOneWrongClockErasesNoEntry(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for othersLag, entries := range map[time.Duration]int{year: 2, 0: 1} {
		inTrouble(t, noTrouble, func(t *testing.T, a *Admin, _ *stubHost) {
			began := time.Now()
			a.CallPeer = func(ctx context.Context, _ int, call *rpc.Call) (*rpc.Outcome, error) {
				if call.Operation == clockOperation { // The clocks agree until this server's jumps.
					return rpc.OutcomeOf(time.Now().Add(-min(othersLag, time.Since(began))).UnixMilli(), nil), nil
				}
				return a.Peers.Perform(ctx, call), nil
			}
			raiseToTwo(a)
			mustPerform(t, a, PatchInventory, "", "id,feeder\na,17\n")
			time.Sleep(year)
			if mustPerform(t, a, PatchInventory, "", "id,feeder\na,18\n"); len(entriesOf(a)) != entries {
				t.Errorf("with the other clocks %v behind, the entries are %+v", othersLag, entriesOf(a))
			}
		})
	}
}

// BenchmarkAudit times the leader's edits with and without a trail. It takes -sensors, and -benchtime 1x or 3x.
func BenchmarkAudit(b *testing.B) {
	file := largeFile(*benchSensors)
	for _, audited := range []bool{false, true} {
		a, _ := newAdmin(b)
		a.PartitionSize = 125_000
		edits := 0
		step := func(name string, do func(b *testing.B)) {
			b.Run(fmt.Sprint(name, "/audited=", audited), func(b *testing.B) {
				for b.Loop() {
					edits++
					do(b)
				}
				b.ReportMetric(float64(a.Registry.State().Trail.Size()), "trail-B")
			})
		}
		step("import", func(b *testing.B) {
			if a.Registry.Restore(nil); audited {
				raiseToTwo(a)
			}
			mustPerform(b, a, ApplyInventory, "", file)
		})
		set := func(where string) func(b *testing.B) {
			return func(b *testing.B) {
				mustPerform(b, a, SetCells, "", fmt.Sprintf(`{"where": %q, "set": {"note": "n%d"}}`, where, edits))
			}
		}
		step("all", set(`{id=~".+"}`))
		step("one", set(`{id="f7-7"}`))
		step("search", func(*testing.B) {
			testtool.MustGet(a.Registry.State().Trail.Find(trail.Search{Limit: 100, Sensor: "f7-7"}))
		})
	}
}

func TestLoneServerForgetsOnlyWhatItHasSeenGrowOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		a := auditedAdmin(t)
		mustPerform(t, a, PatchInventory, "", "id,feeder\na,17\n")
		time.Sleep(year) // To a server that starts now, a fast clock looks the same.
		a = New(a.Parts, a.host)
		if mustPerform(t, a, PatchInventory, "", "id,feeder\na,18\n"); len(entriesOf(a)) != 2 {
			t.Errorf("after the start, the entries are %+v", entriesOf(a))
		}
		time.Sleep(year)
		if mustPerform(t, a, PatchInventory, "", "id,feeder\na,19\n"); len(entriesOf(a)) != 1 {
			t.Errorf("a year later, the entries are %+v", entriesOf(a))
		}
	})
}

// keepingCluster commits nothing, and so is a leader that is lost with its change on its own disk.
type keepingCluster struct {
	soloCluster
	log cluster.LogReader
}

func (c keepingCluster) Propose(_ context.Context, data []byte, _ bool) error {
	c.log.Apply(data)
	return nil
}

func TestRevocationThatOutlivesItsLeaderNamesItsAuthor(t *testing.T) {
	for _, othersFirst := range []bool{false, true} {
		a := auditedAdmin(t)
		expect(t, a, AddToken, "", "", `{"name": "script"}`, "")
		var found []registry.Revocation
		lost := *a.Parts
		lost.Cluster = keepingCluster{log: registry.RevocationReader(func(r registry.Revocation) { found = append(found, r) })}
		New(&lost, a.host).Peers.Perform(t.Context(), &rpc.Call{Operation: RevokeToken, Name: "script", Caller: "desk-7", Address: "10.0.0.7"})
		if othersFirst {
			testtool.Must(t, a.ShareRevocations(t.Context(), found[0].Fingerprints))
		}
		for range 2 {
			testtool.Must(t, a.ShareAuthors(t.Context(), found))
		}
		named := slices.DeleteFunc(entriesOf(a), func(e trail.Entry) bool { return e.By != "desk-7" || e.Address != "10.0.0.7" || e.Name != "script" })
		if len(named) != 1 || len(a.Registry.State().Tokens) > 0 {
			t.Errorf("the entries are %+v", entriesOf(a))
		}
	}
}

func TestChangeIsToldAsItIsAppliedAtEveryLevel(t *testing.T) {
	unaudited, _ := newAdmin(t)
	for _, a := range []*Admin{unaudited, auditedAdmin(t)} {
		var told []string
		a.Registry.OnChange(func(head *trail.Head, _ uint64) { told = append(told, head.By+" "+head.Operation) })
		expect(t, a, TakeOut, "a", "", `{"reason": "repair"}`, "")
		a.Registry.Restore(a.Registry.Snapshot())
		a.Registry.Apply(testtool.MustGet((&registry.Change{Head: &trail.Head{By: "too late"}}).Encode()))
		if !slices.Equal(told, []string{"ann " + TakeOut}) {
			t.Errorf("level %d told of %q", a.Registry.State().LevelInForce(), told)
		}
	}
}

// After a crash of every server, a change that was stored but not yet applied arrives only in a snapshot.
func TestChangeThatComesInASnapshotIsTold(t *testing.T) {
	a, told := auditedAdmin(t), []string(nil)
	before := a.Registry.Snapshot()
	expect(t, a, TakeOut, "a", "", `{"reason": "repair"}`, "")
	after := a.Registry.Snapshot()
	a.Registry.Restore(before)
	a.Registry.OnChange(func(head *trail.Head, _ uint64) { told = append(told, head.By+" "+head.Operation) })
	if a.Registry.Restore(after); !slices.Equal(told, []string{"ann " + TakeOut}) {
		t.Errorf("it told of %q", told)
	}
}
