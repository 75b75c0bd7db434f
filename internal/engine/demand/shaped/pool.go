package shaped

import (
	"fmt"
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A flood of large sums may never repeat a set, and yet ask about nearly the same sensors each time. As demands of their own they
// would put no price on width, so all would probe, and a plan takes many times as long as a reading. They share one demand instead.

const (
	// Sums of at least leastPooled sensors are pooled once poolRun new ones that are alike have come, each within poolGap of the last.
	leastPooled, poolRun, poolGap = 1000, 16, time.Second
	// A pool's promises take only poolFill of what another sum's would, since every sum in hand makes a plan once they take too much.
	// They take at most poolNarrows of what their tables give with no price from it.
	poolFill, poolNarrows = 0.8, 0.9
	// At most mostRuns are followed at a time.
	mostRuns = 256
)

// run counts new sums that are alike. The last had that set.
type run struct {
	sums int
	set  string
	at   clock.Time
}

// runs is by the key that their pool would have.
type runs map[key]run

// pooled returns the key of a sum's pool, or else its own.
func (p *Policy) pooled(now clock.Time, own key, asked *evidence.Asked) key {
	members := asked.Question.Sets[asked.Set].Members
	if own.kind != query.Sum || len(members) < leastPooled || asked.Question.Weights != nil || asked.AtStills || p.demands[own] != nil {
		return own
	}
	pool := key{set: sketch(members), kind: own.kind, width: own.width, pool: true}
	r := p.runs[pool]
	if now.Sub(r.at).Abs() > poolGap {
		r = run{}
	}
	if r.set != own.set {
		r = run{r.sums + 1, own.set, now}
	}
	if len(p.runs) >= mostRuns {
		clear(p.runs)
	}
	if p.runs[pool] = r; r.sums < poolRun {
		return own
	}
	return pool
}

// sketch is very likely the same for sets that differ in few members, and seldom for those that differ in half. It is their least hashes.
func sketch(members []int32) string {
	const scatter, kinds = 0x9e3779b97f4a7c15, 8
	var least [kinds]uint32
	for i := range least {
		least[i] = math.MaxUint32
	}
	for _, sensor := range members {
		hash := uint64(sensor) * scatter
		hash = (hash ^ hash>>32) * scatter >> 32
		least[hash%kinds] = min(least[hash%kinds], uint32(hash))
	}
	return fmt.Sprint(least)
}
