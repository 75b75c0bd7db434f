package modbus

import "time"

const (
	// lossesInARow is how many silences are put down to chance, at a gap that has worked.
	lossesInARow = 2
	// A request that leaves this much later than its gap says nothing about that gap.
	gapSlack = 20 * time.Millisecond
	// noisyFor is for how many replies after a loss by chance a failed trial may be another.
	noisyFor = 16
)

var (
	// retryPauses come between the tries of a unit that is busy, or whose reply was damaged.
	retryPauses = [mostRetries + 1]time.Duration{0, 25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}
	// gapMillis are mostly a little above the round numbers that manuals ask for.
	gapMillis = [...]int{0, 110, 220, 330, 550, 900, 1100, 2200, 5000}
	// trialAfter is the number of replies before a shorter gap is tried, by how often that has failed.
	trialAfter = [...]int{8, 512, 32768}
)

// gap is the time between a unit's reply and its next request, as an index into gapMillis.
type gap uint8

const longestGap = gap(len(gapMillis) - 1)

func (g gap) duration() time.Duration { return time.Duration(gapMillis[g]) * time.Millisecond }

// pace learns the gap that a unit needs, within a read and between reads. It has no clock, and no reply is trusted because of it.
type pace struct {
	gap gap
	// excused is how many more silences leave the gap as it is.
	excused int
	// replies counts those since the gap grew or a trial failed.
	replies, failedTrials int
	// noisy counts down from noisyFor. So does shaken, from any loss by chance.
	noisy, shaken int
}

// next is the gap, or now and then a trial of a shorter one, since the silences may have had another cause.
// Only a request that the unit is known to answer is a fair trial.
func (p *pace) next(answerable bool) gap {
	switch {
	case !answerable || p.gap == 0:
	case p.noisy > 0 && p.replies >= trialAfter[0]/2: // Noise may have made all of it.
		return 0
	case p.replies >= trialAfter[p.failedTrials]:
		return p.gap - 1
	}
	return p.gap
}

// doubts reports whether the unit has needed a gap, and has yet to show that this one will do.
func (p *pace) doubts(g gap) bool { return g < p.gap || p.gap > 0 && p.excused == 0 }

// heardAfter takes the number of the unit's other blocks, any of which it may ignore after every gap.
func (p *pace) heardAfter(g gap, others int) {
	if g < p.gap {
		p.gap, p.failedTrials = g, 0
	}
	p.replies, p.excused = min(p.replies+1, trialAfter[p.failedTrials]), lossesInARow+others
	p.noisy, p.shaken = max(0, p.noisy-1), max(0, p.shaken-1)
}

// lost is for a silence that no gap explains. Trials on a line that loses requests anyway prove nothing.
// One outage is no noise, so it takes two with a reply between them to undo what a trial has shown.
func (p *pace) lost() {
	if p.failedTrials == 0 || p.shaken > 0 && p.shaken < noisyFor {
		p.noisy, p.failedTrials = noisyFor, 0
	}
	p.shaken = noisyFor
}

func (p *pace) ignoredAfter(g gap, byChance bool) {
	switch {
	case g < p.gap && p.noisy > 0:
		p.replies = 0
	case g < p.gap:
		p.replies, p.failedTrials = 0, min(p.failedTrials+1, len(trialAfter)-1)
	case p.excused > 0:
		if p.excused--; byChance {
			p.lost()
		}
	default:
		p.gap, p.replies = min(p.gap+1, longestGap), 0
	}
}
