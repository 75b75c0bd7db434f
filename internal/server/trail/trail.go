// Package trail is the audit trail: who changed what in the registry, and when. It does no I/O.
//
// An entry travels in the log entry of its change, and the trail is part of the replicated state. So whatever keeps or loses
// a change does the same to its entry. Every limit goes by sizes that the leader fixed, so all servers keep the same.
package trail

import (
	"cmp"
	"slices"
	"time"
)

// DefaultKeepDays applies until an operator chooses otherwise, and MaxKeepDays is the most that one may choose.
const DefaultKeepDays, MaxKeepDays = 90, 36_500

const (
	pageBytes = 64 << 10
	// maxPages holds about 500,000 usual entries, in a tenth of their plain size.
	maxPages = 1024
	// maxListsBytes is for all lists together, of which each counts as at least inlineBytes.
	maxListsBytes = 32 << 20
)

// Empty reports whether there is no entry.
func (t Trail) Empty() bool { return len(t.Pages) == 0 }

// Size is about the bytes that it takes, in memory and when stored.
func (t Trail) Size() (size int) {
	for _, p := range t.Pages {
		size += len(p.Data) + 8*len(p.IDs)
	}
	for _, l := range t.Lists {
		size += l.Bytes
	}
	return size
}

// Days is how long entries are kept.
func (t Trail) Days() int { return cmp.Or(t.KeepDays, DefaultKeepDays) }

// Overdue returns the time before which entries need no longer be kept, once the oldest is well past that, and otherwise zero.
// So the leader seldom has to ask the other servers for the time.
func (t Trail) Overdue(now time.Time, days int) (beforeMs int64) {
	keep := int64(days) * (24 * time.Hour).Milliseconds()
	if beforeMs = now.UnixMilli() - keep; t.Empty() || t.Pages[0].FirstMs >= beforeMs-keep/100 {
		return 0
	}
	return beforeMs
}

// With returns the trail that has one more entry.
func (t Trail) With(a *Addition) (Trail, error) {
	t.Pages, t.KeepDays = slices.Clone(t.Pages), cmp.Or(a.KeepDays, t.KeepDays)
	if a.ForgetBeforeMs != 0 {
		if err := t.forgetBefore(a.ForgetBeforeMs); err != nil {
			return t, err
		}
	}
	if last := len(t.Pages) - 1; last >= 0 { // Earlier trails share what is about to be added to.
		t.Pages[last].IDs, t.Pages[last].Data = slices.Clip(t.Pages[last].IDs), slices.Clip(t.Pages[last].Data)
	}
	t.Pages = appendRecords(t.Pages, a.Record)
	if len(a.Pieces) > 0 {
		t.Lists = append(slices.Clip(t.Lists), &List{ID: a.Head.ID, By: a.Head.By, Bytes: max(inlineBytes, a.Size()), Pieces: a.Pieces})
		t.shedLists(a.Head.By)
	}
	err := t.shedEntries(a.Head.By)
	return t, err
}

// Size is about the bytes that it adds to an entry of the log.
func (a *Addition) Size() (size int) {
	for _, p := range a.Pieces {
		size += len(p.Names) + len(p.Values)
	}
	return size
}

func appendRecords(pages []Page, records ...Record) []Page {
	for _, r := range records {
		if len(pages) == 0 || pages[len(pages)-1].full() {
			pages = append(pages, Page{FirstMs: r.Head.AtMs})
		}
		p := &pages[len(pages)-1]
		p.Data, _ = r.MarshalMsg(p.Data) // Appending to a slice cannot fail.
		p.IDs, p.NewestMs, p.Bytes = append(p.IDs, r.Head.ID), max(p.NewestMs, r.Head.AtMs), len(p.Data)
		if p.full() {
			p.Data = compress(p.Data)
		}
	}
	return pages
}

func (t Trail) ids() map[ID]bool {
	ids := map[ID]bool{}
	for _, p := range t.Pages {
		for _, id := range p.IDs {
			ids[id] = true
		}
	}
	return ids
}

// Has reports whether an entry is kept.
func (t Trail) Has(id ID) bool {
	page, _ := t.place(id)
	return page >= 0
}

// Lacking names the entries of another trail that t does not have, oldest first.
func (t Trail) Lacking(other Trail) (lacking []ID) {
	if other.Empty() {
		return nil
	}
	own := t.ids()
	for _, p := range other.Pages {
		for _, id := range p.IDs {
			if !own[id] {
				lacking = append(lacking, id)
			}
		}
	}
	return lacking
}

// Joined returns the trail that also has the entries of a backup's, each once. They go among its own by their times.
func (t Trail) Joined(saved Trail) (Trail, error) {
	had, seen := t.ids(), t.ids()
	var lacking []Record
	for _, p := range saved.Pages {
		records, err := p.records()
		if err != nil {
			return t, err
		}
		for _, r := range records {
			if !seen[r.Head.ID] {
				lacking, seen[r.Head.ID] = append(lacking, r), true
			}
		}
	}
	joined := Trail{KeepDays: cmp.Or(t.KeepDays, saved.KeepDays), ForgottenMs: max(t.ForgottenMs, saved.ForgottenMs)}
	for _, p := range t.Pages {
		records, err := p.records()
		if err != nil {
			return t, err
		}
		for _, r := range records {
			for len(lacking) > 0 && lacking[0].Head.AtMs < r.Head.AtMs {
				joined.Pages, lacking = appendRecords(joined.Pages, lacking[0]), lacking[1:]
			}
			joined.Pages = appendRecords(joined.Pages, r)
		}
	}
	joined.Pages = appendRecords(joined.Pages, lacking...)
	joined.Lists = append(slices.DeleteFunc(slices.Clone(saved.Lists), func(l *List) bool { return had[l.ID] }), t.Lists...)
	joined.shedLists("")
	err := joined.shedEntries("")
	return joined, err
}

// Save gives the form that a backup holds. It is nil for an empty trail.
func (t Trail) Save() []byte {
	if t.Empty() {
		return nil
	}
	data, _ := t.MarshalMsg(nil) // Appending to a slice cannot fail.
	return data
}

// Load reads what Save gave. It unpacks every page, since a log entry that cannot be applied stops every server.
func Load(data []byte) (t Trail, err error) {
	if len(data) == 0 {
		return t, nil
	}
	if _, err = t.UnmarshalMsg(data); err != nil || slices.Contains(t.Lists, nil) || t.KeepDays < 0 || t.KeepDays > MaxKeepDays {
		return Trail{}, errDamaged
	}
	for _, p := range t.Pages {
		if _, err := p.records(); err != nil || len(p.IDs) == 0 {
			return Trail{}, errDamaged
		}
	}
	return t, nil
}
