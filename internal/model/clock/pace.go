package clock

import "time"

// Pace spaces out work of some kind, and lets a burst through after a lull. It is the time at which all that has been spent is paid for.
type Pace Time

// Rested is a Pace that has its whole burst to spend.
const Rested = Pace(-Never)

// Wait is how long the next work must wait.
func (p Pace) Wait(now Time) time.Duration { return max(Time(p), now).Sub(now) }

// Spend puts the next work off by cost. A lull of up to burst counts towards that.
func (p *Pace) Spend(now Time, cost, burst time.Duration) {
	*p = Pace(max(Time(*p), now.Add(-burst)).Add(cost))
}

// Allow spends, unless the work must wait.
func (p *Pace) Allow(now Time, cost, burst time.Duration) bool {
	if p.Wait(now) > 0 {
		return false
	}
	p.Spend(now, cost, burst)
	return true
}
