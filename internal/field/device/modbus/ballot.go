package modbus

import (
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// A check delays the samples behind it, so those that no period allows for get only a share of the line's spare time.
const shareForStrays, shareForSteps = 0.5, 0.1

// waryFor is how long one stray makes others likely on its line.
const waryFor = time.Hour

// slowTrip is the round trip from which a wider interval costs a query less than a third read does.
const slowTrip = 500 * time.Millisecond

// quickTrips is how many round trips of a quick line fit in a period, and in a second.
const quickTrips = 20

var errUnconfirmed = errors.New("it has jumped, and its line has no time to confirm that before the next period")

// ballot decides how many strays one read of a block must outvote, and takes the readings from its replies.
type ballot struct {
	q    *modbusRequest
	want block
	// registers are those in the block, from that index of the request on. moves is in their order.
	from      int
	registers []source.Register
	moves     []moves
	// sawForeign says that some reply looked like another block's. unchecked is how many strays it had no time to outvote.
	sawForeign bool
	unchecked  int
	// strict says that a stray is likely enough to be ruled out however small it is.
	strict bool
	// severalOwed says that other units have owed more than one reply during the read.
	severalOwed bool
	// apart is what timesBetween made of the last two replies.
	apart []time.Duration
	began time.Time
}

// candidate is a foreign reply that waits for the votes of later periods.
type candidate struct {
	readings []line.Reading
	votes    int
}

func (q *modbusRequest) ballotOn(want block, from, count int) *ballot {
	return &ballot{q: q, want: want, from: from, began: time.Now(), registers: q.registers[from:][:count], moves: q.moves[from:][:count]}
}

func (b *ballot) doubt(seen [][]uint16, restless bool) int {
	readings := b.decode(seen[len(seen)-1])
	strays := b.straysFor(readings, restless)
	if b.apart = nil; strays == 1 && len(seen) > 1 {
		if b.apart = b.timesBetween(b.decode(seen[len(seen)-2]), readings); b.apart != nil {
			return bounded
		}
	}
	if strays == 2 && !b.severalOwed && len(seen) == 3 && !b.jumpsAmong(seen, readings) {
		return agreed
	}
	return strays
}

func (b *ballot) jumpsAmong(seen [][]uint16, latest []line.Reading) bool {
	for _, reply := range seen {
		for i, r := range b.decode(reply) {
			if b.moves[i].isJump(r, latest[i]) {
				return true
			}
		}
	}
	return false
}

func (b *ballot) decode(words []uint16) []line.Reading {
	readings := make([]line.Reading, len(b.registers))
	for i, r := range b.registers {
		readings[i] = line.ReadingOf(r.Decode(b.want.span.First, words))
		readings[i].Step = r.Step(b.want.span.First, words)
	}
	return readings
}

// timesBetween returns how long each sensor's rate takes from one reply's value to the next's, or nil if one is too long.
// A value on demand widens by its rate, so a margin of that time bounds both.
func (b *ballot) timesBetween(from, to []line.Reading) []time.Duration {
	if !b.q.onDemand || math.IsInf(b.q.rates[b.from], 1) || b.q.cache != nil || b.q.tripTo(b.registers[0].Unit) < slowTrip {
		return nil
	}
	times, took := make([]time.Duration, len(to)), time.Since(b.began)
	for i, rate := range b.q.rates[b.from:][:len(to)] {
		switch moved := math.Abs(to[i].Value - from[i].Value); {
		case moved == 0 || from[i].Err != nil && to[i].Err != nil:
		case rate > 0 && moved <= rate*(took+b.q.period).Seconds()+to[i].Step:
			times[i] = time.Duration(math.Ceil(moved / rate * float64(time.Second)))
		default:
			return nil
		}
	}
	return times
}

func (b *ballot) straysFor(readings []line.Reading, restless bool) int {
	first := b.registers[0]
	owed, lately := b.q.othersOwe(first.Unit, b.want)
	if b.q.soleMaster && owed == 0 { // No other master or unit has a reply that could come instead.
		return 0
	}
	oneMaster := b.q.oneMaster
	strays, foreign, share := max(1, owed), b.isForeign(readings), shareForSteps
	if foreign || !b.moves[0].isKnown() {
		share = shareForStrays
	}
	b.sawForeign, b.strict = b.sawForeign || foreign, b.strict || lately || b.isWary() || b.q.neighboured
	b.severalOwed = b.severalOwed || owed > 1
	u, allowedFor := b.q.units[first.Unit], owed <= 1 && !oneMaster
	u.mustSeal = u.mustSeal || b.q.wary
	switch jumps, _ := b.compare(readings); {
	case jumps == 0 || owed == 0 && !restless && !b.moves[0].isKnown() && (allowedFor || !b.isQuick()):
	case foreign && b.isQuick() && time.Since(u.overrunAt) > waryFor && b.q.spare.take(share):
		u.pressedAt = time.Now()
		return max(2, strays)
	case lately || allowedFor || b.q.spare.take(share) || foreign && !b.canWait(readings):
		return strays
	case foreign:
		b.unchecked, restless = strays, false
	default:
		restless = false
	}
	if (oneMaster || restless) && !b.strict {
		return 0
	}
	return 1
}

// isQuick reports whether a few more requests would hardly delay the sample.
func (b *ballot) isQuick() bool {
	return b.q.tripTo(b.registers[0].Unit) < min(b.q.period, time.Second)/quickTrips
}

// compare counts the readings that jump, and those that vouch for their reply. A zero does not, since most blocks have some.
func (b *ballot) compare(readings []line.Reading) (jumps, vouch int) {
	for i, r := range readings {
		if b.moves[i].jumpsTo(r) {
			jumps++
		} else if r.Err == nil && r.Value != 0 {
			vouch++
		}
	}
	return jumps, vouch
}

// isForeign tells a stray, which replaces a whole block, from a load that was switched.
func (b *ballot) isForeign(readings []line.Reading) bool {
	jumps, vouch := b.compare(readings)
	return jumps > vouch && b.moves[0].isKnown()
}

// isWary reports whether the line has shown a stray, and has time to read everything three times.
func (b *ballot) isWary() bool {
	return time.Since(b.q.strayAt) < waryFor && b.q.spare.fits(restlessAfter) && b.q.units[b.registers[0].Unit].pace.gap == 0
}

// canWait reports whether later periods can confirm these readings. They cannot if the values keep jumping.
func (b *ballot) canWait(readings []line.Reading) bool {
	for i, earlier := range b.q.candidates[b.want.span].readings {
		if b.moves[i].isJump(earlier, readings[i]) {
			return false
		}
	}
	return !b.q.onDemand
}

// count returns each register's reading, and the reply that it is from. All the known ones are from the same reply.
// A register that any reply gives as unknown is unknown, since its other values may be strays that nothing has outvoted.
func (b *ballot) count(replies [][]uint16) ([]line.Reading, [][]uint16, error) {
	decoded := make([][]line.Reading, len(replies))
	for n, reply := range replies {
		decoded[n] = b.decode(reply)
	}
	chosen := choose(decoded, b.moves, b.strict)
	readings, words := make([]line.Reading, len(b.registers)), make([][]uint16, len(b.registers))
	for i := range readings {
		n := slices.IndexFunc(decoded, func(reply []line.Reading) bool { return reply[i].Err != nil })
		if n < 0 {
			n = chosen
		}
		if readings[i], words[i] = decoded[n][i], replies[n]; b.apart != nil {
			readings[i].Margin = b.apart[i]
		}
	}
	switch votes := b.q.candidates[b.want.span].votes + 1; {
	case !b.sawForeign:
	case !b.isForeign(readings):
		b.q.strayAt = time.Now()
	case votes <= b.unchecked:
		b.q.candidates[b.want.span] = candidate{readings, votes}
		return nil, nil, errUnconfirmed
	}
	delete(b.q.candidates, b.want.span)
	for _, reply := range decoded { // A restless value's next read already needs some moves to go by.
		if len(replies) > 1 && !b.moves[0].isKnown() {
			for i, other := range reply {
				b.moves[i].note(other, readings[i])
			}
		}
	}
	for i, r := range readings {
		b.moves[i].add(r)
	}
	return readings, words, nil
}
