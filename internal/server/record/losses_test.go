package record

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// stop runs a log to an orderly end.
func stop(t *testing.T, l *Log) {
	ended, end := context.WithCancel(t.Context())
	end()
	l.Run(ended, noAccounts{})
}

// accounted reports whether a search of that moment finds the record, or admits that it may not.
func accounted(t *testing.T, l *Log, r Record) bool {
	found, c := l.Search(t.Context(), Filter{FromMs: r.AtMs, UntilMs: r.AtMs}, math.MaxInt)
	return c.Damaged || c.KeptFromMs > r.AtMs || slices.ContainsFunc(found, func(f Record) bool { return f.ID == r.ID })
}

// refuseFiles has the disk take no new segment until the result is called.
func refuseFiles(t *testing.T, l *Log) (mend func()) {
	testtool.Must(t, l.closeSegment())
	var paths []string
	for number := l.next; number < l.next+3; number++ {
		paths = append(paths, (&segment{dir: l.dir, number: number}).path(blocksSuffix))
		testtool.Must(t, os.MkdirAll(paths[len(paths)-1]+"/in the way", 0o700))
	}
	return func() {
		for _, path := range paths {
			testtool.Must(t, os.RemoveAll(path))
		}
	}
}

// The replies are stamped a day ahead of the clock that each start finds, but for a few from a clock that is far behind.
func TestEveryLostReplyIsAdmitted(t *testing.T) {
	for seed := range uint64(12) {
		random, dir := rand.New(rand.NewPCG(seed, 4)), t.TempDir()
		open := func() *Log { return testtool.MustGet(Open(dir, 40<<10)) }
		l, records, aheadMs := open(), night(600), time.Now().Add(24*time.Hour).UnixMilli()
		for i := range records {
			records[i].AtMs = aheadMs + int64(i/20*60_000+i%20)
		}
		for block := range slices.Chunk(records, 20) {
			if random.IntN(3) == 0 {
				block[0].AtMs %= 1_000_000
			}
			testtool.Must(t, put(l, block[:10]))
			switch random.IntN(4) {
			case 0:
				mend := refuseFiles(t, l)
				_ = put(l, block[10:])
				mend()
			case 1: // A crash takes the rest.
				testtool.Must(t, l.noteUnfinished())
				l = open()
			default:
				testtool.Must(t, put(l, block[10:]))
			}
			if random.IntN(4) == 0 {
				stop(t, l)
				l = open()
			}
		}
		for i := 0; i < len(records); i += 7 {
			if !accounted(t, l, records[i]) {
				t.Fatalf("seed %d: reply %d is missing, and no gap is admitted", seed, i)
			}
		}
	}
}

func TestAFailedSyncIsAGapEvenIfTheNextSucceeds(t *testing.T) {
	l, usual := testtool.MustGet(Open(t.TempDir(), 1<<30)), syncFile
	testtool.Must(t, put(l, night(10)))
	syncFile = func(string) error { return errors.New("input/output error") }
	l.sync()
	syncFile = usual
	stop(t, l)
	wantSeen(t, testtool.MustGet(Open(l.dir, 1<<30)), 0, 10, true)
}

func TestPagesThatRunOutOfRoomSkipNothing(t *testing.T) {
	l, records, random := testtool.MustGet(Open(t.TempDir(), 1<<30)), night(60), rand.New(rand.NewPCG(1, 5))
	random.Shuffle(len(records), func(i, j int) { records[i].AtMs, records[j].AtMs = records[j].AtMs, records[i].AtMs })
	for block := range slices.Chunk(records, 7) {
		for i := range block {
			block[i].Query = strings.Repeat("x", maxFoundBytes/25)
		}
		testtool.Must(t, put(l, block))
	}
	seen := map[string]bool{}
	for page, untilMs := 0, int64(math.MaxInt64); untilMs != 0 && page < 5; page++ {
		found, c := l.Search(t.Context(), Filter{UntilMs: untilMs}, 100)
		for _, r := range found {
			seen[r.ID] = true
		}
		untilMs = c.StoppedAtMs
	}
	if len(seen) != len(records) {
		t.Errorf("the pages had %d of %d replies", len(seen), len(records))
	}
}

func TestARefusalWithMoreBlockersThanItNamesIsAnUndercount(t *testing.T) {
	for blockers, want := range map[int]bool{api.MaxBlockers - 1: false, api.MaxBlockers: true} {
		var total Tally
		total.count([]Record{{Reply: Reply{Status: api.Refusal, Blockers: make([]string, blockers)}}})
		if got := total.Summary().Refusals.Undercounted; got != want {
			t.Errorf("with %d blockers, undercounted is %v", blockers, got)
		}
	}
}

func TestAnAbridgedRecordKeepsTheGroupThatSaysYes(t *testing.T) {
	var reply api.Reply
	for i := range 1200 {
		reply.Groups = append(reply.Groups, api.Group{Value: fmt.Sprint(i), Status: api.Answer, Verdict: api.No})
	}
	reply.Groups[1100].Verdict = api.Yes
	if r := Of(new(api.Request), &reply); !r.Abridged || len(r.Groups) != maxListed || r.Groups[maxListed-1].Value != "1100" {
		t.Errorf("it kept %d groups, of which the last is %+v", len(r.Groups), r.Groups[len(r.Groups)-1])
	}
}
