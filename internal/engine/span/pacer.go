package span

import (
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// One server's rounds may strain a partition for one part in strainShare of the time, and for strainBurst at once.
	// With five servers and three replicas, that is a fifteenth of each replica's time. Cold rounds are nearly all refused, and a few tell the demand.
	strainShare = 24
	strainBurst = 50 * time.Millisecond
	// Partitions that are warm, and only busy, may be strained warmShare times as much.
	warmShare = 12
	// unreadStrain stands for that of a partition which was at work, but did not get through a round in all its time.
	unreadStrain = 5 * time.Millisecond
	// While work waits over starvedLag for a core, wide rounds are starvedGap apart. Deadlines and small questions come first.
	starvedLag, starvedGap = 3 * time.Millisecond, 20 * time.Millisecond
	// A question of up to fewSensors strains nothing, however long a starved replica says that it took.
	fewSensors = 20_000
)

// Pacer spaces out the rounds that hold partitions up, as every wide one does while few sensors have promises.
//
// A lone planner that is behind merges a lane's queries by itself. A replica cannot, since each round has its own instant.
// Nor can it choose rounds to drop, since the other partitions would choose differently, and no round would be whole.
// All of a server's coordinators share one. The zero value is ready, and it is safe for concurrent use.
type Pacer struct {
	// Lag, unless it is nil, is how long work waits for a core just now.
	Lag func() time.Duration

	mutex sync.Mutex
	// debt is the strain that had yet to be waited out at a time.
	debt time.Duration
	at   clock.Time
	// untried is the strain of the last round of a new lane, which is the guess for the next one's.
	untried time.Duration
	// openedAt is when a wide round last opened while cores were short.
	openedAt clock.Time
}

func (p *Pacer) advance(now clock.Time) {
	if p.debt == 0 || now > p.at {
		p.debt, p.at = max(0, p.debt-max(0, now.Sub(p.at))/strainShare), now
	}
}

func (l *lane) light() bool { return l.sensors <= fewSensors || l.tried && l.strain == 0 }

// admits reports whether a lane may have a round now.
func (p *Pacer) admits(now clock.Time, l *lane) bool {
	starved := l.sensors > fewSensors && p.Lag != nil && p.Lag() > starvedLag
	if l.light() && !starved {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.advance(now); starved && now.Sub(p.openedAt).Abs() < starvedGap || !l.light() && p.debt > strainBurst {
		return false
	} else if starved {
		p.openedAt = now
	}
	return true
}

// charge takes what a new round is likely to need. Many more would open before its reports told that.
func (p *Pacer) charge(now clock.Time, r *round) {
	if r.lane.light() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if r.charged = r.lane.strain; !r.lane.tried {
		r.charged = p.untried
	}
	p.advance(now)
	p.debt += r.charged
}

// settle charges what a round has taken so far, in place of what it was charged before.
func (p *Pacer) settle(now clock.Time, r *round, warm map[uint64]bool) {
	l, ended := r.lane, len(r.waiters) == 0
	if l.sensors <= fewSensors || !r.joined {
		return
	}
	strain := r.strain(warm)
	if !ended && strain > 0 {
		strain = max(strain, r.charged) // Most of its steps may be still to come.
	}
	if !l.tried || strain != r.charged {
		p.mutex.Lock()
		if p.advance(now); !l.tried {
			p.untried = strain
		}
		p.debt = min(max(0, p.debt+strain-r.charged), 2*strainBurst)
		p.mutex.Unlock()
	}
	l.strain, l.tried, r.charged = strain, true, strain
}

// strain is that of the slowest cold partition, which would otherwise get rounds faster than it could read them, and never be dealt a target.
// The warm ones count only by their median. Any one may have lost its core for a moment, or be busy with small questions, which no pacing would help.
func (r *round) strain(warm map[uint64]bool) (strain time.Duration) {
	all := make([]time.Duration, len(r.shares))
	for i := range r.shares {
		s := &r.shares[i]
		if s.report != nil {
			all[i] = s.report.Strain
		} else if s.shed || !s.hopeless && len(r.waiters) == 0 && !r.moved {
			all[i] = unreadStrain
		}
		if !warm[s.Partition] {
			strain = max(strain, all[i])
		}
	}
	slices.Sort(all)
	return max(strain, all[(len(all)-1)/2]/warmShare)
}
