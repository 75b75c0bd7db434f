package desk

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A server is full if it has shed over one query in fullShare, within about the last two of tallyEvery. One that only stalls sheds fewer.
	fullShare, tallyEvery = 10, 250 * time.Millisecond
	// A tally that is older than tallyLife says nothing about the present.
	tallyLife = 8 * tallyEvery
)

// queryTally is the numbers of queries so far.
type queryTally struct {
	at          clock.Time
	shed, taken uint64
}

// Load is what to tell callers, given the percentage of the time that the busiest engine is at work.
// That alone would invite more queries to an overloaded server, since the gate keeps its engines from filling.
func (d *Desk) Load(now clock.Time, engine int) (percent int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	latest := queryTally{now, d.shed.Load(), d.lastTicket}
	if age := now.Sub(d.tallies[0].at).Abs(); age > tallyLife {
		d.tallies = [2]queryTally{latest, latest}
	} else if age >= tallyEvery {
		d.tallies = [2]queryTally{latest, d.tallies[0]}
	}
	if before := d.tallies[1]; fullShare*(latest.shed-before.shed) > latest.taken-before.taken {
		return 100
	}
	return engine
}
