package trail

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// ownShare is the part of a full trail that a caller may take from the others. Beyond that, its entries push out only its own.
	ownShare = 8
	// shedPages go at once, since finding whose they are takes every page to be unpacked.
	shedPages = maxPages / 16
)

// holdings is the bytes that each caller has.
type holdings map[string]int

// giver is the caller that makes room: the adder if it has had its share, and otherwise the one that has most.
func (h holdings) giver(adder string, hadShare bool) string {
	if hadShare && h[adder] > 0 {
		return adder
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(h)), func(a, b string) int { return cmp.Or(cmp.Compare(h[a], h[b]), cmp.Compare(a, b)) })
}

// shedLists drops lists until all fit, each caller's largest first. Their entries stay, and so does the newest list.
func (t *Trail) shedLists(adder string) {
	total := 0
	for _, l := range t.Lists {
		total += l.Bytes
	}
	if total <= maxListsBytes {
		return
	}
	held, own := holdings{}, map[string][]*List{}
	for _, l := range t.Lists {
		held[l.By] += l.Bytes
	}
	dropped, older := map[*List]bool{}, t.Lists[:len(t.Lists)-1]
	for _, l := range older {
		own[l.By] = append(own[l.By], l)
	}
	for _, lists := range own {
		slices.SortStableFunc(lists, func(a, b *List) int { return cmp.Compare(b.Bytes, a.Bytes) })
	}
	for hadShare := held[adder] > total/ownShare; total > maxListsBytes && len(held) > 0; {
		by := held.giver(adder, hadShare)
		if len(own[by]) == 0 {
			delete(held, by)
			continue
		}
		l := own[by][0]
		dropped[l], own[by], held[by], total = true, own[by][1:], held[by]-l.Bytes, total-l.Bytes
	}
	t.Lists = slices.DeleteFunc(t.Lists, func(l *List) bool { return dropped[l] })
}

// shedEntries drops entries until the pages fit, each caller's oldest first.
func (t *Trail) shedEntries(adder string) error {
	if len(t.Pages) <= maxPages {
		return nil
	}
	held, total := holdings{}, 0
	for _, p := range t.Pages {
		if err := p.visit(func(r *Record, size int) { held[r.Head.By], total = held[r.Head.By]+size, total+size }); err != nil {
			return err
		}
	}
	owed, hadShare := holdings{}, held[adder] > total/ownShare
	for room := total / len(t.Pages) * (maxPages - shedPages); total > room; {
		by := held.giver(adder, hadShare)
		bytes := min(pageBytes, held[by])
		owed[by], held[by], total = owed[by]+bytes, held[by]-bytes, total-bytes
	}
	last := t.Pages[len(t.Pages)-1].IDs
	return t.rewrite(len(t.Pages), func(r *Record, size int) bool {
		goes := owed[r.Head.By] > 0 && r.Head.ID != last[len(last)-1]
		if goes {
			owed[r.Head.By] -= size
		}
		return goes
	})
}

// rewrite packs the first pages again, without the entries that go, and drops their lists.
func (t *Trail) rewrite(pages int, goes func(r *Record, size int) bool) error {
	var kept []Page
	gone := map[ID]bool{}
	for _, p := range t.Pages[:pages] {
		if err := p.visit(func(r *Record, size int) {
			if goes(r, size) {
				gone[r.Head.ID], t.ForgottenMs = true, max(t.ForgottenMs, r.Head.AtMs)
			} else {
				kept = appendRecords(kept, *r)
			}
		}); err != nil {
			return err
		}
	}
	t.Pages = append(kept, t.Pages[pages:]...)
	t.Lists = slices.DeleteFunc(slices.Clone(t.Lists), func(l *List) bool { return gone[l.ID] })
	return nil
}

// forgetBefore stops at the first entry that is new enough, so one that a slow clock has dated stays as long as those before it.
func (t *Trail) forgetBefore(ms int64) error {
	pages := 1 + slices.IndexFunc(t.Pages, func(p Page) bool { return p.NewestMs >= ms })
	reached := false
	return t.rewrite(cmp.Or(pages, len(t.Pages)), func(r *Record, _ int) bool {
		reached = reached || r.Head.AtMs >= ms
		return !reached
	})
}
