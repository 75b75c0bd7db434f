package summary

import (
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

type asking struct {
	question          *api.Standing
	instantMs, leftMs int64
	server            int
}

// askings has four editions of a question that is always no. With outages, some pauses are overdue.
func askings(random *rand.Rand, outages bool) (all []asking, overdue []Stretch) {
	atMs, server := int64(1_000_000), 0
	for range 4 {
		q := edition(query, []int{1000, 10_000, 60_000}[random.IntN(3)], []int{0, 5000, 60_000}[random.IntN(3)])
		for round := range 20 {
			if round > 0 {
				atMs += int64(q.EveryMs)
			}
			if outages && round > 0 && random.IntN(30) == 0 {
				atMs, server = atMs+10_000+random.Int64N(20_000), random.IntN(3)
				overdue = append(overdue, Stretch{all[len(all)-1].leftMs + q.OverdueAfter().Milliseconds(), atMs})
			}
			all = append(all, asking{q, atMs - atMs%int64(max(1, q.MaxAgeMs)), atMs, server})
		}
		atMs += 500
	}
	return all, overdue
}

// summarize reads the times that a server would.
func summarize(all []asking, s *Subject) *Summary {
	var whole Fold
	read := func(left Stretch) {
		var folds [3]Fold
		for _, a := range all {
			if left.FromMs <= a.leftMs && a.leftMs <= left.UntilMs {
				folds[a.server].Add(s, a.question, &api.Reply{Status: api.Answer, Verdict: api.No, InstantMs: a.instantMs}, a.leftMs)
			}
		}
		for i := range folds {
			folds[i].JoinRuns()
			whole.Merge(&folds[i])
		}
	}
	read(Stretch{s.FromMs, s.UntilMs + s.ReachMs})
	if read(s.After()); whole.StartsSilent(s) {
		read(s.Before())
	}
	return testtool.MustGet(whole.Summary(s, false, &Present{Decision: true}))
}

func TestASilenceIsFoundWhateverTheAgeAndLaterEdits(t *testing.T) {
	silent, complete := 0, 0
	for seed := range uint64(3000) {
		random, outages := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
		all, overdue := askings(random, outages)
		first, last := all[0], all[len(all)-1]
		fromMs := first.leftMs + random.Int64N(last.leftMs-first.leftMs)
		s := SubjectOf(last.question, fromMs, fromMs+random.Int64N(last.leftMs-fromMs))
		sum, replies := summarize(all, &s), 0
		for _, a := range all {
			if s.FromMs <= a.instantMs && a.instantMs <= s.UntilMs {
				replies++
			}
		}
		isComplete := sum.Groups[0].Complete
		switch {
		case slices.ContainsFunc(overdue, func(o Stretch) bool { return min(o.UntilMs, s.UntilMs)-max(o.FromMs, s.FromMs) > s.OverdueMs }):
			if silent++; isComplete || len(sum.Silences) == 0 {
				t.Fatalf("seed %d: it was overdue in %v, but the summary is %+v", seed, overdue, sum)
			}
		case isComplete && sum.Replies != replies:
			t.Fatalf("seed %d: it is complete with %d replies of %d", seed, sum.Replies, replies)
		case isComplete:
			complete++
		case !outages && replies > 0:
			t.Fatalf("seed %d: nothing is missing, but the summary is %+v", seed, sum)
		}
	}
	if silent < 100 || complete < 100 {
		t.Errorf("%d seeds have a silence, and %d are complete", silent, complete)
	}
}

func TestARecordWithNoPeriodIsJudgedByTheShortest(t *testing.T) {
	for pauseMs, want := range map[int64]bool{1000: true, 12_000: false} {
		s := SubjectOf(edition(query, 60_000, 0), 1000, 1000+pauseMs)
		old := edition(query, 0, 0)
		if sum := summarize([]asking{{old, s.FromMs, s.FromMs, 0}, {old, s.UntilMs, s.UntilMs, 0}}, &s); sum.Groups[0].Complete != want {
			t.Errorf("with a pause of %d ms it is %+v", pauseMs, sum)
		}
	}
}

func TestChangeNeedsRepliesNearItsEndsByThePeriodThatTheyHad(t *testing.T) {
	for _, c := range []struct {
		thenMs, nowMs int
		want          Refusal
	}{{1000, 60_000, MissingReply}, {60_000, 1000, ""}} {
		for _, instants := range [][]int64{{1_040_000, 1_100_000}, {1_000_000, 1_060_000}} {
			s, then := SubjectOf(edition(query, c.nowMs, 0), 1_000_000, 1_100_000), edition(query, c.thenMs, 0)
			sum := summarize([]asking{{then, instants[0], instants[0], 0}, {then, instants[1], instants[1], 0}}, &s)
			if got := sum.Groups[0].ChangeRefused; got != c.want {
				t.Errorf("with %+v and replies at %v, the refusal is %q", c, instants, got)
			}
		}
	}
}
