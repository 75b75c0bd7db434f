package planner

import (
	"math"
	"sync"
	"time"

	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

const (
	// Large rounds may fill all the cores while work waits up to calmLag for one. By twice that, they have only leastShare.
	calmLag, leastShare = 1500 * time.Microsecond, 0.125
	// Any work may overdraw the allowance by leastOverdraft, and by one part in turnPerOverdraft of how far its turn is below latestTurn.
	leastOverdraft, latestTurn, turnPerOverdraft = 500 * time.Microsecond, 200 * time.Millisecond, 50
	// A query waits for a slice of each busy partition at every hop. So all their slices must fit in one lap of the cores, though none is below leastSlice.
	lap, leastSlice = 2 * time.Millisecond, 400 * time.Microsecond
)

// Allowance is the time that all a server's partitions may take together. Each planner would otherwise take a whole core for its large rounds.
// Frames and prices would then wait, stations would seem silent, and every round would be dearer still.
//
// It also orders that work across the partitions: the sooner its turn, the further a task may overdraw. So the debt rises until it shuts out
// just enough of the work that can wait. It is safe for concurrent use, and is told the time.
type Allowance struct {
	cores      int
	partitions func() int
	lag        func() time.Duration

	mutex sync.Mutex
	pace  clock.Pace
}

// NewAllowance is for a server on which work waits lag for a core just now.
func NewAllowance(cores int, partitions func() int, lag func() time.Duration) *Allowance {
	return &Allowance{cores: cores, partitions: partitions, lag: lag, pace: clock.Rested}
}

func (a *Allowance) longestSlice() time.Duration {
	if partitions := a.partitions(); 2*partitions > a.cores {
		return max(leastSlice, lap*time.Duration(a.cores)/time.Duration(partitions))
	}
	return longestSlice
}

// allows reports whether a large task may go on now.
func (a *Allowance) allows(now clock.Time, turn time.Duration) bool {
	sooner := latestTurn - min(max(turn, -promptTime), latestTurn)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.pace.Wait(now) <= leastOverdraft+sooner/turnPerOverdraft
}

func (a *Allowance) charge(now clock.Time, took time.Duration) {
	share := max(leastShare, math.Pow(float64(calmLag)/float64(max(calmLag, a.lag())), 3))
	// A task that has overrun its slice has most likely lost its core, and used less than it seems to have.
	cost := prospect.Scaled(min(took, 2*a.longestSlice()), 1/(share*float64(a.cores)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pace.Spend(now, cost, lap)
}

// SetAllowance is for the planner of a partition.
func (p *Planner) SetAllowance(a *Allowance) { p.shares.allowance = a }
