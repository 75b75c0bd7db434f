// Package lack finds the sensors whose sources prove too little, and says what each needs.
package lack

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

const mostExamples = 5

// ForATrial introduces a List where nothing was refused.
const ForATrial = "Some sources prove too little. A trial takes them, but a server with credentials will refuse them until they have what they need."

// Lack is all the sensors of one scheme that have one need. Either Option or Word meets it, and one may be empty.
type Lack struct {
	Scheme string `json:"scheme"`
	Risk   string `json:"risk"`
	Option string `json:"option,omitempty"`
	Word   string `json:"word,omitempty"`
	// Meaning is what Word states.
	Meaning string `json:"meaning,omitempty"`
	Sensors int    `json:"sensors"`
	// Examples has the ids of the first few.
	Examples []string `json:"examples"`
}

// List has at most one Lack for each scheme and need, so it is short however many sensors there are.
type List []Lack

// InSpecs lists what some sensors lack.
func InSpecs(specs []wire.Spec) (l List) {
	for _, spec := range specs {
		l.add(spec, source.NeedsOf(spec))
	}
	return l.sorted()
}

// InSite lists what stored sensors lack. A fact that waits for the raise counts as stated.
func InSite(site *inventory.Site) (l List) {
	for v, i := range site.Rows() {
		if row := (inventory.Row{Sensor: v.At(i), In: v, Index: i}); row.Source != "" {
			spec := stated(row)
			l.add(spec, source.NeedsOf(spec))
		}
	}
	return l.sorted()
}

// InChanges lists what the new and edited sources lack. One that stays as it was stored is left out unless it has
// gained a need, so a site can still be run while its facts are stated one by one.
func InChanges(old, next *inventory.Site, changes inventory.Changes) (l List) {
	for _, id := range changes.Added {
		if row := next.Row(id); row.Source != "" {
			spec := stated(row)
			l.add(spec, source.NeedsOf(spec))
		}
	}
	for _, edit := range changes.Edited {
		was, is := stated(old.Row(edit.ID)), stated(next.Row(edit.ID))
		if is.Source == "" || onlyGainsFacts(was, is) {
			continue
		}
		if needs := source.NeedsOf(is); is.Source != was.Source || len(needs) > 0 && !within(needs, source.NeedsOf(was)) {
			l.add(is, needs)
		}
	}
	return l.sorted()
}

// onlyGainsFacts saves parsing the source.
func onlyGainsFacts(was, is wire.Spec) bool {
	before, _ := source.ParseFacts(was.Assume, was.Source)
	after, _ := source.ParseFacts(is.Assume, is.Source)
	was.Assume = is.Assume
	return was == is && after.Has(before)
}

func within(needs, earlier []source.Need) bool {
	return !slices.ContainsFunc(needs, func(n source.Need) bool { return !slices.Contains(earlier, n) })
}

func stated(row inventory.Row) wire.Spec {
	row.Assume = row.Stated()
	return row.Spec()
}

func (l *List) add(spec wire.Spec, needs []source.Need) {
	scheme := source.SchemeOf(spec.Source)
	for _, need := range needs {
		i := slices.IndexFunc(*l, func(k Lack) bool { return k.Scheme == scheme && k.Risk == need.Risk && k.Option == need.Option })
		if i < 0 {
			word := source.WordOf(need.Fact)
			i, *l = len(*l), append(*l, Lack{Scheme: scheme, Risk: need.Risk, Option: need.Option, Word: word.Name, Meaning: word.Meaning})
		}
		k := &(*l)[i]
		if k.Sensors++; len(k.Examples) < mostExamples {
			k.Examples = append(k.Examples, spec.ID)
		}
	}
}

func (l List) sorted() List {
	slices.SortStableFunc(l, func(a, b Lack) int { return cmp.Compare(a.Scheme, b.Scheme) })
	return l
}

// String has a paragraph for each lack, and begins with a line break.
func (l List) String() string {
	var text strings.Builder
	for _, k := range l {
		fmt.Fprintf(&text, "\n%s://, %s: %s.\n", k.Scheme, k.who(), k.Risk)
		lead := "If it is true, add"
		if k.Option != "" {
			fmt.Fprintf(&text, "  Add to the source: %s\n", k.Option)
			lead = "Or, if it is true, add"
		}
		if k.Word != "" {
			fmt.Fprintf(&text, "  %s to the column %s: %s\n    %s\n", lead, inventory.FieldAssume, k.Word, k.Meaning)
		}
	}
	return text.String()
}

func (k Lack) who() string {
	quoted := make([]string, len(k.Examples))
	for i, id := range k.Examples {
		quoted[i] = fmt.Sprintf("%q", id)
	}
	ids := strings.Join(quoted, ", ")
	switch k.Sensors {
	case 1:
		return "sensor " + ids
	case len(k.Examples):
		return "sensors " + ids
	}
	return fmt.Sprintf("%d sensors, such as %s", k.Sensors, ids)
}

// Command shows how to state one of the facts for stored sensors. It is a line of text, or empty if only options are lacking.
func (l List) Command() string {
	i := slices.IndexFunc(l, func(k Lack) bool { return k.Word != "" })
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("\nTo state a fact for all the sensors that it is true of, narrow this command: bracket inventory set '{source=~\"%s://.*\"}' assume+=%s\n", l[i].Scheme, l[i].Word)
}
