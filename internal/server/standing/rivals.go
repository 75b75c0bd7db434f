package standing

import (
	"maps"

	"halden.example/bracket/internal/server/standing/alarms"
)

// If two servers ask at once as a hold begins, a voter may put back the number of a round that was never agreed, while another majority
// agrees on the asker's own. No server can tell which has happened without a second exchange, which would delay every hold.
// The greater wins wherever the two meet. So a server remembers each pair that it has seen, and an acknowledgement takes the greater at once.

// Rivals is numbers that were given to one hold.
type Rivals struct{ Least, Greatest uint64 }

// Has reports whether a number is among them.
func (r Rivals) Has(number uint64) bool { return r.Least <= number && number <= r.Greatest }

// noteRivals takes two words on the holds that one round raised.
func (e *entry) noteRivals(one, other []Hold) {
	for _, hold := range one {
		same, found := findHold(other, hold.Name)
		pair := Rivals{min(hold.Number, same.Number), max(hold.Number, same.Number)}
		if !found || pair.Least == pair.Greatest || pair.Least <= max(hold.After, same.After) {
			continue
		}
		if known := e.rivals[hold.Name]; known.Has(pair.Least) || pair.Has(known.Least) {
			pair = Rivals{min(pair.Least, known.Least), max(pair.Greatest, known.Greatest)}
		}
		e.rivals[hold.Name] = pair
	}
}

// With fewer servers, a majority that agrees on the asker's number must include the voter or whoever hears it.
const serversForAnUnseenRival = 5

// hearOfRivals is for a server that learns of a hold from a voter, and may never have seen the asker's own number.
func (b *Scheduler) hearOfRivals(e *entry, raised []Hold) {
	for i, hold := range raised {
		if hold.Rival > hold.Number && b.counted(e, hold.Name).Number < hold.Number {
			e.noteRivals(raised[i:i+1], []Hold{{Name: hold.Name, Number: hold.Rival}})
		}
	}
}

// forgetRivals drops those whose holds are over.
func (b *Scheduler) forgetRivals(e *entry) {
	maps.DeleteFunc(e.rivals, func(name string, r Rivals) bool {
		alarm := b.book.Find(e.question.Name, name)
		return alarm.Transitions > r.Least && (!alarm.IsOn() || !r.Has(alarm.Transitions))
	})
}

// RivalsOf gives all the numbers of a hold, and the count that makes the greatest its own.
func (b *Scheduler) RivalsOf(question, name string, hold uint64) (Rivals, alarms.Alarm) {
	b.mu.Lock()
	defer b.mu.Unlock()
	all, final := Rivals{hold, hold}, b.book.Find(question, name)
	if e := b.byName[question]; e != nil && e.rivals[name].Has(hold) && final.IsOn() {
		all = e.rivals[name]
	}
	final.Transitions = all.Greatest
	return all, final
}
