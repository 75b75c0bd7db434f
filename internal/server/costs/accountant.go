package costs

import (
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/record"
)

// Accountant is a record.Accountant that sets each reply's SharedCost.
type Accountant struct {
	Accounts
	Catalog func() *query.Catalog
	// Spent is the cost since it last succeeded.
	Spent func() (Spending, error)
	// Tell has the other servers Hear, and TellDivision has them HearDivision.
	Tell         func(Uses)
	TellDivision func(*Division)
}

// Early leaves these replies' part to the later ones of their questions, since only whole stretches can be divided.
func (a *Accountant) Early(records []record.Record) { a.note(told{a.tell(records), true}) }

// Close ends a stretch.
func (a *Accountant) Close(records []record.Record) (complete func([]record.Record)) {
	uses := a.tell(records)
	spent, err := a.Spent()
	if err != nil {
		a.note(told{uses, true})
		return func([]record.Record) {} // The records matter more than their costs.
	}
	return func(records []record.Record) {
		for _, division := range a.Charge(spent, records) {
			a.TellDivision(division)
		}
	}
}

func (a *Accountant) tell(records []record.Record) Uses {
	uses := UsesOf(a.Catalog(), records)
	if len(uses) > 0 {
		a.Tell(uses)
	}
	return uses
}
