package check

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// Edition is one version of an inventory that was edited during a run.
type Edition struct {
	Inventory *inventory.Inventory
	Truth     []workload.Series
	// It was in force no earlier than From, and no later than Until.
	From, Until time.Duration
}

// judgeEditions holds each reply to the truth of the edition that its inventory_version names.
func (j *judge) judgeEditions() {
	version := func(t trial) uint64 {
		if !t.bounded() {
			return 0
		}
		return t.Reply.InventoryVersion
	}
	slices.SortStableFunc(j.trials, func(a, b trial) int { return cmp.Compare(version(a), version(b)) })
	rest := j.trials
	for number, edition := range j.Editions {
		n := 0
		for n < len(rest) && version(rest[n]) == uint64(number) {
			n++
		}
		run := *j.Run
		run.Inventory, run.Truth = edition.Inventory, edition.Truth
		if n > 0 {
			part := &judge{Run: &run, edition: number, trials: rest[:n], faults: newFaults(&run), index: newIndex(run.Inventory), offences: j.offences}
			part.judgeAgainstTruth()
		}
		rest = rest[n:]
	}
	for i := range rest {
		j.offences.add(&rest[i], wrong, "there was no inventory of version %d", version(rest[i]))
	}
}

// edited reports whether a sensor's row may have changed by a time. Its reports may then be of another station or another device.
func (j *judge) edited(sensor int32, by time.Duration) bool {
	row := j.Inventory.List()[sensor]
	return slices.ContainsFunc(j.Editions, func(e Edition) bool {
		other, listed := e.Inventory.Find(row.ID)
		return e.From <= by && (!listed || !sameTruth(row, e.Inventory.List()[other]))
	})
}

func sameTruth(a, b inventory.Sensor) bool {
	a.Cost, a.Latency = b.Cost, b.Latency // These have no bearing on it.
	return a == b
}

// inForce is the time of the judge's edition, and of those before and after it in which the question has the very same sensors.
func (j *judge) inForce(q *question, skipOutOfService bool, groups []group) period {
	if j.Editions == nil {
		return period{-never, never}
	}
	alike := func(number int) bool {
		if number < 0 || number == len(j.Editions) {
			return false
		}
		other := j.Editions[number].Inventory
		return slices.EqualFunc(groups, newIndex(other).groups(q, skipOutOfService), func(a, b group) bool {
			return a.value == b.value && slices.Equal(a.weights, b.weights) && slices.EqualFunc(a.sensors, b.sensors, func(x, y int32) bool {
				return sameTruth(j.Inventory.List()[x], other.List()[y]) && q.sameNumbers(j.Inventory, x, other, y)
			})
		})
	}
	first, last := j.edition, j.edition
	for alike(first - 1) {
		first--
	}
	for alike(last + 1) {
		last++
	}
	return period{j.Editions[first].From, j.Editions[last].Until}
}
