// Package costs divides the field cost that no one query asked for between the questions that caused it.
//
// A sensor pushes because its promise is narrow, so its pushes go to the questions over it by how tight each is.
// A station vouches because it is asked about, so its vouches go to the questions over it by how often each is asked.
// Every server sees all of that cost, and hears what the others were asked. All divide the same stretch of time by the
// same weights, and each charges only its own replies' part, so their records add up.
// The division is a rule of thumb: shared causes have no exact one.
package costs

import (
	"math"
	"slices"
	"sync"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/record"
)

const (
	// Promises outlast the questions that shaped them, so a question's weight only fades, by this factor for each block
	// of the record. It is forgotten below faint.
	fade, faint = 0.7, 0.001
	// mostTightness is that of an exact question, which would otherwise be infinite.
	mostTightness = 1e4
	// mostBytes bounds the accounts, and apart from them what has been heard. A question that finds no room is charged no share.
	mostBytes, accountBytes = 32 << 20, 256
)

// Spending is the pushes of each sensor and the other exchanges of each station, as field cost, in a catalog's order.
type Spending struct {
	Catalog          *query.Catalog
	Pushes, Stations []float32
	// A split site has Parts in their place, for the partitions that this server holds. Stretch numbers their time alike on all servers.
	Parts   []PartSpending
	Stretch int64
}

type account struct {
	// Use is of all servers, and own is this server's part of its replies.
	Use
	own float64
	// latest is of the block that is being charged.
	latest Use
	// owed waits for this server's next replies to the question.
	owed float64
	// question is set only during Charge. Its memory is the catalog's, to count and to free.
	question *query.Question
}

type told struct {
	uses Uses
	own  bool
}

// Accounts is one server's. Hear may be called at any time, and Charge by one goroutine.
type Accounts struct {
	Self int

	mu         sync.Mutex
	heard      []told
	divisions  []*Division
	heardBytes int

	byKey      map[Key]*account
	bytes      int
	rates      *rates
	partitions map[uint64]*dividing
}

// UsesOf is what to tell the others of new records. They must hear it before they divide the cost of that time,
// or each would take a new question for its own alone, and charge it in full.
func UsesOf(catalog *query.Catalog, records []record.Record) (uses Uses) {
	places := map[Key]int{}
	var questions []*query.Question
	for i := range records {
		r := &records[i]
		if !looked(r) {
			continue
		}
		key := Key{r.Query, r.SkipOutOfService}
		at, known := places[key]
		if !known {
			at, places[key] = len(uses), len(uses)
			uses, questions = append(uses, Use{Key: key}), append(questions, catalog.Quickly(key.Query, key.SkipOutOfService))
		}
		if q := questions[at]; q != nil {
			uses[at] = uses[at].with(q, r)
		}
	}
	return slices.DeleteFunc(uses, func(u Use) bool { return u.Replies == 0 })
}

// looked is false of a reply that was refused without a look at the field.
func looked(r *record.Record) bool { return r.InstantMs != 0 }

func (u Use) with(q *query.Question, r *record.Record) Use {
	return Use{u.Key, u.Replies + 1, max(u.Tightness, tightness(q, r))}
}

// Hear takes another server's UsesOf.
func (a *Accounts) Hear(uses Uses) { a.note(told{uses, false}) }

func (a *Accounts) note(t told) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heardBytes >= mostBytes {
		return // Charge has stopped, with the disk.
	}
	a.heard = append(a.heard, t)
	for _, use := range t.uses {
		a.heardBytes += use.Key.bytes()
	}
}

func (k Key) bytes() int { return accountBytes + len(k.Query) }

// Charge takes what was spent since it was last called, and sets the records' SharedCost. The result is for the other servers.
func (a *Accounts) Charge(spent Spending, records []record.Record) (made []*Division) {
	a.mu.Lock()
	heard, divisions := a.heard, a.divisions
	a.heard, a.divisions, a.heardBytes = nil, nil, 0
	a.mu.Unlock()
	for key, c := range a.byKey {
		if c.Replies, c.own, c.Tightness = fade*c.Replies, fade*c.own, fade*c.Tightness; c.Replies < faint {
			delete(a.byKey, key)
			a.bytes -= key.bytes()
		} else {
			c.question = spent.Catalog.Remembered(key.Query, key.SkipOutOfService)
		}
	}
	var asked []*account
	charged := make([]*account, len(records))
	for i := range records {
		r := &records[i]
		if !looked(r) {
			continue
		}
		if c := a.account(Key{r.Query, r.SkipOutOfService}, spent.Catalog); c != nil && c.question != nil {
			if c.latest.Replies == 0 {
				asked = append(asked, c)
			}
			charged[i], c.latest = c, c.latest.with(c.question, r)
		}
	}
	own := make(Uses, len(asked))
	for i, c := range asked {
		own[i] = Use{c.Key, c.latest.Replies, c.latest.Tightness}
	}
	for _, t := range append(heard, told{own, true}) {
		for _, use := range t.uses {
			if c := a.account(use.Key, spent.Catalog); c != nil {
				c.Replies, c.Tightness = c.Replies+use.Replies, max(c.Tightness, use.Tightness)
				if t.own {
					c.own += use.Replies
				}
			}
		}
	}
	if spent.Catalog.Site().IsSplit() {
		a.chargeDivisions(divisions)
		made = a.divideParts(spent)
		a.chargeDivisions(made)
	} else {
		a.divide(spent, &a.rates, (*account).sets, (*account).owe)
	}
	for i, c := range charged {
		if c != nil {
			records[i].SharedCost = rounded(c.owed / c.latest.Replies)
		}
	}
	for _, c := range asked {
		c.owed, c.latest = 0, Use{}
	}
	for _, c := range a.byKey {
		c.question = nil
	}
	return made
}

// account is nil if there is no room. It has no question if the catalog cannot give it at once. The node has looked up all that are asked.
func (a *Accounts) account(key Key, catalog *query.Catalog) *account {
	c := a.byKey[key]
	if c == nil {
		if a.bytes+key.bytes() > mostBytes {
			return nil
		}
		a.bytes += key.bytes()
		if c = (&account{Use: Use{Key: key}}); a.byKey == nil {
			a.byKey = map[Key]*account{}
		}
		a.byKey[key] = c
	}
	if c.question == nil {
		c.question = catalog.Quickly(key.Query, key.SkipOutOfService)
	}
	return c
}

// tightness is zero if the limits are enough. A decision needs the width that keeps it clear of its limit.
func tightness(q *query.Question, r *record.Record) float64 {
	wanted, limits := r.Accuracy.Allows(r.Low, r.High), q.Limits[0].Width()
	if q.Decision != nil {
		wanted = max(math.Abs(r.Low-q.Decision.Limit), math.Abs(r.High-q.Decision.Limit))
	}
	if wanted >= limits {
		return 0
	}
	return min(limits/wanted, mostTightness)
}

// rounded keeps three or four digits, so that it takes few bytes in the record.
func rounded(cost float64) float64 {
	fraction, exponent := math.Frexp(cost)
	return math.Ldexp(math.Round(fraction*2048)/2048, exponent)
}

// divide gives owe the cost of each question that this server may have to charge. It visits each set twice, however many questions share it.
func (a *Accounts) divide(spent Spending, kept **rates, sets func(*account) []*query.Set, owe func(*account, float64)) {
	claims, claimants := map[*query.Set]claim{}, map[*account][]*query.Set{}
	for _, c := range a.byKey {
		if c.Tightness == 0 {
			continue
		}
		own := sets(c)
		for _, set := range own {
			claims[set] = claim{claims[set].onPushes + c.Tightness, claims[set].onStations + c.Replies}
		}
		if len(own) > 0 && (c.own > 0 || spent.Catalog.Site().IsSplit()) {
			claimants[c] = own
		}
	}
	if len(claims) == 0 || len(spent.Pushes) == 0 {
		return
	}
	if *kept == nil || (*kept).catalog != spent.Catalog {
		*kept = newRates(spent.Catalog)
	}
	(*kept).set(spent, claims)
	prices := map[*query.Set]claim{}
	for c, own := range claimants {
		var cost float64
		for _, set := range own {
			price, known := prices[set]
			if !known {
				price = (*kept).price(set)
				prices[set] = price
			}
			cost += price.onPushes*c.Tightness + price.onStations*c.Replies
		}
		if cost > 0 {
			owe(c, cost)
		}
	}
}

func (c *account) sets() []*query.Set {
	if c.question == nil {
		return nil
	}
	return c.question.Sets
}

// owe takes the cost of all servers' replies.
func (c *account) owe(cost float64) { c.owed += cost * c.own / c.Replies }
