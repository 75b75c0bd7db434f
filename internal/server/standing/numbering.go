package standing

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/standing/alarms"
)

// A hold gets its number once, from the server that asks the round in which it begins. Every server takes it from the agreed result.
// An asker may have missed that round, and so number the hold again. Any two majorities share a server, which puts the first number back.

func byName(a, b Hold) int { return strings.Compare(a.Name, b.Name) }

func findHold(sorted []Hold, name string) (Hold, bool) {
	if i, found := slices.BinarySearchFunc(sorted, Hold{Name: name}, byName); found {
		return sorted[i], true
	}
	return Hold{}, false
}

// or merges two words on one alarm, to the first hold since the last end that either knows.
func (h Hold) or(other Hold) Hold {
	first, second := min(h.Number, other.Number), max(h.Number, other.Number)
	if h.After, h.Number = max(h.After, other.After), first; first <= h.After {
		h.Number = max(second, h.After+1)
	}
	h.Rival = max(h.Rival, other.Rival)
	return h
}

// counted is the word of this server's book.
func (b *Scheduler) counted(e *entry, name string) Hold {
	count := b.book.Find(e.question.Name, name).Transitions
	return Hold{Name: name, Number: count, After: count - count%2}
}

// answeredAtMs is on the wall clock. With an age, rounds that are seconds apart can speak of one instant.
func answeredAtMs(reply *api.Reply) int64 { return reply.InstantMs + reply.InstantAgeMs }

// wallMs dates the holds of a round. An older release numbers each by its instant, and may take an acknowledgement of that number before it hears of another.
func (b *Scheduler) wallMs(r *Round, reply *api.Reply) int64 {
	switch {
	case reply != nil && reply.InstantMs != 0 && b.hearsOlderRelease():
		return reply.InstantMs
	case reply != nil && reply.InstantMs != 0:
		return answeredAtMs(reply)
	case r.weighing != nil:
		return r.sideWallMs
	}
	return 0
}

func (b *Scheduler) hearsOlderRelease() bool {
	for _, p := range b.peers {
		if p.last.Revision == 0 && !p.isSilent(b.tickedAt) {
			return true
		}
	}
	return false
}

// numberHolds comes once a new result has its runs. No hold shares its number with one of an earlier round, so a number names what a caller saw.
func (b *Scheduler) numberHolds(e *entry, r *result, wallMs int64) {
	if !e.isDecision() {
		return
	}
	verdict, taken := e.verdictsIn(r), map[uint64]bool{}
	for alarm := range b.book.Of(e.question.Name) {
		taken[alarm.Transitions], taken[alarm.Transitions-1] = true, true
		if !alarm.IsOn() {
			continue
		}
		if v := verdict(alarm.Group); v == alarms.Present || v != alarms.Ended && alarm.Query == e.subject() {
			r.On = append(r.On, Hold{Name: alarm.Group, Number: alarm.Transitions})
		}
	}
	slices.SortFunc(r.On, byName)
	for _, earlier := range cmp.Or(e.latest, new(result)).Raised {
		taken[earlier.Number] = true
	}
	for _, name := range slices.Sorted(maps.Keys(r.Runs)) {
		if known := b.counted(e, name); known.Number == known.After && e.holds(r, name) {
			for known.Number = max(known.After+1, alarms.CountAt(wallMs)); taken[known.Number]; {
				known.Number += 2
			}
			r.Raised = append(r.Raised, known)
		}
	}
}

// putNumbersBack comes as this server lends a result its vote. The result before it may have been agreed, although this server has not heard so.
func (b *Scheduler) putNumbersBack(e *entry, r *result) {
	if r.Agreed || len(r.Raised) == 0 {
		return
	}
	told := r.Raised
	r.Raised = slices.Clone(told)
	before := cmp.Or(e.latest, e.beforeEdit)
	follows := !r.sameRound(before) && e.fresh(r.asked, before)
	for i, hold := range r.Raised {
		if earlier, found := findHold(cmp.Or(before, new(result)).Raised, hold.Name); follows && found && e.holds(before, hold.Name) {
			hold = hold.or(earlier)
		}
		counted := b.counted(e, hold.Name)
		if r.Raised[i] = hold.or(counted); r.Raised[i].Number == counted.Number {
			continue
		}
		// No other server has seen a number that its own asker takes back.
		if e.noteRivals(told[i:i+1], r.Raised); len(b.servers) >= serversForAnUnseenRival && r.Server != b.self && told[i].Number > r.Raised[i].Number {
			r.Raised[i].Rival = max(r.Raised[i].Rival, told[i].Number)
		}
	}
}

// raisedWith merges two copies of one round. What a majority has agreed on stands.
// If two servers asked at once as a hold began, two majorities may differ. The greater number then wins, as it does in the books.
func (r *result) raisedWith(same *result) []Hold {
	switch {
	case len(same.Raised) == 0 || len(r.Raised) > 0 && r.Agreed && !same.Agreed || slices.Equal(r.Raised, same.Raised):
		return r.Raised
	case len(r.Raised) == 0 || same.Agreed && !r.Agreed:
		return same.Raised
	}
	both := slices.Clone(r.Raised)
	for i, hold := range both {
		if other, found := findHold(same.Raised, hold.Name); found && r.Agreed {
			both[i].Number = max(hold.Number, other.Number)
		} else if found {
			both[i] = hold.or(other)
		}
	}
	return both
}

// numberOf takes a group that holds in a result.
func (b *Scheduler) numberOf(e *entry, r *result, name string) uint64 {
	for _, holds := range [][]Hold{r.On, r.Raised} {
		if hold, found := findHold(holds, name); found {
			return hold.Number
		}
	}
	// The round is an older release's, whose servers each number a hold as they see it. One that missed its beginning must not outcount the rest.
	known, beganMs := b.counted(e, name), r.Reply.InstantMs
	if known.Number > known.After {
		return known.Number
	}
	if has(r.Uncleared, name) {
		beganMs -= (r.Runs[name] + 2*e.deadline() + grace).Milliseconds()
	}
	return max(known.After+1, alarms.CountAt(beganMs))
}
