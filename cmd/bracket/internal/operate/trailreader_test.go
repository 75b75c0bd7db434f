package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

func withEntry(t trail.Trail, id trail.ID, operation string, changes int) trail.Trail {
	var d trail.Draft
	for i := range changes {
		d.Set(trail.Sensor, fmt.Sprint("s", i), "feeder", "1", "2")
	}
	return testtool.MustGet(t.With(d.Finish(trail.Head{ID: id, AtMs: int64(id), Operation: operation})))
}

// followSite returns a check of what a follower of the site is given next. With a sensor, it follows only that one.
func followSite(t *testing.T, site *trail.Trail, sensor string) (expect func(after string, want ...trail.ID)) {
	r := &trailReader{search: url.Values{}, whole: true, given: map[trail.ID]bool{}}
	r.call = func(_ context.Context, _, path string, _ []byte) ([]byte, error) {
		s := trail.Search{Limit: 2, Sensor: sensor}
		testtool.Must(t, rpc.Parameters{"after": &s.After, "entry": &s.Entry, "from_change": &s.FromChange}.Read(testtool.MustGet(url.Parse(path)).RawQuery))
		found, err := site.Find(s)
		if err != nil {
			return nil, &api.Error{Code: "not_found"}
		}
		return json.Marshal(found)
	}
	return func(after string, want ...trail.ID) {
		t.Helper()
		var got []trail.ID
		for range 2 {
			testtool.Must(t, r.readNew(t.Context(), func(e *trail.Entry) {
				if got = append(got, e.ID); len(e.Changes) != e.Total {
					t.Errorf("entry %d has %d of its %d changes", e.ID, len(e.Changes), e.Total)
				}
			}))
		}
		if !slices.Equal(got, want) {
			t.Errorf("after %s it saved %d, and not %d", after, got, want)
		}
	}
}

func TestFollowerOfOneSensorGetsWhatARestoreAdds(t *testing.T) {
	site := withEntry(trail.Trail{}, 2, admin.SetCells, 1)
	expect := followSite(t, &site, "s0")
	expect("an edit", 2)
	site = withEntry(testtool.MustGet(site.Joined(withEntry(trail.Trail{}, 1, admin.SetCells, 1))), 3, admin.Restore, 0)
	expect("a restore that changes other things", 1)
}

func TestFollowerSavesEveryChangeOnce(t *testing.T) {
	var site trail.Trail
	expect := followSite(t, &site, "")
	first := withEntry(trail.Trail{}, 1, admin.SetCells, 12_000)
	site = withEntry(first, 2, admin.SetCells, 1)
	expect("a large edit", 1, 2)
	site = withEntry(first, 3, admin.SetCells, 1)
	expect("a rollback", 3)
	backup := withEntry(site, 4, admin.SetCells, 1)
	site = withEntry(trail.Trail{}, 5, admin.AddToken, 1)
	expect("the loss of every entry", 5)
	site = withEntry(testtool.MustGet(site.Joined(backup)), 6, admin.Restore, 0)
	expect("a restore", 6, 4)
}

func TestSearchGoesByTheServersClockAndThenByOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverMs = 10_000 // Its clock is decades behind the caller's.
		site := withEntry(withEntry(trail.Trail{}, 1000, admin.SetCells, 1), 9000, admin.SetCells, 1)
		r := &trailReader{search: url.Values{}, from: time.Now().Add(-5 * time.Second), given: map[trail.ID]bool{}}
		var got []trail.ID
		r.call = func(_ context.Context, _, path string, _ []byte) ([]byte, error) {
			s, since := trail.Search{Limit: 2}, time.Hour
			testtool.Must(t, rpc.Parameters{"after": &s.After, "since": &since}.Read(testtool.MustGet(url.Parse(path)).RawQuery))
			s.FromMs = serverMs - since.Milliseconds()
			return json.Marshal(testtool.MustGet(site.Find(s)))
		}
		for range 2 {
			testtool.Must(t, r.readNew(t.Context(), func(e *trail.Entry) { got = append(got, e.ID) }))
			site = withEntry(site, 2000, admin.SetCells, 1) // The clock has been set back.
		}
		if !slices.Equal(got, []trail.ID{9000, 2000}) {
			t.Errorf("it gave %d", got)
		}
	})
}

func TestSearchThatIsHeldUpLosesNoEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := withEntry(trail.Trail{}, trail.ID(time.Now().UnixMilli()), admin.SetCells, 1)
		r, got := &trailReader{search: url.Values{}, from: time.Now(), given: map[trail.ID]bool{}}, 0
		pauses := []time.Duration{2 * time.Second, 5 * time.Second, 5 * time.Second}
		r.call = func(_ context.Context, _, path string, _ []byte) ([]byte, error) {
			var since time.Duration
			testtool.Must(t, rpc.Parameters{"since": &since}.Read(testtool.MustGet(url.Parse(path)).RawQuery))
			time.Sleep(pauses[0])
			pauses = pauses[1:]
			return json.Marshal(testtool.MustGet(site.Find(trail.Search{Limit: 2, FromMs: time.Now().Add(-since).UnixMilli()})))
		}
		time.Sleep(time.Second)
		if testtool.Must(t, r.read(t.Context(), func(*trail.Entry) { got++ })); got != 1 {
			t.Errorf("it gave %d entries", got)
		}
	})
}
