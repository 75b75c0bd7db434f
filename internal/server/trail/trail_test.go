package trail

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// edit changes the feeder of so many sensors, from the first on.
func edit(id ID, by string, first, sensors int) *Addition {
	var d Draft
	for i := first; i < first+sensors; i++ {
		d.Set(Sensor, fmt.Sprint("s", i), "feeder", fmt.Sprint(i), fmt.Sprint(id))
	}
	return d.Finish(Head{ID: id, AtMs: int64(id), By: by, Address: "10.0.0.7", Operation: "PATCH /v1/inventory"})
}

func (t Trail) with(a *Addition) Trail { return testtool.MustGet(t.With(a)) }

// all follows both kinds of paging.
func (t Trail) all(s Search) (entries []Entry) {
	for page := (&Result{More: true}); page.More; s.After = page.Next {
		page = testtool.MustGet(t.Find(s))
		for _, e := range page.Entries {
			for e.NextChange != 0 {
				rest := testtool.MustGet(t.Find(Search{Entry: e.ID, FromChange: e.NextChange, Sensor: s.Sensor})).Entries[0]
				e.Changes, e.NextChange = append(e.Changes, rest.Changes...), rest.NextChange
			}
			entries = append(entries, e)
		}
	}
	return entries
}

func idsOf(entries []Entry) (ids []ID) {
	for _, e := range entries {
		ids = append(ids, e.ID)
	}
	return ids
}

func TestSearchesAgreeWithAPlainList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var kept, half Trail
	var plain []Entry
	for id := ID(1); id <= 3000; id++ {
		first, sensors, by := random.IntN(50), []int{0, 1, 1, 3, 60}[random.IntN(5)], fmt.Sprint("op", random.IntN(3))
		if id%1000 == 0 {
			sensors = 3*pieceChanges + int(id)/2000
		}
		a := edit(id, by, first, sensors)
		e := Entry{Head: a.Head, Total: sensors, Changes: []Change{}}
		for i := first; i < first+sensors; i++ {
			e.Changes = append(e.Changes, Change{Kind: Sensor, Name: fmt.Sprint("s", i), Field: "feeder", Old: fmt.Sprint(i), New: fmt.Sprint(id)})
		}
		if kept, plain = kept.with(a), append(plain, e); id == 1500 {
			half = kept
		}
	}
	half.with(edit(9999, "fork", 0, 1)) // It must not write into what the later trail shares.
	if got := half.all(Search{Limit: 100}); !reflect.DeepEqual(got, plain[:1500]) || len(kept.Pages) < 3 {
		t.Errorf("an earlier trail has changed, or %d pages are too few for the test", len(kept.Pages))
	}
	kept = testtool.MustGet(Load(kept.Save()))
	for _, s := range []Search{{Limit: 7}, {Limit: 1000, By: "op1"}, {Limit: 50, Sensor: "s5"}, {Limit: 1, Sensor: "s12000"}, {Limit: 300, FromMs: 2222, By: "op2", Sensor: "s40"}} {
		var want []Entry
		for _, e := range plain {
			e.Changes = slices.DeleteFunc(slices.Clone(e.Changes), func(c Change) bool { return s.Sensor != "" && c.Name != s.Sensor })
			if e.AtMs >= s.FromMs && (s.By == "" || s.By == e.By) && (s.Sensor == "" || len(e.Changes) > 0) {
				want = append(want, e)
			}
		}
		if got := kept.all(s); len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v found %d entries, and want %d, or they differ", s, len(got), len(want))
		}
	}
	if _, err := kept.Find(Search{After: 9999, Limit: 1}); !errors.Is(err, ErrUnknownEntry) {
		t.Errorf("a search from an unknown place got %v", err)
	}
}

func TestAQuestionIsFoundApartFromASensorOfItsName(t *testing.T) {
	var small, large Draft
	small.Set(Question, "s1", "query", "", "max(oil) > 95")
	for i := range 2 * pieceChanges {
		large.Set(Question, fmt.Sprint("s", 2*pieceChanges-i), "query", "", "max(oil) > 99")
	}
	kept := Trail{}.with(edit(1, "admin", 0, 3)).with(small.Finish(Head{ID: 2})).with(edit(3, "admin", 0, 0)).with(large.Finish(Head{ID: 4}))
	got := kept.all(Search{Limit: 10, Question: "s1"})
	if !slices.Equal(idsOf(got), []ID{2, 4}) || len(got[1].Changes) != 1 {
		t.Errorf("it found %+v", got)
	}
}

// noise has changes that cannot be compressed.
func noise(id ID, by string, sensors int) *Addition {
	var d Draft
	random := rand.New(rand.NewPCG(uint64(id), 0))
	for i := range sensors {
		d.Set(Sensor, fmt.Sprint("s", i), "note", "", fmt.Sprint(random.Uint64(), random.Uint64(), random.Uint64()))
	}
	return d.Finish(Head{ID: id, AtMs: int64(id), By: by})
}

func TestAVastEditLosesValuesButNoSensor(t *testing.T) {
	kept := Trail{}.with(noise(1, "admin", 100_000))
	first, last := kept.all(Search{Limit: 1, Sensor: "s0"}), kept.all(Search{Limit: 1, Sensor: "s99999"})
	if c := first[0].Changes[0]; c.NoValues || c.New == "" {
		t.Errorf("the first change is %+v", c)
	}
	if want := (Change{Kind: Sensor, Name: "s99999", Field: "note", NoValues: true}); last[0].Changes[0] != want || last[0].Unlisted != 0 {
		t.Errorf("the last change is %+v", last[0])
	}
	if size := kept.Size(); size > 2*maxValuesBytes {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestALongSearchPausesAndCanBeEnded(t *testing.T) {
	pauses, gone := 0, errors.New("the caller has gone")
	_, err := Trail{}.with(edit(1, "admin", 0, 10*pieceChanges)).Find(Search{Limit: 1, Sensor: "none", Pause: func() error {
		if pauses++; pauses == 5 {
			return gone
		}
		return nil
	}})
	if !errors.Is(err, gone) || pauses != 5 {
		t.Errorf("after %d pauses it gave %v", pauses, err)
	}
}

func TestAFloodPushesOutOnlyItsOwnLists(t *testing.T) {
	kept, flood := Trail{}.with(noise(1, "honest", 50_000)), noise(2, "flooder", 20_000)
	for id := ID(2); id < 80; id++ {
		flood.Head.ID = id
		kept = kept.with(flood)
	}
	// An entry without its list may have been about any sensor.
	found := kept.all(Search{Limit: 100, Sensor: "s49999"})
	if len(found) < 2 || len(found[0].Changes) != 1 || found[1].Unlisted != 20_000 || found[len(found)-1].ID == 79 || kept.Size() > maxListsBytes+pageBytes {
		t.Errorf("in %d bytes it found %+v", kept.Size(), found)
	}
}

func TestOnlyOverdueEntriesAreForgotten(t *testing.T) {
	const day = 24 * 60 * 60 * 1000
	var kept Trail
	add := func(id ID, atMs int64) {
		a := edit(id, "op", 0, int(id%2)*60)
		a.Head.AtMs, a.ForgetBeforeMs = atMs, kept.Overdue(time.UnixMilli(atMs), kept.Days())
		kept = kept.with(a)
	}
	for id := ID(1); id <= 4000; id++ {
		add(id, int64(id)*day/20)
	}
	entries := kept.all(Search{Limit: MaxEntries})
	if oldest := entries[0].AtMs; oldest > 110*day || oldest < 109*day || kept.ForgottenMs != oldest-day/20 || len(kept.Lists) != len(entries)/2 {
		t.Errorf("on day 200 the oldest is of day %v, the last forgotten of %v, and %d entries have %d lists", float64(oldest)/day, float64(kept.ForgottenMs)/day, len(entries), len(kept.Lists))
	}
	add(4001, 0) // A leader's clock is unset.
	add(4002, 205*day)
	if !slices.Contains(idsOf(kept.all(Search{Limit: MaxEntries})), 4001) {
		t.Error("an entry with a wrong date was forgotten at once")
	}
}

func TestJoiningKeepsEachEntryOnceAndInOrder(t *testing.T) {
	build := func(ids ...ID) (kept Trail) {
		for _, id := range ids {
			kept = kept.with(edit(id, "op", 0, 100))
		}
		return kept
	}
	own, saved := build(2, 3, 6), build(1, 2, 3, 4, 7)
	saved.KeepDays = 400
	joined := testtool.MustGet(testtool.MustGet(own.Joined(saved)).Joined(saved))
	if want := build(1, 2, 3, 4, 6, 7).all(Search{Limit: 2}); !reflect.DeepEqual(joined.all(Search{Limit: 2}), want) || len(joined.Lists) != 6 || joined.Days() != 400 || len(own.Lacking(saved)) != 3 {
		t.Errorf("got %v with %d lists", idsOf(joined.all(Search{Limit: 2})), len(joined.Lists))
	}
}

func TestSecretsAreHidden(t *testing.T) {
	for text, want := range map[string]string{
		"see bracket_" + strings.Repeat("A7", 13) + ".": "see bracket_***.",
		"mqtt://me:s3@cret@broker/t":                    "mqtt://me:***@broker/t",
		"opc.tcp://plc?password=s3cret&node=i=4":        "opc.tcp://plc?password=***&node=i=4",
		"opc.tcp://plc:4840?user=me@site&node=i=4":      "opc.tcp://plc:4840?user=me@site&node=i=4",
		"bracket_7": "bracket_7",
	} {
		var d Draft
		d.Set(Sensor, text, "source", text, "")
		if a := d.Finish(Head{Name: text}); a.Head.Name != want || a.Changes[0].Name != want || a.Changes[0].Old != want {
			t.Errorf("%s became %+v", text, a)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(Trail{}.with(edit(1, "op", 0, 1)).with(edit(2, "op", 0, 100)).Save())
	f.Fuzz(func(t *testing.T, data []byte) {
		saved, err := Load(data)
		if err != nil {
			return
		}
		joined, err := Trail{}.Joined(saved)
		if err != nil {
			t.Fatalf("a trail that was loaded cannot be applied: %v", err)
		}
		_, _ = joined.with(edit(3, "op", 0, 100)).Find(Search{Limit: 10}) // A damaged list is an error, and never a panic.
	})
}

// BenchmarkFullTrail has 100,000 entries of one change each.
func BenchmarkFullTrail(b *testing.B) {
	var kept Trail
	for i := range 100_000 {
		a := edit(ID(rand.Uint64()), fmt.Sprint("op", rand.IntN(60)), rand.IntN(100_000), 1)
		a.Head.AtMs, a.Changes[0].New = 1_800_000_000_000+int64(i)*70_000+rand.Int64N(70_000), fmt.Sprint(rand.IntN(300))
		kept = kept.with(a)
	}
	one := edit(1, "op", 0, 1)
	for name, do := range map[string]func(){
		"add":     func() { kept.with(one) },
		"sensor":  func() { kept.all(Search{Limit: 1000, Sensor: "s77"}) },
		"all":     func() { kept.all(Search{Limit: 1000}) },
		"follow":  func() { kept.all(Search{Limit: 1000, After: slices.Max(kept.Pages[len(kept.Pages)-1].IDs)}) },
		"restore": func() { testtool.MustGet(Trail{}.Joined(testtool.MustGet(Load(kept.Save())))) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(kept.Size())/100_000, "B/entry")
		})
	}
}

func TestAFloodPushesOutOnlyItsOwnEntries(t *testing.T) {
	record := func(id ID, by string) Record {
		return Record{Head: Head{ID: id, AtMs: int64(id), By: by, Name: strings.Repeat("n", 8000)}}
	}
	var kept Trail
	id, honest := ID(0), 0
	for len(kept.Pages) < maxPages { // The others have most of the trail.
		by := []string{"script", "script", "ann", "flooder"}[id%4]
		if id++; by != "flooder" {
			honest++
		}
		kept.Pages = appendRecords(kept.Pages, record(id, by))
	}
	count := func(by string) int { return len(kept.all(Search{Limit: MaxEntries, By: by})) }
	flood := func(by string, entries int) {
		for range entries {
			id++
			kept = kept.with(&Addition{Record: record(id, by)})
		}
	}
	flood("flooder", 1500)
	if own := kept.all(Search{Limit: MaxEntries, By: "flooder"}); count("script")+count("ann") != honest || own[len(own)-1].ID != id || len(kept.Pages) > maxPages {
		t.Errorf("%d pages have %d of the others' %d entries", len(kept.Pages), count("script")+count("ann"), honest)
	}
	if flood("newcomer", 700); count("newcomer") != 700 || count("ann") != honest/3 || len(kept.Pages) > maxPages {
		t.Errorf("a full trail has %d of a newcomer's entries, and %d of ann's", count("newcomer"), count("ann"))
	}
}

func TestACallerWithManyListsLosesNoneToAFlood(t *testing.T) {
	const honest, flooded = 40_000, 25_000
	kept, pieces := Trail{}, edit(1, "", 0, 60).Pieces
	for id := range ID(honest + flooded) {
		kept.Lists = append(kept.Lists, &List{ID: id + 1, By: map[bool]string{true: "honest", false: "flooder"}[id < honest], Bytes: inlineBytes, Pieces: pieces})
	}
	kept = kept.with(noise(honest+flooded+1, "flooder", 100_000))
	if last := kept.Lists[len(kept.Lists)-1]; kept.Lists[honest-1].ID != honest || last.ID != honest+flooded+1 || kept.Size() > maxListsBytes+pageBytes {
		t.Errorf("%d lists in %d bytes have %d in the place of the last honest one", len(kept.Lists), kept.Size(), kept.Lists[honest-1].ID)
	}
}
