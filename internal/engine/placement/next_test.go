package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func newSite(partitions int, voters ...int) Site {
	return Site{
		Era: 1, Generation: 10, Epoch: 10, Partitions: partitions + 1, Voters: voters,
		Start: func(int) uint64 { return 1 }, Serving: func(int) bool { return true },
	}
}

func (t *Table) wish(partition uint64, renew bool) Wish {
	return Wish{Era: t.Era, Partition: partition, Changed: t.Of(t.Era, partition).Changed, Renew: renew}
}

func TestSiteThatIsNotSplitAddsNothingToTheLog(t *testing.T) {
	if next, needsEpoch := new(Table).Next(newSite(0, 1, 2, 3), nil); next != nil || needsEpoch {
		t.Errorf("got %+v and %t", next, needsEpoch)
	}
}

func TestPartitionRenewsAloneAndAboveEveryOther(t *testing.T) {
	site := newSite(2, 1, 2, 3, 4, 5)
	first, _ := new(Table).Next(site, nil)
	wishes := []Wish{first.wish(2, true)}
	if next, needsEpoch := first.Next(site, wishes); next != nil || !needsEpoch {
		t.Fatalf("in the epoch of the present generation, got %+v and %t", next, needsEpoch)
	}
	site.Epoch++
	second, _ := first.Next(site, wishes)
	if second.Partitions[0].Generation != 10 || second.Partitions[1].Generation != 11 {
		t.Fatalf("got %+v", second)
	}
	site.Epoch++
	if again, _ := second.Next(site, wishes); again != nil {
		t.Errorf("a repeated wish gave %+v", again)
	}
	if second.After(second) != second || first.After(second) != second || second.After(first) != second {
		t.Error("a proposal counted although it did not follow the present table, or the other way round")
	}
	site.Era, site.Generation = 2, 11
	if third, _ := second.Next(site, nil); third.Partitions[0].Generation != 12 || third.Partitions[1].Generation != 12 {
		t.Errorf("a new era must be above every partition of the last, and got %+v", third)
	}
}

func TestReplicasMoveOneSeatAtATimeUntilTheyAreEven(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		site := newSite(1+random.IntN(40), 1, 2, 3)
		table, _ := new(Table).Next(site, nil)
		for range 8 {
			if server := 1 + random.IntN(9); !slices.Contains(site.Voters, server) {
				site.Voters = slices.Sorted(slices.Values(append(site.Voters, server)))
				if next, _ := table.Next(site, nil); next != nil {
					t.Fatalf("seed %d: a seat changed before the last had settled", seed)
				}
			} else if len(site.Voters) > 1 {
				site.Voters = slices.DeleteFunc(site.Voters, func(s int) bool { return s == server })
			}
			table = settle(t, table, site)
			load := make([]int, len(site.Voters))
			for _, r := range table.Partitions {
				if n := min(Copies, len(site.Voters)); len(r.Seats) != n || r.voting(site.Voters) != n {
					t.Fatalf("seed %d: a partition stays on %v of %v", seed, r.Servers(), site.Voters)
				}
				for _, server := range r.Servers() {
					load[slices.Index(site.Voters, server)]++
				}
			}
			if slices.Max(load) > slices.Min(load)+1 {
				t.Fatalf("seed %d: the servers hold %v", seed, load)
			}
		}
	}
}

// settle takes every step that is due, and checks that each changes at most one seat of a partition.
func settle(t *testing.T, table *Table, site Site) *Table {
	for range 1000 {
		var wishes []Wish
		for i := range table.Partitions {
			wishes = append(wishes, table.wish(uint64(i+1), false))
		}
		next, _ := table.Next(site, wishes)
		if next == nil {
			return table
		}
		for i, r := range next.Partitions {
			was := table.Partitions[i]
			if kept := r.voting(was.Servers()); len(r.Seats)+len(was.Seats)-2*kept > 1 || r.Generation != was.Generation {
				t.Fatalf("%+v became %+v", was, r)
			}
		}
		table = next
	}
	t.Fatal("the moves never end")
	return nil
}

func TestEachOfThreeCentresGetsOneReplicaOfEveryPartition(t *testing.T) {
	site := newSite(6, 1, 2, 3, 4, 5, 6)
	site.Centre = func(server int) string { return " aabbcc"[server : server+1] }
	table, _ := new(Table).Next(site, nil)
	site.Centre = nil // The next leader has met nobody.
	for i, r := range settle(t, table, site).Partitions {
		if want := [][]int{{1, 3, 5}, {2, 4, 6}, {1, 4, 5}, {2, 3, 6}}[i%4]; !slices.Equal(r.Servers(), want) {
			t.Errorf("partition %d is on %v, not %v", i+1, r.Servers(), want)
		}
	}
}

func TestEachOfNineServersSharesItsPartitionsWithSixOthers(t *testing.T) {
	for _, table := range []*Table{{}, {Centres: []string{"", "a", "a", "a", "b", "b", "b", "c", "c", "c"}}} {
		pairs := map[[2]int]bool{}
		for partition := range uint64(9) {
			on := table.home(1+partition, []int{1, 2, 3, 4, 5, 6, 7, 8, 9})
			pairs[[2]int{on[0], on[1]}], pairs[[2]int{on[0], on[2]}], pairs[[2]int{on[1], on[2]}] = true, true, true
		}
		if len(pairs) != 9*6/2 {
			t.Errorf("with centres %q, only %d pairs of servers share one", table.Centres, len(pairs))
		}
	}
}
