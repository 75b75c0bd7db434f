package breach

import "slices"

// A majority of disks can lack a commit, if one of them is an old copy. A server that has it then joins them, and its own log is replaced.
// So it compares the two ledgers. To tell a breach that was lost from one that is over, a ledger remembers what it has removed.

// Closed is how a sensor's last breaches left the ledger.
type Closed struct {
	Key
	// InsideAt ended its last stretch, and RateEdited is the version of the inventory that mended its last rate. Either may be zero.
	InsideAt   Place
	RateEdited uint64
}

func searchClosed(all []Closed, key Key) (int, bool) {
	return slices.BinarySearchFunc(all, key, func(c Closed, key Key) int { return c.Compare(key) })
}

func (l *Ledger) closed(key Key) Closed {
	if i, found := searchClosed(l.Closed, key); found {
		return l.Closed[i]
	}
	return Closed{Key: key}
}

// closedWith returns l.Closed with these in place of any that have their keys.
func (l *Ledger) closedWith(changed []Closed) []Closed {
	if len(changed) == 0 {
		return l.Closed
	}
	slices.SortFunc(changed, func(a, b Closed) int { return a.Compare(b.Key) })
	merged, rest := make([]Closed, 0, len(l.Closed)+len(changed)), l.Closed
	for _, c := range changed {
		i, found := searchClosed(rest, c.Key)
		if merged, rest = append(append(merged, rest[:i]...), c), rest[i:]; found {
			rest = rest[1:]
		}
	}
	return append(merged, rest...)
}

// forgetRetired leaves out the sensors that v lacks, unless their rates were broken. Those may be added again, and no value ends a broken
// rate. Nothing bounds how long a server can be away, so they are kept for good, in less room than their breaches took.
func forgetRetired(closed []Closed, v Rows) []Closed {
	forgotten := func(c Closed) bool { return c.RateEdited == 0 && c.rowIn(v) == nil }
	if !slices.ContainsFunc(closed, forgotten) {
		return closed
	}
	return slices.DeleteFunc(slices.Clone(closed), forgotten)
}

// Lacking returns what another ledger of the same cluster knows and l does not. That is nothing if l's log holds all of the other's,
// but for retired sensors' readings outside their limits, which their next values end.
func (l *Ledger) Lacking(other *Ledger) *Amendment {
	var a Amendment
	for _, b := range other.Breaches {
		own, closed := l.Find(b.Key), l.closed(b.Key)
		if closed.InsideAt.Ends(b.Stretch) || equal(own.Stretch.Join(b.Stretch), own.Stretch) {
			b.Stretch = nil
		}
		if closed.RateEdited > other.Inventory || own.Rate != nil {
			b.Rate = nil
		}
		if !b.Empty() {
			a.Breaches = append(a.Breaches, b)
		}
	}
	for _, b := range l.Breaches {
		// The other may still have one that came late, or from a backup.
		if at := other.closed(b.Key).InsideAt; at.Ends(b.Stretch) && l.closed(b.Key).InsideAt.Before(at) && !at.Ends(other.Find(b.Key).Stretch) {
			a.Ends = append(a.Ends, End{b.Key, at})
		}
	}
	return &a
}

// Merged has the breaches of both that neither knows to be over. It is no revision of any log.
func (l *Ledger) Merged(other *Ledger) *Ledger {
	merged := *l.Amended(l.Lacking(other))
	merged.Inventory = max(l.Inventory, other.Inventory)
	return &merged
}
