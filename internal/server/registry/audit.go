package registry

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/trail"
)

// noteFormat is the first byte of an audit entry that rides on a change of the member list. That is no new revision.
const noteFormat = 0xa0 | format

// EncodeNote gives the log entry for Registry.Apply.
func EncodeNote(a *trail.Addition) []byte {
	entry, err := gobs.Encode(noteFormat, a, 0)
	if err != nil {
		panic(fmt.Sprintf("registry: encode in memory: %v", err))
	}
	return entry
}

func (s *State) noted(data []byte) (State, error) {
	next, a := *s, new(trail.Addition)
	err := gobs.Decode(data, a)
	if err == nil {
		err = next.record(&Change{Audit: a})
	}
	return next, err
}

// record adds a change's entries to a state that is being made.
func (s *State) record(c *Change) (err error) {
	if s.asked = c.Head; c.Restore != nil && !c.Restore.Trail.Empty() {
		s.Trail, err = s.Trail.Joined(c.Restore.Trail)
	}
	if c.Audit != nil && err == nil {
		s.asked = &c.Audit.Head
		s.Trail, err = s.Trail.With(c.Audit)
	}
	return err
}

// OnChange has tell given who asked for each change, before State shows it. Call it before the registry is used.
func (r *Registry) OnChange(tell func(asked *trail.Head, revision uint64)) { r.tell = tell }

// toldOfASnapshot is more changes than are ever stored by a majority and applied by none.
const toldOfASnapshot = 20

// tellLatest is for the entries that came in a snapshot. If every server crashed, none may have told of them. It gives no revision.
func (r *Registry) tellLatest(known trail.Trail) {
	if r.tell == nil {
		return
	}
	all := r.State().Trail
	lacking := known.Lacking(all)
	for _, id := range lacking[max(0, len(lacking)-toldOfASnapshot):] {
		if found, err := all.Find(trail.Search{Entry: id, MostChanges: 1}); err == nil && len(found.Entries) > 0 {
			r.tell(&found.Entries[0].Head, 0)
		}
	}
}

// KeepsTrail reports whether changes get audit entries. An older server would drop them from its snapshots.
func (s *State) KeepsTrail() bool { return s.LevelInForce() >= wire.Level2 }

// comparison is a site, and how it differs from the present one.
type comparison struct {
	next    *inventory.Site
	changes inventory.Changes
}

// LeadsTo says what the change does to the sensors and groups, so that Foresee and Describe need not work that out again.
func (c *Change) LeadsTo(next *inventory.Site, changes inventory.Changes) {
	c.compared = &comparison{next, changes}
}

// Foresee gives the settings and sensors that a change would leave, and how the sensors differ. It shows only what LeadsTo was told,
// and so neither a split nor the facts that a raise puts in force.
func (s *State) Foresee(c *Change) (*State, inventory.Changes) {
	next := s.settingsAfter(c)
	if c.compared == nil {
		return &next, inventory.Changes{}
	}
	next.Site, next.InventoryVersion = c.compared.next, s.InventoryVersion+1
	return &next, c.compared.changes
}

// Describe lists what a change would do to s. It compares the two states, so that no operation has to tell of itself.
// It returns nil for the note that comes before a server's removal.
func (s *State) Describe(c *Change) (*trail.Draft, error) {
	next, draft := s.settingsAfter(c), new(trail.Draft)
	if c.Removal != nil {
		return nil, nil
	}
	setting := func(field string, old, next int) { draft.Set(trail.Site, "site", field, countOf(old), countOf(next)) }
	setting("level", int(s.LevelInForce()), int(next.LevelInForce()))
	setting("partition_size", s.PartitionSize, next.PartitionSize)
	if len(c.Slices) > 0 {
		setting("partitions", max(1, len(s.Site.Slices())-1), len(c.Slices)-1)
	}
	if c.Restore != nil {
		setting("restored_entries", 0, len(s.Trail.Lacking(c.Restore.Trail)))
	}
	describeHold(draft, s.Hold, next.Hold)
	s.Processes.describe(draft, c.Assign)
	s.describeStopped(draft, c.Stopped)
	// A token is told from one that takes its name by its hash, which is not shown.
	byHash := func(t Token) (Hash, string, any) { return t.Hash, t.Name, t.Shown() }
	ended, added := s.signInsChanged(&next, c)
	describeAll(draft, trail.Role, s.Mappings, next.Mappings, func(m Mapping) (string, string, any) { return m.Group, m.Group, m })
	revokedTokens := describeAll(draft, trail.Token, s.Tokens, next.Tokens, byHash) + describeAll(draft, trail.Token, ended, added, byHash)
	if revokedTokens == 0 { // A fingerprint may be a token's hash, so they are only counted.
		setting("revoked_credentials", 0, len(next.Revoked)-len(s.Revoked))
	}
	describeAll(draft, trail.Question, s.Questions, next.Questions, func(q api.Standing) (string, string, any) { return q.Name, q.Name, q })
	s.describeAcknowledgements(draft, next.Acknowledgements)
	for _, n := range c.Groups {
		draft.Set(trail.Group, fmt.Sprint(n.Group), n.Name, s.Site.Groups().Cell(n.Group, n.Name), n.Cell)
	}
	return draft, s.describeSensors(draft, c)
}

func countOf(n int) string {
	if n == 0 {
		return ""
	}
	return strconv.Itoa(n)
}

// describeAll compares two lists by the fields of each item's JSON, and counts the items that are gone.
func describeAll[T any, K comparable](d *trail.Draft, kind trail.Kind, old, next []T, view func(T) (key K, name string, shown any)) (gone int) {
	if len(old) == len(next) && (len(old) == 0 || &old[0] == &next[0]) {
		return 0
	}
	before, stays := make(map[K]any, len(old)), make(map[K]bool, len(next))
	for _, item := range next {
		key, _, _ := view(item)
		stays[key] = true
	}
	for _, item := range old {
		key, name, shown := view(item)
		if before[key] = shown; !stays[key] {
			describeFields(d, kind, name, shown, nil)
			gone++
		}
	}
	for _, item := range next {
		key, name, shown := view(item)
		describeFields(d, kind, name, before[key], shown)
	}
	return gone
}

func describeFields(d *trail.Draft, kind trail.Kind, name string, old, next any) {
	if reflect.DeepEqual(old, next) {
		return
	}
	before, after := fieldsOf(old), fieldsOf(next)
	all := maps.Clone(before)
	maps.Copy(all, after)
	for _, field := range slices.Sorted(maps.Keys(all)) {
		d.Set(kind, name, field, before[field], after[field])
	}
}

func fieldsOf(item any) map[string]string {
	var raw map[string]json.RawMessage
	data, _ := json.Marshal(item) // What the registry holds is also written to backups.
	_ = json.Unmarshal(data, &raw)
	fields := map[string]string{}
	for name, value := range raw {
		var text string
		if json.Unmarshal(value, &text) != nil {
			text = string(value)
		}
		fields[name] = text
	}
	delete(fields, "name")
	return fields
}

// wholeRow is the field of a sensor that is added or retired.
const wholeRow = "row"

// describeSensors puts added sensors last, since the inventory itself shows their values.
func (s *State) describeSensors(d *trail.Draft, c *Change) error {
	if c.Mark != nil {
		d.Set(trail.Sensor, c.Mark.Sensor, inventory.FieldOutOfService, cellOf(s.Site.Row(c.Mark.Sensor), inventory.FieldOutOfService), c.Mark.Reason)
		return nil
	}
	if c.Edit != nil && c.Edit.Split {
		return nil
	}
	if c.compared == nil {
		next, err := c.appliedTo(s.Site)
		if err != nil {
			return err
		}
		c.LeadsTo(next, s.Site.ChangesTo(next))
	}
	add := func(id string, columns ...string) {
		var before, after inventory.Row
		if d.WantsValues() {
			before, after = s.Site.Row(id), c.compared.next.Row(id)
		}
		for _, column := range columns {
			change := trail.Change{Kind: trail.Sensor, Name: id, Field: column, Old: cellOf(before, column), New: cellOf(after, column)}
			if column == "" {
				change.Field = wholeRow
			}
			d.Add(change)
		}
	}
	for _, edit := range c.compared.changes.Edited {
		add(edit.ID, edit.Columns...)
	}
	for _, move := range c.compared.changes.Moved {
		add(move.ID, inventory.FieldStation)
	}
	for _, id := range slices.Concat(c.compared.changes.Retired, c.compared.changes.Added) {
		add(id, "")
	}
	return nil
}

// cellOf takes a heading as an inventory.Edit has it, or none for the whole row.
func cellOf(row inventory.Row, heading string) string {
	switch field := inventory.FieldNamed(heading); {
	case row.In == nil:
		return ""
	case heading == "":
		return rowText(row)
	case field == nil:
		return row.Label(strings.TrimPrefix(heading, inventory.LabelMark))
	default:
		return fieldText(field, new(row.Sensor)) // A pointer into row would put every row on the heap.
	}
}

func fieldText(f *inventory.Field, s *inventory.Sensor) string {
	switch {
	case f.Text != nil:
		return *f.Text(s)
	case math.IsInf(f.Value(s), 1):
		return ""
	}
	return strconv.FormatFloat(f.Value(s), 'f', -1, 64)
}

// rowText is the cells that are not empty, as NAME=VALUE. A value is quoted if it has a space or a quote.
func rowText(row inventory.Row) string {
	var text []byte
	add := func(name, value string) {
		if strings.ContainsAny(value, ` "`) {
			value = strconv.Quote(value)
		}
		if value != "" && name != inventory.FieldID {
			text = append(append(append(append(text, ' '), name...), '='), value...)
		}
	}
	for _, f := range inventory.Fields {
		add(f.Name, fieldText(f, &row.Sensor))
	}
	for _, label := range row.In.Labels() {
		add(label.Name(), label.Of(row.Index))
	}
	return string(text[1:])
}
