package breach

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/model/inventory"
)

// Ledger is the breaches that the log holds. It is immutable, and the zero value is empty.
type Ledger struct {
	// Revision counts its changes.
	Revision uint64
	// Inventory is the latest version whose edits have removed some breach. A server that answers from an earlier one still needs those.
	Inventory uint64
	// Breaches is in the order of their keys.
	Breaches []Breach
	// Closed is in the same order. It travels in the log, and not in an Update.
	Closed []Closed
}

// Find returns a sensor's breach, which may be empty.
func (l *Ledger) Find(key Key) Breach {
	if i, found := search(l.Breaches, key); found {
		return l.Breaches[i]
	}
	return Breach{Key: key}
}

func search(breaches []Breach, key Key) (int, bool) {
	return slices.BinarySearchFunc(breaches, key, func(b Breach, key Key) int { return b.Compare(key) })
}

// Amended returns l itself if the amendment changes nothing. A state machine must use AmendedInLog.
func (l *Ledger) Amended(a *Amendment) *Ledger { return l.amended(a, (*Stretch).Join) }

func (l *Ledger) amended(a *Amendment, join func(logged, added *Stretch) *Stretch) *Ledger {
	touched := map[Key]Breach{}
	find := func(key Key) Breach {
		if b, found := touched[key]; found {
			return b
		}
		return l.Find(key)
	}
	var closed []Closed
	for _, end := range a.Ends {
		if b := find(end.Key); end.At.Ends(b.Stretch) {
			touched[b.Key] = Breach{Key: b.Key, Rate: b.Rate}
			if c := l.closed(b.Key); c.InsideAt.Before(end.At) {
				closed = append(closed, Closed{c.Key, end.At, c.RateEdited})
			}
		}
	}
	for _, added := range a.Breaches {
		b := find(added.Key)
		if b.Stretch = join(b.Stretch, added.Stretch); added.Rate != nil {
			b.Rate = added.Rate
		}
		touched[b.Key] = b
	}
	maps.DeleteFunc(touched, func(key Key, b Breach) bool { return same(b, l.Find(key)) })
	return l.next(l.Inventory, slices.SortedFunc(maps.Values(touched), func(a, b Breach) int { return a.Compare(b.Key) }), l.closedWith(closed))
}

// Rows is an inventory, or all the slices of a site.
type Rows interface {
	Sensor(id string) *inventory.Sensor
}

// rowIn returns nil if the sensor is gone, or is read from elsewhere.
func (k Key) rowIn(v Rows) *inventory.Sensor {
	if row := v.Sensor(k.ID); row != nil && row.Source == k.Source {
		return row
	}
	return nil
}

// Under leaves out what an amendment says of rows that have been edited since it was made.
func (a Amendment) Under(v Rows) *Amendment {
	a.Breaches = slices.Clone(a.Breaches)
	for i, b := range a.Breaches {
		a.Breaches[i] = b.in(v)
	}
	return &a
}

// Under removes what a new version of the inventory has mended or retired. It returns l itself if that is nothing.
func (l *Ledger) Under(v Rows, version uint64) *Ledger {
	var changed []Breach
	var mended []Closed
	for _, b := range l.Breaches {
		if left := b.in(v); left != b {
			if changed = append(changed, left); left.Rate != b.Rate {
				mended = append(mended, Closed{b.Key, l.closed(b.Key).InsideAt, version})
			}
		}
	}
	return l.next(version, changed, forgetRetired(l.closedWith(mended), v))
}

func (b Breach) in(v Rows) Breach {
	if row := b.rowIn(v); row != nil {
		return b.Under(row)
	}
	return Breach{Key: b.Key}
}

func (l *Ledger) next(inventoryVersion uint64, changed []Breach, closed []Closed) *Ledger {
	if len(changed) == 0 && len(closed) == len(l.Closed) {
		return l
	}
	next := new(*l)
	if len(changed) > 0 {
		next = l.Updated(&Update{l.Revision, l.Revision + 1, inventoryVersion, changed})
	}
	next.Closed = closed
	return next
}

// Updated takes an update from l's revision.
func (l *Ledger) Updated(u *Update) *Ledger {
	merged, rest := make([]Breach, 0, len(l.Breaches)+len(u.Changed)), l.Breaches
	for _, b := range u.Changed {
		i, found := search(rest, b.Key)
		if merged, rest = append(merged, rest[:i]...), rest[i:]; found {
			rest = rest[1:]
		}
		if !b.Empty() {
			merged = append(merged, b)
		}
	}
	return &Ledger{Revision: u.To, Inventory: u.Inventory, Breaches: append(merged, rest...)}
}

// Since returns the update that leads to l from an earlier ledger.
func (l *Ledger) Since(earlier *Ledger) *Update {
	u := &Update{From: earlier.Revision, To: l.Revision, Inventory: l.Inventory}
	for was, is := earlier.Breaches, l.Breaches; len(was)+len(is) > 0; {
		switch {
		case len(was) > 0 && len(is) > 0 && was[0].Key == is[0].Key:
			if !same(was[0], is[0]) {
				u.Changed = append(u.Changed, is[0])
			}
			was, is = was[1:], is[1:]
		case len(is) == 0 || len(was) > 0 && was[0].Compare(is[0].Key) < 0:
			u.Changed, was = append(u.Changed, Breach{Key: was[0].Key}), was[1:]
		default:
			u.Changed, is = append(u.Changed, is[0]), is[1:]
		}
	}
	return u
}

func same(a, b Breach) bool { return equal(a.Stretch, b.Stretch) && equal(a.Rate, b.Rate) }

func equal[T comparable](a, b *T) bool { return a == b || a != nil && b != nil && *a == *b }
