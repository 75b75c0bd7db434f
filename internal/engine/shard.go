package engine

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

// shardsPerKind is how many shards small questions are dealt into, and as many again for large ones.
const shardsPerKind = 8

// shard is some questions, with all their lanes. Reading evidence for a round changes only its own shard,
// so shards can be read together, and the result is the same however many goroutines do it.
type shard struct {
	allowance *allowance
	// rounds and lanes are to be read in this step.
	rounds []*round
	lanes  []*lane
	// unread is the parts that a read has yet to tally, and needs what reads have found since the last step.
	unread []int32
	needs  []need
	// worked is the stopwatch's time for reading it in this step.
	worked time.Duration
}

// nextShard deals questions out in turn.
func (e *Engine) nextShard(large bool) *shard {
	kind := 1
	if large {
		kind = 0 // They take longer, and so begin first.
	}
	e.dealt[kind]++
	return e.shards[kind*shardsPerKind+e.dealt[kind]%shardsPerKind]
}

func newShards(a allowances) (shards [2 * shardsPerKind]*shard) {
	for i := range shardsPerKind {
		shards[i], shards[shardsPerKind+i] = &shard{allowance: a.large}, &shard{allowance: a.small}
	}
	return shards
}

// readAhead reads the evidence for the rounds that are due, and for those that are about to open.
// It leaves out the questions that may take long, which are read in their turn if there is time.
func (e *Engine) readAhead(now clock.Time) {
	if e.syncing(now) {
		return
	}
	for _, r := range e.due {
		if s := r.shard; now >= r.nextLook && r.light && s.allowance.free(now) {
			s.rounds = append(s.rounds, r)
		}
	}
	for _, l := range e.queued {
		if s := l.shard; now >= l.nextRound && l.light && s.allowance.free(now) {
			s.lanes = append(s.lanes, l)
		}
	}
	inParallel(e.goroutines(), len(e.shards), func(i int) { e.readShard(now, e.shards[i]) })

	var all time.Duration
	for _, s := range e.shards {
		all += s.worked
	}
	took := e.lap()
	for _, s := range e.shards {
		s.allowance.spend(now, scaled(took, float64(s.worked)/float64(max(1, all))))
	}
}

func (e *Engine) readShard(now clock.Time, s *shard) {
	s.worked = 0
	if len(s.rounds)+len(s.lanes) == 0 {
		return
	}
	began := e.Stopwatch()
	for batch := range slices.Chunk(s.rounds, fetchBatch) {
		e.fetchRounds(batch)
		for _, r := range batch {
			e.glimpse(now, r)
		}
	}
	e.fetchLanes(s.lanes)
	for _, l := range s.lanes {
		if e.Stopwatch().Sub(began) < slice {
			e.prepare(now, l)
		}
	}
	clear(s.rounds)
	clear(s.lanes)
	s.rounds, s.lanes, s.worked = s.rounds[:0], s.lanes[:0], e.Stopwatch().Sub(began)
}
