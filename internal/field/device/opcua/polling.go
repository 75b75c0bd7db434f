package opcua

import (
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// These count renewals in a row. A renewal is a move of the source's stamp under an unchanged value and status.
const (
	// shortRun is the least that shows polls. One would not do, since a value can change and change back between two reads.
	shortRun = 3
	// sureRun is too long for a value that has not been seen to dither, and longRun for one that has.
	sureRun, longRun = 8, 63
	// slowRun is how many more it takes of a stamp that pauses between its moves. They must also be evenly spaced,
	// since the pulses of a steady value would add up to any number in time.
	slowRun = 3
	// Each brief pause of a dithering value asks for this many more, and each renewal for a quarter fewer.
	runPerDither, runPerRenewal = 15, 0.25
	// Any poller has hiccups, so a stamp that has kept moving may pause twice for nothing. Renewals can pay for ten more in advance.
	hiccups, mostCredit = 2 * runPerDither, 12 * runPerDither
	// skewSlack is the error of a stored skew.
	skewSlack = 250 * time.Millisecond
)

// lesson is what a frozen node cannot show again.
type lesson struct {
	// Run is the longest run of renewals, and Dither is how much of one a dithering value explains. Below zero, it is credit for pauses.
	Run    int     `json:",omitempty"`
	Dither float64 `json:",omitempty"`
	// Skew is how far the source's clock seems to be behind the server's.
	Skew time.Duration `json:",omitempty"`
	// FrozenAt is the stamp at which its polls last stopped, in Unix nanoseconds.
	FrozenAt int64 `json:",omitempty"`
}

// polling dates one node's value by its source's stamp.
//
// Common servers put the time of the read in their own stamp, however old the value. By the standard the source's stamp
// is the time of the last change, and says nothing of a steady value. But many gateways renew it at each poll,
// and it is then the only sign that the polls have stopped.
type polling struct {
	lesson
	// value, stamp and last are of the last read that gave a number. value is unscaled.
	value any
	stamp ageing
	last  serverClock
	// status is of the very last read.
	status ua.StatusCode
	// movedAfter is when the last read with the stamp before left.
	movedAfter clock.Time
	step       time.Duration
	moves      moves

	// prompt counts the renewals in a row with no pause before them, and even those in a row of about the same step.
	prompt, even int
	// pauses counts those since a renewal that ended with a change, and unstamped the changes under the present stamp.
	pauses, unstamped int
	// stood says that the last read found the stamp unmoved, and paused that it was then over a period old.
	stood, paused bool
	// stopped says that it was too old for a hiccup, or for a poller that is only slow.
	stopped bool
}

// followsPolls is the one rule: some run of renewals has been longer than chance explains.
// Pauses that end with a change speak only against a short run, since a device that flaps makes them too.
func (p *polling) followsPolls() bool {
	return p.Run >= min(shortRun+p.pauses/2, sureRun)+max(0, int(p.Dither)) || p.Run == longRun
}

// date takes each read of the node in turn. The last poll was at least age before the reply, and at most cached before the request.
// age is zero while the stamp is not known to follow polls.
func (p *polling) date(data *ua.DataValue, c serverClock, period time.Duration) (age, cached time.Duration) {
	value, stamp, sameStatus := valueOf(data), data.SourceTimestamp, data.Status == p.status
	p.status = data.Status
	if _, err := source.Decimal(value); err != nil || data.Status&severityBits != 0 || stamp.IsZero() || c.repliedAt.IsZero() {
		return 0, 0
	}
	lag, first := c.repliedAt.Sub(stamp), p.stamp.stamp.IsZero()
	moved := !first && !stamp.Equal(p.stamp.stamp)
	// A stamp is not from the future, and a new one is not from before the last read. If it seems so, a clock is off.
	if first && !p.followsPolls() || moved && (lag < p.Skew || lag-p.Skew > c.repliedAt.Sub(p.last.repliedAt)) {
		p.Skew = lag
	}
	switch age = lag - p.Skew; {
	case first:
		if p.movedAfter = c.asked.Add(-forever); age < -2*skewSlack {
			age = forever
		}
	case moved:
		p.move(value, sameStatus, stamp.Sub(p.stamp.stamp), c.repliedAt.Sub(p.last.repliedAt), period)
	case value != p.value: // Once may be a gateway's filler. More show a live value whose stamp has stuck.
		if p.prompt, p.even, p.unstamped = 0, 0, p.unstamped+1; p.unstamped >= shortRun && age > period {
			p.Run = 0
		}
	}
	if age = p.stamp.of(stamp, age, c); p.stamp.isOfThisTick(c) {
		age = 0
	}
	p.stopped = !moved && age > 3*period && (p.even < slowRun || age > 2*p.step)
	if p.value, p.last, p.stood, p.paused = value, c, !moved, !moved && age > period; !p.followsPolls() {
		age = 0
	}
	if lag <= period+c.roundTrip {
		cached = max(0, lag)
	}
	// A steady lag may be a cache's or a clock's, so only the reads can bound it.
	if direct := p.Skew >= -period/10 && lag <= period/10; !direct && (moved || p.followsPolls()) {
		cached = max(cached, min(c.asked.Sub(p.movedAfter), age+period))
	}
	return age, cached
}

// move takes a new stamp, which is step after the last, in a reply that is elapsed after the last.
func (p *polling) move(value any, sameStatus bool, step, elapsed, period time.Duration) {
	p.movedAfter, p.unstamped = p.last.asked, 0
	if p.moves.add(step, period, p.stood, p.value, value); p.paused && step < 4*period && p.moves.dither() {
		if p.Dither = min(p.Dither+runPerDither, longRun-shortRun); !p.followsPolls() {
			p.Run = 0
		}
	}
	if p.moves.unbroken >= steadyMoves && p.Dither <= 0 {
		p.Dither = min(p.Dither, -hiccups)
	} else if p.moves.unbroken >= max(steadyMoves/2, p.moves.count) && p.Dither <= 0 { // It has never paused, so it may once.
		p.Dither = min(p.Dither, -runPerDither)
	}
	if value != p.value || !sameStatus { // By the standard, either moves the stamp.
		if p.prompt, p.even = 0, 0; p.paused && value != p.value {
			p.pauses++
		}
		return
	}
	if p.pauses > 0 && !p.followsPolls() {
		p.Run = 0
	}
	// Under polls as frequent as the period, the stamp's lag varies by less, however rare the reads are.
	if p.prompt++; (elapsed - step).Abs() > period {
		p.prompt = 0
	}
	if p.even++; (step - p.step).Abs() > step/5 {
		p.even = 1
	}
	p.step, p.pauses, p.Dither = step, 0, max(-mostCredit, p.Dither-runPerRenewal)
	p.Run = min(max(p.Run, p.prompt, p.even-slowRun), longRun)
}

// toStore is the lesson, rounded so that it seldom differs from the one that is stored.
func (p *polling) toStore(stored lesson) (l lesson) {
	if !p.followsPolls() {
		if p.Dither > 0 {
			l.Dither = 2 * runPerDither
		}
		return l
	}
	if l = (lesson{Run: shortRun, Skew: stored.Skew, FrozenAt: stored.FrozenAt}); (p.Skew - l.Skew).Abs() > skewSlack {
		l.Skew = p.Skew
	}
	if p.stopped {
		l.FrozenAt = p.stamp.stamp.UnixNano()
	}
	if p.Dither <= -mostCredit/2 {
		l.Dither = -mostCredit
	} else if p.Dither <= -runPerDither {
		l.Dither = -hiccups
	}
	for _, run := range []int{sureRun, longRun} {
		if p.Run >= run {
			l.Run = run
		}
	}
	return l
}
