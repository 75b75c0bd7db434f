package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// ward is a site that heals, whose servers a test stops and starts.
type ward struct {
	Site
	*Table
	now  clock.Time
	down map[int]bool
	load map[int]float64
}

func newWard(partitions int, centres string) *ward {
	w := &ward{Site: newSite(partitions), down: map[int]bool{}, load: map[int]float64{}}
	for i := range centres {
		w.Voters = append(w.Voters, i+1)
	}
	w.Centre = func(server int) string { return centres[server-1 : server] }
	w.Serving = func(server int) bool { return !w.down[server] }
	w.Healing = &Healing{Patience: UsualPatience, Watch: NewWatch(), NodeLoad: func(server int) float64 { return w.load[server] }}
	w.Table, _ = new(Table).Next(w.Site, nil)
	return w
}

func (w *ward) pass(d time.Duration) {
	w.Healing.SetVoters(w.Voters)
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(longestGap) {
		for _, server := range w.Voters {
			w.Healing.Note(w.now, server, !w.down[server], w.down[server])
		}
	}
}

// heal takes every step that is due. Each settles at once.
func (w *ward) heal(t *testing.T) {
	t.Helper()
	for range 1000 {
		var wishes []Wish
		for i := range w.Table.Partitions {
			wishes = append(wishes, w.wish(uint64(i+1), false))
		}
		next, needsEpoch := w.Next(w.Site, wishes)
		if needsEpoch {
			w.Epoch++
			continue
		} else if next == nil {
			return
		}
		receiving := map[int]int{}
		for _, r := range next.Partitions {
			if receiving[r.Newcomer()]++; r.Newcomer() != 0 && receiving[r.Newcomer()] > 1 {
				t.Fatalf("server %d receives two copies at once: %+v", r.Newcomer(), next)
			}
		}
		w.Table = next
	}
	t.Fatal("the moves never end")
}

func TestHealingMovesOnlyWhatWasLostAndKeepsCentresApart(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		centres := []string{"abcde", "aabbc", "abcabc", "aaabbbccc", "aaaaaaa", "aabbccd"}[seed%6]
		w := newWard(1+random.IntN(30), centres)
		w.FencesInForce = true
		before, lost := w.Table, 0
		for _, i := range random.Perm(len(centres))[:1+random.IntN(2)] {
			w.down[i+1], lost = true, lost+before.SeatsOn(i+1)
		}
		w.pass(UsualPatience.Absent + time.Second)
		w.heal(t)
		left, made := map[byte]bool{}, 0
		for i := range centres {
			if !w.down[i+1] {
				left[centres[i]] = true
			}
		}
		for i, r := range w.Table.Partitions {
			in := map[byte]bool{}
			for _, server := range r.Servers() {
				in[centres[server-1]], made = true, made+oneIf(!before.Partitions[i].Has(server))
			}
			if len(r.Seats) != Copies || slices.ContainsFunc(r.Seats, func(s Seat) bool { return w.down[s.Server] }) || len(in) != min(Copies, len(left)) {
				t.Fatalf("seed %d: without %v of %s, partition %d is on %v", seed, w.down, centres, i+1, r.Servers())
			}
		}
		if made != lost {
			t.Errorf("seed %d: %d copies were made in place of %d", seed, made, lost)
		}
		clear(w.down)
		w.pass(UsualPatience.Back - time.Second)
		healed := w.Table
		w.heal(t)
		for i, r := range w.Table.Partitions {
			was, gained := healed.Partitions[i], 0
			if len(w.byCentre(w.Voters)) >= Copies {
				gained = Copies - len(w.byCentre(was.Servers()))
			}
			if moved := Copies - r.voting(was.Servers()); moved != gained || gained == 0 && r.Changed != was.Changed || !slices.Equal(w.Absent, healed.Absent) {
				t.Fatalf("seed %d: for %d more centres, %+v became %+v", seed, gained, was, r)
			}
		}
		w.pass(2 * time.Second)
		w.heal(t)
		for i, r := range w.Table.Partitions {
			if !slices.Equal(r.Servers(), before.Partitions[i].Servers()) {
				t.Fatalf("seed %d: partition %d stays on %v", seed, i+1, r.Servers())
			}
		}
	}
}

func TestLostServersCopiesAreSharedEvenly(t *testing.T) {
	w := newWard(50, "abcdefghi")
	w.down[9] = true
	w.pass(2 * time.Minute)
	w.heal(t)
	for server := 1; server < 9; server++ {
		if n := w.SeatsOn(server); n < 18 || n > 20 {
			t.Errorf("server %d holds %d of 150 copies", server, n)
		}
	}
}

func TestCopiesStopBeforeAServerIsTooBusy(t *testing.T) {
	w := newWard(20, "abcd")
	w.down[4], w.load[1], w.load[2] = true, MostLoad/18.5, MostLoad
	w.pass(2 * time.Minute)
	if w.heal(t); w.SeatsOn(1) != 17 || w.SeatsOn(2) != 15 || w.SeatsOn(3) != 20 || w.SeatsOn(4) != 8 {
		t.Errorf("got %+v", w.Table)
	}
}

func TestPartitionIsRebuiltOnlyOnceAMajorityKnowsItsFence(t *testing.T) {
	w := newWard(2, "abcde")
	old := w.Table.Partitions[1]
	w.down[4], w.down[5] = true, true
	w.pass(UsualPatience.Lost - time.Second)
	if w.heal(t); w.Fences(w.Site.Era) != nil {
		t.Fatalf("too soon: %+v", w.Table)
	}
	w.pass(2 * time.Second)
	if w.heal(t); !slices.Equal(w.Fences(w.Site.Era), []uint64{0, 0, old.Generation + 1}) || w.Table.Partitions[1].Generation != old.Generation {
		t.Fatalf("before the fence is in force: %+v", w.Table)
	}
	w.FencesInForce = true
	w.heal(t)
	if r := w.Table.Partitions[1]; r.IsVoid() || !slices.Equal(r.Servers(), []int{1, 2, 3}) || len(r.Founders) != 3 || w.History.Rebuilds != 1 {
		t.Errorf("got %+v", w.Table)
	}
}

func TestServerThatReturnsIsUsedAtOnceOnlyIfNoOtherWillDo(t *testing.T) {
	w := newWard(4, "abcd")
	for _, server := range []int{4, 3} {
		clear(w.down)
		w.down[server] = true
		w.pass(2 * time.Minute)
		if w.heal(t); w.SeatsOn(server) != 0 {
			t.Errorf("without server %d, got %+v", server, w.Table)
		}
	}
}

func TestPausesAndHiccupsDoNotCount(t *testing.T) {
	w := newWard(4, "abcd")
	w.down[4] = true
	w.pass(time.Second)
	w.now = w.now.Add(time.Hour)
	if w.pass(time.Second); w.Healing.lost(4) {
		t.Error("the watcher's own pause was held against another")
	}
	w.pass(time.Minute)
	w.heal(t)
	for range 11 {
		w.down[4] = true
		w.pass(hiccup / 2)
		w.down[4] = false
		w.pass(time.Minute)
	}
	if w.heal(t); w.Absent != nil {
		t.Error("a few late beats keep a server out for ever")
	}
}

func TestAddedServerDoesNotInheritTheAbsenceOfItsNumber(t *testing.T) {
	w := newWard(4, "abcde")
	w.down[5] = true
	w.pass(2 * time.Minute)
	w.heal(t)
	all := w.Voters
	w.Voters = all[:4]
	w.pass(time.Second)
	w.heal(t)
	w.Voters = all
	w.pass(time.Second) // It has yet to catch up.
	if w.heal(t); w.Absent != nil {
		t.Errorf("got %+v", w.Table)
	}
}

func TestCentreThatReturnsSoonHasACopyOfEveryPartition(t *testing.T) {
	w := newWard(6, "abcabc")
	w.down[1], w.down[4] = true, true
	w.pass(2 * time.Minute)
	w.heal(t)
	clear(w.down)
	w.pass(UsualPatience.Lost + time.Second)
	w.heal(t)
	for i, r := range w.Table.Partitions {
		if len(r.Seats) != Copies || len(w.byCentre(r.Servers())) != Copies {
			t.Errorf("partition %d is on %v", i+1, r.Servers())
		}
	}
}
