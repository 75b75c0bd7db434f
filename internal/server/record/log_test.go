package record

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const midnight = 1_800_000_000_000

// night makes a record for each millisecond. Every tenth is a refusal.
func night(n int) (records []Record) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range n {
		request := api.Request{Query: fmt.Sprintf(`sum(load{feeder="%d"})`, random.IntN(160)), Accuracy: api.WithinPercent(2), DeadlineMs: 200}
		low := 15000 + random.Float64()*1000
		reply := api.Reply{
			ID: wire.ReplyID{Origin: 1<<63 | 2, Made: clock.Time(i*1e6 + random.IntN(1e6)), Serial: uint64(i)}.String(), Status: api.Answer,
			Low: low, High: low + random.Float64()*300, Unit: "kW", Sensors: 300, Cost: float64(i % 3), Version: uint64(i / 1000), InventoryVersion: 4,
			InstantMs: midnight + int64(i-random.IntN(50)),
		}
		if i%10 == 0 {
			reply.Status, reply.Reason, reply.Blockers = api.Refusal, api.Unreachable, []string{"f17-41", "f17-42"}[:1+i/10%2]
			reply.BlockedStations = []api.BlockedStation{{Station: "north", Sensors: reply.Blockers, SilentMs: int64(i)}}
		}
		r := Of(&request, &reply)
		r.AtMs, r.Token, r.Client = midnight+int64(i), "scada", fmt.Sprint("desk-", i%4)
		records = append(records, r)
	}
	return records
}

// fill leaves the last block in memory.
func fill(t *testing.T, dir string, maxBytes int64, records []Record) *Log {
	t.Helper()
	l := testtool.MustGet(Open(dir, maxBytes))
	l.beganMs.Store(midnight)
	for block := range slices.Chunk(records, 500) {
		testtool.Must(t, l.write(math.MaxInt, func([]Record) {}))
		for i := range block {
			l.Add(&block[i])
		}
	}
	return l
}

func find(l *Log, r *Record) *Record {
	id, _ := wire.ParseReplyID(r.ID)
	found, _ := l.Find(context.Background(), id)
	return found
}

func TestEveryRecordComesBackAsItWas(t *testing.T) {
	records := night(10_000)
	l := fill(t, t.TempDir(), 1<<20, records)
	all, coverage := l.Search(t.Context(), Filter{UntilMs: math.MaxInt64}, math.MaxInt)
	if slices.Reverse(all); !reflect.DeepEqual(all, records) || coverage != (Coverage{KeptFromMs: midnight}) || len(l.segments) < 3 {
		t.Fatalf("got %d records from %d segments, with %+v", len(all), len(l.segments), coverage)
	}
	for i := 0; i < len(records); i += 333 {
		if got := find(l, &records[i]); !reflect.DeepEqual(got, &records[i]) {
			t.Fatalf("record %d is %+v", i, got)
		}
	}
}

func TestSearchesAndSumsAgreeWithReadingEverything(t *testing.T) {
	records := night(10_000)
	l := fill(t, t.TempDir(), 1<<20, records)
	for _, f := range []Filter{
		{UntilMs: midnight + 4321},
		{FromMs: midnight + 4000, UntilMs: midnight + 4003},
		{UntilMs: math.MaxInt64, Client: "scada/desk-2", Question: `feeder="17"`},
		{UntilMs: midnight + 9000, Client: "desk-0", Status: api.Refusal},
	} {
		want := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !f.takes(&r) })
		slices.Reverse(want)
		if got, _ := l.Search(t.Context(), f, 100); len(got) == 0 || !reflect.DeepEqual(got, want[:min(100, len(want))]) {
			t.Errorf("%+v found %d of %d", f, len(got), len(want))
		}
	}
	for _, from := range []int{0, 1234, 8700, 9900} {
		var want Tally
		want.count(records[from:])
		if got, _ := l.Since(t.Context(), midnight+int64(from)); !reflect.DeepEqual(got, want.Summary()) {
			t.Errorf("from %d: got %+v", from, got.Refusals)
		}
	}
	got, _ := l.Since(t.Context(), 0)
	if want := []Count{{"f17-41", 1000, 500}, {"f17-42", 500, 0}}; !slices.Equal(got.Refusals.Sensors, want) || got.Costs.All.Probes != 9999 {
		t.Errorf("got %+v and %+v", got.Refusals.Sensors, got.Costs.All)
	}
}

func TestTheOldestRecordsMakeRoom(t *testing.T) {
	const bound = 256 << 10
	dir, records := t.TempDir(), night(30_000)
	l := fill(t, dir, bound, records)
	var total int64
	for _, file := range testtool.MustGet(os.ReadDir(dir)) {
		total += testtool.MustGet(file.Info()).Size()
	}
	_, coverage := l.Search(t.Context(), Filter{UntilMs: midnight}, 1)
	oldest := coverage.KeptFromMs - midnight
	if total > bound || total < bound/2 || find(l, &records[oldest]) == nil || find(l, &records[oldest-1]) != nil {
		t.Errorf("%d bytes hold the records from %d on", total, oldest)
	}
}

func TestACrashLosesOnlyWhatWasNotWritten(t *testing.T) {
	dir, records := t.TempDir(), night(3000)
	fill(t, dir, 1<<30, records[:2000])
	file := filepath.Join(dir, "0000000000"+blocksSuffix)
	testtool.Must(t, os.Truncate(file, testtool.MustGet(os.Stat(file)).Size()-10))
	l := fill(t, dir, 1<<30, records[2000:])
	all, coverage := l.Search(t.Context(), Filter{UntilMs: math.MaxInt64}, math.MaxInt)
	sum, _ := l.Since(t.Context(), 0)
	if slices.Reverse(all); !reflect.DeepEqual(all, slices.Concat(records[:1000], records[2000:])) || !coverage.Damaged || sum.Costs.All.Replies != 2000 {
		t.Errorf("found %d records and counted %d, with %+v", len(all), sum.Costs.All.Replies, coverage)
	}
}

func TestASearchThatRunsOutOfTimeSaysWhere(t *testing.T) {
	l := fill(t, t.TempDir(), 1<<30, night(1000))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if found, coverage := l.Search(ctx, Filter{UntilMs: math.MaxInt64}, 1000); len(found) != 500 || coverage.StoppedAtMs != midnight+499 {
		t.Errorf("found %d, with %+v", len(found), coverage)
	}
}

func TestAStuckDiskCostsRecordsAndNotMemory(t *testing.T) {
	l, r := testtool.MustGet(Open(t.TempDir(), 1<<30)), Record{Reply: Reply{Query: string(make([]byte, 1<<20))}}
	l.writing <- struct{}{}
	for range 100 {
		l.Add(&r)
	}
	if len(l.waiting) != 64 || l.Lost() != 36 {
		t.Errorf("%d records wait, and %d are lost", len(l.waiting), l.Lost())
	}
}

func TestLongListsAreCut(t *testing.T) {
	r := Of(new(api.Request), &api.Reply{Certain: make([]string, 48_000), Explain: make([]api.Explanation, 48_000)})
	if len(r.Certain) != maxListed || r.Explain != nil || !r.Abridged {
		t.Errorf("kept %d names and %d explanations", len(r.Certain), len(r.Explain))
	}
}

func BenchmarkEncodeBlock(b *testing.B) {
	records := night(2000)
	var block []byte
	for b.Loop() {
		block, _, _ = encodeBlock(slices.Clone(records))
	}
	b.ReportMetric(float64(len(block))/float64(len(records)), "bytes/record")
}

func TestASearchIsBoundedByBytesAndSaysWhereToGoOn(t *testing.T) {
	records, groups := night(600), slices.Repeat([]api.Group{{Value: "feeder"}}, maxListed)
	for i := range records {
		records[i].Groups = groups
	}
	l, seen := fill(t, t.TempDir(), 1<<30, records), 0
	for f := (Filter{UntilMs: math.MaxInt64}); f.UntilMs != 0; {
		found, coverage := l.Search(t.Context(), f, 10_000)
		if len(found) == 0 || len(found) > 120 || found[0].ID != records[len(records)-1-seen].ID {
			t.Fatalf("after %d records it found %d, with %+v", seen, len(found), coverage)
		}
		seen, f.UntilMs = seen+len(found), coverage.StoppedAtMs
	}
	if seen != len(records) {
		t.Errorf("%d of %d records were found", seen, len(records))
	}
}
