package record

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// plainSearch shares no code with Search.
func plainSearch(records []Record, f Filter, limit int) (found []Record) {
	records = slices.SortedStableFunc(slices.Values(records), func(a, b Record) int { return int(a.AtMs - b.AtMs) })
	for i := len(records) - 1; i >= 0 && len(found) < limit; i-- {
		r := &records[i]
		byClient := f.Client == "" || f.Client == r.Token || f.Client == r.Client || r.Client != "" && f.Client == r.Token+"/"+r.Client
		byText := (f.Question == r.Question || strings.Contains(r.Query, f.Question)) && (f.Standing == "" || f.Standing == r.Question)
		if byClient && byText && f.FromMs <= r.AtMs && r.AtMs <= f.UntilMs && (f.Status == "" || f.Status == r.Status) {
			found = append(found, *r)
		}
	}
	return found
}

func changeIndex(t *testing.T, s *segment, change func([]byte) []byte) {
	t.Helper()
	head, rest, err := s.readHeading()
	testtool.Must(t, err)
	head.Index = change(head.Index)
	testtool.Must(t, os.WriteFile(s.path(summarySuffix), slices.Concat(testtool.MustGet(json.Marshal(head)), []byte("\n"), rest), 0o600))
}

func TestIndexedSearchAgreesWithThePlainOne(t *testing.T) {
	for seed := range uint64(9) {
		random := rand.New(rand.NewPCG(seed, 3))
		name := func(prefix string) string { return fmt.Sprint(prefix, int(2*random.ExpFloat64())) }
		maybe := func(text string) string { return []string{"", text}[random.IntN(2)] }
		// Long queries, or long callers, leave the index without room.
		long := strings.Repeat("x", 30_000)
		queryTail, clientTail := []string{"", long, ""}[seed%3], []string{"", "", long}[seed%3]
		records, atMs := night(600), int64(midnight)
		for i := range records {
			r := &records[i]
			atMs += random.Int64N(3000) - 500 // The wall clock can step back.
			r.AtMs, r.Token, r.Client = atMs, name("t"), maybe(name("c/\xff")+clientTail)
			r.Question, r.Query = maybe(name("standing")), name("sum(\xfe")+maybe(queryTail)
		}
		l := testtool.MustGet(Open(t.TempDir(), 1<<30))
		l.segmentBytes = 20 << 10
		for block := range slices.Chunk(records, 8+random.IntN(10)) {
			testtool.MustGet(l.store(slices.Clone(block)))
		}
		compare := func(stage string) {
			for range 15 {
				r, other := &records[random.IntN(len(records))], &records[random.IntN(len(records))]
				f := Filter{
					UntilMs: math.MaxInt64, Status: api.Status(maybe(string(r.Status))),
					Client:   []string{"", r.Token, r.Client, r.Caller(), other.Caller()}[random.IntN(5)],
					Question: []string{"", r.Question, r.Query, r.Query[3:6], other.Query}[random.IntN(5)],
					Standing: []string{"", "", "", r.Question, r.Query[3:6]}[random.IntN(5)],
				}
				if random.IntN(3) == 0 {
					f.FromMs, f.UntilMs = min(r.AtMs, other.AtMs), max(r.AtMs, other.AtMs)
				}
				limit := 1 + random.IntN(200)
				got, c := l.Search(t.Context(), f, limit)
				if want := plainSearch(records, f, limit); !reflect.DeepEqual(got, want) || c.Damaged || c.StoppedAtMs != 0 {
					t.Fatalf("seed %d, %s: %.20q and %.20q found %d of %d, with %+v", seed, stage, f.Client, f.Question, len(got), len(want), c)
				}
			}
		}
		compare("as written")
		testtool.Must(t, os.Remove(l.segments[1].path(summarySuffix)))
		l = testtool.MustGet(Open(l.dir, l.maxBytes))
		compare("after a crash")
		changeIndex(t, &l.segments[0], func([]byte) []byte { return nil }) // As earlier releases wrote it.
		changeIndex(t, &l.segments[1], func(packed []byte) []byte {
			packed[random.IntN(len(packed))] ^= 4
			return packed
		})
		compare("with a missing and a spoiled index")
	}
}

// A search that opened one of the spoiled blocks would say so.
func TestASearchOpensOnlyBlocksThatMayMatch(t *testing.T) {
	l, next := testtool.MustGet(Open(t.TempDir(), 1<<30)), traffic(false)
	for range 3 {
		testtool.MustGet(l.store(next()))
	}
	testtool.Must(t, l.closeSegment())
	file := l.last().path(blocksSuffix)
	data := testtool.MustGet(os.ReadFile(file))
	blocks, _ := splitBlocks(data)
	for _, b := range blocks[1:] {
		copy(b.packed, bytes.Repeat([]byte{1}, 8))
	}
	testtool.Must(t, os.WriteFile(file, data, 0o600))
	if found, c := l.Search(t.Context(), Filter{UntilMs: math.MaxInt64, Client: "visitor"}, 100); len(found) != 1 || c.Damaged {
		t.Errorf("found %d replies to the visitor, with %+v", len(found), c)
	}
	if _, c := l.Search(t.Context(), Filter{UntilMs: math.MaxInt64, Client: "desk-1"}, 100); !c.Damaged {
		t.Error("a search that lost replies did not say so")
	}
}
