package trail

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// A result has at most MaxEntries entries. Each has at most shownChanges, and all together about maxChanges.
const MaxEntries, shownChanges, maxChanges = 10_000, 1000, 10_000

// Restore is the operation that puts entries among the older ones.
const Restore = "PUT /v1/backup"

// ErrUnknownEntry is for an id that the trail does not hold.
var ErrUnknownEntry = errors.New("the audit trail has no entry with that id: it may have expired, or be another site's")

// Entry is what a search shows of one.
type Entry struct {
	Head
	Changes []Change `json:"changes"`
	// Total counts all its changes, and Unlisted those of them that are no longer known, or never were.
	Total    int `json:"total_changes"`
	Unlisted int `json:"unlisted_changes,omitempty"`
	// NextChange, unless zero, is the FromChange that gives more of them.
	NextChange int `json:"next_change,omitempty"`
}

// Result is one page of a search.
type Result struct {
	Entries []Entry `json:"entries"`
	// Next is the After that goes on from here, now if More is true, and otherwise once something has changed.
	Next ID   `json:"next,omitzero"`
	More bool `json:"more"`
	// ForgottenMs, unless zero, says that some entries up to that time have been dropped.
	ForgottenMs int64 `json:"forgotten_until_ms,omitempty"`
	// Restored, unless zero, is the last Restore that the search came past, even if it was not wanted.
	Restored ID `json:"restored,omitzero"`
}

// Search says which entries are wanted. A zero field leaves none out.
type Search struct {
	FromMs               int64
	By, Sensor, Question string
	After                ID
	Limit                int
	// Entry asks for that one alone, from its change with the number FromChange, and with no more than MostChanges.
	Entry                   ID
	FromChange, MostChanges int
	// Shows, unless it is nil, hides the changes that it is false for, and the entries that have no others.
	Shows func(kind Kind, name string) bool
	// Pause, unless it is nil, is called after about each millisecond of work. Its error ends the search.
	Pause func() error
}

// Find returns entries, oldest first. With a sensor it includes those whose unlisted changes may have been to that sensor.
func (t Trail) Find(s Search) (*Result, error) {
	result := &Result{Entries: []Entry{}, Next: s.After, ForgottenMs: t.ForgottenMs}
	if s.Pause == nil {
		s.Pause = func() error { return nil }
	}
	lists := make(map[ID]*List, len(t.Lists))
	for _, l := range t.Lists {
		lists[l.ID] = l
	}
	if s.Entry != 0 {
		return result, t.findOne(&s, lists[s.Entry], result)
	}
	page, first := 0, 0
	if s.After != 0 {
		if page, first = t.place(s.After); page < 0 {
			return nil, ErrUnknownEntry
		}
		first++
	}
	for changes := 0; page < len(t.Pages); page, first = page+1, 0 {
		p := &t.Pages[page]
		if p.NewestMs < s.FromMs || first == len(p.IDs) {
			result.Next = p.IDs[len(p.IDs)-1]
			continue
		}
		records, err := p.records()
		if err = cmp.Or(err, s.Pause()); err != nil {
			return nil, err
		}
		for _, r := range records[first:] {
			if result.More = len(result.Entries) >= s.Limit || changes >= maxChanges; result.More {
				return result, nil
			}
			if r.Head.Operation == Restore {
				result.Restored = r.Head.ID
			}
			if result.Next = r.Head.ID; r.Head.AtMs < s.FromMs || s.By != "" && r.Head.By != s.By {
				continue
			}
			added, err := s.show(&r, lists[r.Head.ID], shownChanges, result)
			if changes += added; err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}

func (t Trail) findOne(s *Search, list *List, result *Result) error {
	page, i := t.place(s.Entry)
	if page < 0 {
		return ErrUnknownEntry
	}
	records, err := t.Pages[page].records()
	if err == nil {
		_, err = s.show(&records[i], list, cmp.Or(s.MostChanges, maxChanges), result)
	}
	return err
}

// place looks at the newest first, since that is where a follower is.
func (t Trail) place(id ID) (page, index int) {
	for page, p := range slices.Backward(t.Pages) {
		if index := slices.Index(p.IDs, id); index >= 0 {
			return page, index
		}
	}
	return -1, 0
}

// show adds a record to the result if it is wanted, with no more than most of its changes, and returns their number.
func (s *Search) show(r *Record, list *List, most int, result *Result) (int, error) {
	e := Entry{Head: r.Head, Changes: []Change{}, Total: r.Total, Unlisted: r.Total - len(r.Changes)}
	take := func(changes []Change, first int) {
		for i, c := range changes {
			switch {
			case first+i < s.FromChange, !s.wants(&c):
			case len(e.Changes) == most:
				e.NextChange = first + i
				return
			default:
				e.Changes = append(e.Changes, c)
			}
		}
	}
	take(r.Changes, 0)
	if list != nil {
		first := 0
		for _, p := range list.Pieces {
			if e.NextChange == 0 && first+p.Count > s.FromChange {
				changes, err := p.changes(cmp.Or(s.Sensor, s.Question))
				if err = cmp.Or(err, s.Pause()); err != nil {
					return 0, err
				}
				take(changes, first)
			}
			first, e.Unlisted = first+p.Count, e.Unlisted-p.Count
		}
	}
	// What is unlisted is nearly always sensors, so it may be of those that the caller may see.
	mayConcern := e.Unlisted > 0 && s.Question == "" && (s.Shows == nil || s.Sensor == "" || s.Shows(Sensor, s.Sensor))
	if len(e.Changes) > 0 || mayConcern || s.Sensor == "" && s.Question == "" && s.Shows == nil {
		result.Entries = append(result.Entries, e)
	}
	return len(e.Changes), nil
}

func (s *Search) wants(c *Change) bool {
	return (s.Sensor == "" || c.Kind == Sensor && c.Name == s.Sensor) && (s.Question == "" || c.Kind == Question && c.Name == s.Question) &&
		(s.Shows == nil || s.Shows(c.Kind, c.Name))
}

// changes may return none if it is given a name that the piece lacks.
func (p *Piece) changes(name string) ([]Change, error) {
	plain, err := decompressor.DecodeAll(p.Names, nil)
	if err != nil || name != "" && !bytes.Contains(plain, msgp.AppendString(nil, name)) {
		return nil, err
	}
	n := p.Count
	names, err := textsOf(plain, 3*n)
	if err != nil {
		return nil, err
	}
	values := make(texts, 2*n)
	if len(p.Values) > 0 {
		if plain, err = decompressor.DecodeAll(p.Values, plain[:0]); err == nil {
			values, err = textsOf(plain, 2*n)
		}
		if err != nil {
			return nil, err
		}
	}
	changes := make([]Change, n)
	for i := range changes {
		changes[i] = Change{Kind: Kind(names[n+i]), Name: names[i], Field: names[2*n+i], Old: values[i], New: values[n+i], NoValues: len(p.Values) == 0}
	}
	return changes, nil
}
