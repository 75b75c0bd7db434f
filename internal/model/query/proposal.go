package query

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// Proposal is a change of the inventory that has not been made yet. It tells which stored questions and scopes that would spoil.
type Proposal struct {
	before, after *inventory.Site
	// catalogs are made when they are first needed. inUse saves work on the slices that it shares.
	catalogs map[*inventory.Site]*Catalog
	inUse    *Catalog
	// regrouped says that the groups' numbers differ.
	regrouped bool
}

// Propose resolves nothing yet.
func Propose(before, after *inventory.Site, inUse *Catalog) *Proposal {
	return &Proposal{before, after, map[*inventory.Site]*Catalog{}, inUse, !slices.Equal(before.Groups(), after.Groups())}
}

// CheckQuestion returns the mistake that the change would make of a sound query, or says how it would change its meaning.
// A query may lose all its sensors, since retiring or moving those is an ordinary change.
func (p *Proposal) CheckQuestion(text string, skipOutOfService bool, show ...string) error {
	if err := p.checkNamesKept(text, show); err != nil {
		return err
	}
	st := p.affected(text, skipOutOfService)
	if st == nil {
		return nil
	}
	for _, o := range st.operands {
		if err := p.CheckScope(Scope{o.matchers}); err != nil {
			return err
		}
	}
	for _, label := range st.by { // An alarm is known by its group's value, so it could never end.
		if value, found := p.before.Respelled(p.after, label); found && st.decision != nil {
			return fmt.Errorf("the group %s=%.80s would be spelled anew, and be parted from its alarm", label, value)
		}
	}
	if _, err := p.resolve(p.after, text, skipOutOfService); spoils(err) {
		if _, earlier := p.resolve(p.before, text, skipOutOfService); !spoils(earlier) {
			return err
		}
	}
	return nil
}

// checkNamesKept refuses to take a query's quantity or label from the site, while some of the sensors that it asks about stay.
func (p *Proposal) checkNamesKept(text string, show []string) error {
	st, _ := parse(text)
	if st == nil {
		return nil
	}
	for _, o := range st.operands {
		labels := slices.Concat(st.by, show)
		for _, m := range o.matchers {
			labels = append(labels, m.label)
		}
		if lost := checkNames(p.after, o.quantity, labels); lost != nil && checkNames(p.before, o.quantity, labels) == nil &&
			slices.ContainsFunc(o.ids(p.before), func(id string) bool { return p.after.Row(id).In != nil }) {
			return lost
		}
	}
	return nil
}

func checkNames(site *inventory.Site, quantity string, labels []string) error {
	_, err := findQuantity(site, quantity)
	for i := 0; i < len(labels) && err == nil; i++ {
		_, err = findLabel(site, labels[i])
	}
	return err
}

// ids lists the sensors that it takes, in service or not. A mistaken one takes none.
func (o *operand) ids(site *inventory.Site) []string {
	quantity, _ := findQuantity(site, o.quantity)
	ids, _ := Scope{o.matchers}.IDs(site)
	return slices.DeleteFunc(ids, func(id string) bool { return site.Row(id).Quantity != quantity })
}

// Flaws has what is wrong with each part of a question, by the part's name.
type Flaws map[string]error

// First is nil if there are none.
func (f Flaws) First() error {
	if len(f) == 0 {
		return nil
	}
	return f[slices.Min(slices.Collect(maps.Keys(f)))]
}

// NewFlaw returns what find says of a query after the change, for a part in which it finds no flaw now. find may resolve other queries in the same site.
func (p *Proposal) NewFlaw(text string, skipOutOfService bool, find func(q *Question, resolve func(string) (*Question, error)) Flaws) error {
	flawsIn := func(site *inventory.Site) Flaws {
		resolve := func(text string) (*Question, error) { return p.resolve(site, text, skipOutOfService) }
		if q, err := resolve(text); err == nil {
			return find(q, resolve)
		}
		return nil
	}
	if p.affected(text, skipOutOfService) == nil {
		return nil
	}
	flaws := flawsIn(p.after)
	if len(flaws) > 0 {
		for part := range flawsIn(p.before) {
			delete(flaws, part)
		}
	}
	return flaws.First()
}

// affected is nil if the change cannot matter to the query.
func (p *Proposal) affected(text string, skipOutOfService bool) *statement {
	st, _ := parse(text)
	if st == nil || !skipOutOfService && !slices.ContainsFunc(st.columns(), p.touches) && (!p.regrouped || !st.hasNamedLimit()) {
		return nil
	}
	return st
}

// spoils leaves out the mistakes of a query that may only have lost its sensors.
func spoils(err error) bool {
	_, isMisspelt := errors.AsType[misspelling](err)
	mistake, ok := errors.AsType[*api.Error](err)
	return isMisspelt || ok && !slices.Contains([]string{CodeNoMatch, CodeUnknownQuantity, CodeUnknownLabel}, mistake.Code)
}

func (p *Proposal) resolve(site *inventory.Site, text string, skipOutOfService bool) (*Question, error) {
	if p.catalogs[site] == nil {
		p.catalogs[site] = p.inUse.For(site)
	}
	return p.catalogs[site].Within(text, skipOutOfService, new(p.catalogs[site].StoredWork()))
}

// columns names all that a statement's sensors and mistakes rest on. The ids stand for every cell that is not a label, a number or a mark.
func (st *statement) columns() []string {
	names := slices.Concat([]string{inventory.FieldID}, st.by, st.numbersAsWritten)
	for _, o := range st.operands {
		for _, m := range o.matchers {
			names = append(names, m.label)
		}
	}
	return names
}

// touches is false only if the two sites share the very columns of that name, as they do after a patch of other labels.
func (p *Proposal) touches(name string) bool {
	return !slices.Equal(p.before.NumberNames(), p.after.NumberNames()) || slices.ContainsFunc([]string{name, inventory.NumberMark + name}, func(name string) bool {
		was, is := p.before.Column(name), p.after.Column(name)
		return was != is && (was == nil || is == nil || !slices.Equal(was.Slices(), is.Slices()))
	})
}

// CheckScope refuses to turn a label into a number, or back, if a matcher would then take other sensors. A label 11.0 becomes the number 11.
func (p *Proposal) CheckScope(s Scope) error {
	for _, m := range s.matchers {
		was, _ := findLabel(p.before, m.label)
		is, _ := findLabel(p.after, m.label)
		if was != nil && is != nil && was.Name() != is.Name() && !slices.Equal(m.idsInBoth(p.before, p.after), m.idsInBoth(p.after, p.before)) {
			return fmt.Errorf("%.200s would take other sensors once the column %s is %s", condition(m.label, m.symbol, m.value), was.Name(), is.Name())
		}
	}
	return nil
}

// idsInBoth lists the sensors that a matcher takes in one site, and that another has too.
func (m *matcher) idsInBoth(site, other *inventory.Site) []string {
	ids, _ := Scope{[]matcher{*m}}.IDs(site) // A mistaken one takes none.
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id string) bool { return other.Sensor(id) == nil })
}
