package registry

import (
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestBreachLastsUntilItsRowIsMended(t *testing.T) {
	fresh := func() *Registry {
		return testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { t.Fatal(err) }))
	}
	r := fresh()
	row := inventory.Sensor{ID: "a", Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: 1, Cost: 1}
	apply := func(restore *Restore) breach.Breach {
		sensors := testtool.MustGet(testtool.MustGet(inventory.New([]inventory.Sensor{row}, nil)).MarshalBinary())
		r.Apply(testtool.MustGet((&Change{Base: r.State().Revision, Inventory: sensors, Restore: restore}).Encode()))
		return r.State().Breaches.Find(breach.KeyOf(&row))
	}
	apply(nil)
	both := breach.Breach{Key: breach.KeyOf(&row), Stretch: &breach.Stretch{Low: 150, High: 150}, Rate: new(breach.RateOf(&row))}
	amendment := EncodeAmendment(&breach.Amendment{Breaches: []breach.Breach{both}})
	if r.Apply(amendment); r.State().Revision != 1 {
		t.Error("an administrator's change that is under way would be ignored")
	}
	snapshot, backup := r.Snapshot(), testtool.MustGet(ReadBackup(testtool.MustGet(r.State().Backup(nil))))
	r = fresh()
	if got := apply(&Restore{Breaches: backup.Breaches}); !reflect.DeepEqual(got, both) {
		t.Errorf("a backup gave %+v", got)
	}
	r = fresh()
	r.Restore(snapshot)
	row.Cost = 2
	if got := apply(nil); !reflect.DeepEqual(got, both) {
		t.Errorf("a snapshot and a new cost left %+v", got)
	}
	row.Limits.Hi = 200
	apply(nil)
	row.Limits.Hi = 100
	if got := apply(nil); !reflect.DeepEqual(got, both) {
		t.Errorf("wider limits that were undone left %+v", got)
	}
	earlier := r.State().Breaches
	row.MaxRate = 500
	apply(nil)
	if r.Apply(amendment); r.State().Breaches.Find(both.Key).Rate != nil {
		t.Errorf("a new rate and a late amendment left %+v", r.State().Breaches)
	}
	row.MaxRate = 1
	apply(nil)
	if r.Restore(r.Snapshot()); len(r.State().Breaches.Lacking(earlier).Breaches) > 0 {
		t.Error("a server that missed both edits would bring the broken rate back")
	}
	row.Source = "modbus://meter/holding/0"
	apply(nil)
	mended := []breach.Closed{{Key: both.Key, RateEdited: 5}}
	if r.Apply(amendment); len(r.State().Breaches.Breaches) > 0 || !reflect.DeepEqual(r.State().Breaches.Closed, mended) {
		t.Errorf("a new source and a late amendment left %+v", r.State().Breaches)
	}
}

func TestRestoredBreachesAreToldBeforeTheirInventory(t *testing.T) {
	told, toldAtAdoption := 0, 0
	r := testtool.MustGet(New(func(*inventory.Site, uint64) { toldAtAdoption = told }, func(err error) { t.Fatal(err) }))
	r.OnInventory(func(l *breach.Ledger) { told = len(l.Breaches) })
	row := inventory.Sensor{ID: "a", Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: time.Second, Cost: 1}
	sensors := testtool.MustGet(testtool.MustGet(inventory.New([]inventory.Sensor{row}, nil)).MarshalBinary())
	restore := &Restore{Breaches: []breach.Breach{{Key: breach.KeyOf(&row), Stretch: &breach.Stretch{Low: 150, High: 150}}}}
	if r.Apply(testtool.MustGet((&Change{Inventory: sensors, Restore: restore}).Encode())); toldAtAdoption != 1 {
		t.Error("the inventory came first")
	}
}

func TestEditLogsTheLimitsThatItNarrows(t *testing.T) {
	r := testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { t.Fatal(err) }))
	row := inventory.Sensor{ID: "a", Station: "s", Quantity: "load", Period: time.Second, MaxRate: 1, Cost: 1}
	for _, row.Limits.Hi = range []float64{100, 60} {
		state, next := r.State(), inventory.SiteOf(testtool.MustGet(inventory.New([]inventory.Sensor{row}, nil)))
		change := &Change{Base: state.Revision}
		testtool.Must(t, change.SetSite(state.Site, next))
		state.KeepFormerLimits(change, next)
		r.Apply(testtool.MustGet(change.Encode()))
	}
	r.Restore(r.Snapshot())
	if s := r.State().Breaches.Find(breach.KeyOf(&row)).Stretch; !s.IsUnproven() || s.High != 100 {
		t.Errorf("the log has %+v", s)
	}
}

func TestRestoreTellsNarrowedLimitsFromAReading(t *testing.T) {
	row := inventory.Sensor{Station: "s", Quantity: "load", Period: time.Second, MaxRate: 1, Cost: 1}
	put := func(r *Registry, limit float64, restore *Restore) {
		rows := []inventory.Sensor{row, row}
		rows[0].ID, rows[1].ID, rows[0].Limits.Hi, rows[1].Limits.Hi = "narrowed", "read", limit, 60
		state, next := r.State(), inventory.SiteOf(testtool.MustGet(inventory.New(rows, nil)))
		change := &Change{Base: state.Revision, Level: wire.Level3, Restore: restore}
		testtool.Must(t, change.SetSite(state.Site, next))
		state.KeepFormerLimits(change, next)
		apply(t, r, change)
	}
	lost, rebuilt := open(t, func(err error) { t.Error(err) }), open(t, func(err error) { t.Error(err) })
	put(lost, 100, &Restore{Breaches: []breach.Breach{{Key: breach.Key{ID: "read"}, Stretch: &breach.Stretch{Low: 90, High: 90}}}})
	put(lost, 60, nil)
	put(rebuilt, 60, &Restore{Breaches: testtool.MustGet(ReadBackup(testtool.MustGet(lost.State().Backup(nil)))).Breaches})
	for id, unproven := range map[string]bool{"narrowed": true, "read": false} {
		s := rebuilt.State().Breaches.Find(breach.Key{ID: id}).Stretch
		if s == nil || s.IsUnproven() != unproven || !(breach.Place{Station: "s", Incarnation: 1}).Ends(s) {
			t.Errorf("%s has %+v", id, s)
		}
	}
}
