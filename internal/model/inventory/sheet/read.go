// Package sheet reads and writes inventories as CSV, in the forms that people and spreadsheets give it.
package sheet

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/inventory"
)

// Read takes CSV as people and spreadsheets save it. An error names its cause and its line.
func Read(r io.Reader) (*inventory.Inventory, error) { return ReadNext(nil, r) }

// ReadNext is Read for a file that is to replace v, whose cells help to tell what the file means.
func ReadNext(v *inventory.Site, r io.Reader) (*inventory.Inventory, error) {
	return Room(anyRoom).ReadNext(v, r)
}

// Room returns an error if an inventory would be too large. Reading stops there, before it has taken the memory.
type Room func(inventory.Extent) error

func anyRoom(inventory.Extent) error { return nil }

// ReadNext is the function of that name, within this room.
func (room Room) ReadNext(stored *inventory.Site, r io.Reader) (_ *inventory.Inventory, err error) {
	defer contain.Panic("reading the inventory", &err)
	t, err := openTable(r, requiredFields()...)
	if err != nil {
		return nil, err
	}
	t.keepLabelAssume(stored)
	if err := t.check(); err != nil {
		return nil, atLine(t.line, err)
	}
	t.stored = stored
	t.keepExportedLabels()
	review := newReview(t.labels(), stored)
	review.exported = t.stamp >= 0
	v, err := room.build(t, review.row)
	if errors.Is(err, errFacts) && t.stamp >= 0 { // In an earlier release's export, assume is a label.
		if v = cmp.Or(t.unedited(false), t.unedited(true)); v != nil {
			return v, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if t.stamp >= 0 && (!t.unguarded || !v.IsAsExported()) {
		v = cmp.Or(t.unedited(false), t.unedited(true), v)
	}
	// What a stamp proves to be an inventory that was once in force leaves no doubt.
	if doubt := cmp.Or(t.numbers.settle(), checkNamesApart(v.LabelNames(), stored)); doubt != nil && !v.IsAsExported() {
		return nil, doubt
	}
	return v, nil
}

// keepExportedLabels lets an earlier release's export keep a label that it had no reason to mark. One that is new is judged.
func (t *table) keepExportedLabels() {
	if t.stamp < 0 {
		return
	}
	for i, c := range t.columns {
		wasPlain := feedingTerm.MatchString(squash(c.name)) || !t.ended && conversionConstant.MatchString(squash(c.name))
		if wasPlain && (t.stored == nil || t.stored.Size() == 0 || t.stored.Column(c.name) != nil) {
			t.columns[i].marked = true
		}
	}
}

// unedited returns the inventory that was exported, if reading has changed it and the stamp's digest proves that. The exports of
// earlier releases need this, since they have no as_is notes, and guard no words.
func (t *table) unedited(wordsGuarded bool) *inventory.Inventory {
	if wordsGuarded && !t.unguarded {
		return nil
	}
	verbatim := &table{header: t.header, body: t.text.reader(), numbers: t.numbers, saved: true, unguarded: wordsGuarded}
	verbatim.columns = slices.Clone(t.columns)
	if verbatim.keepSavedLabels(); !t.reinterpreted && wordsGuarded == t.unguarded && slices.Equal(t.columns, verbatim.columns) {
		return nil
	}
	if v, err := Room(anyRoom).build(verbatim, noReview); err == nil && v.HasDigest(t.exportedFrom.Digest) {
		return v
	}
	return nil
}

func noReview(*inventory.Builder, *inventory.Sensor, []string) error { return nil }

// ReadSaved takes what Write gave, in this release or an earlier one. It was once in force, so it opens unchanged
// even if a new file like it would be refused.
func ReadSaved(r io.Reader) (*inventory.Inventory, error) { return Room(anyRoom).ReadSaved(r) }

// ReadSaved is the function of that name, within this room.
func (room Room) ReadSaved(r io.Reader) (_ *inventory.Inventory, err error) {
	defer contain.Panic("reading the saved inventory", &err)
	t, err := openTable(r, requiredFields()...)
	if err != nil {
		return nil, err
	}
	t.saved = true
	t.keepSavedLabels()
	return room.build(t, noReview)
}

func requiredFields() []*inventory.Field {
	return slices.DeleteFunc(slices.Clone(inventory.Fields), func(f *inventory.Field) bool { return !f.Required })
}

func (room Room) build(t *table, review func(*inventory.Builder, *inventory.Sensor, []string) error) (*inventory.Inventory, error) {
	b, err := inventory.NewBuilder(t.labelNames())
	if err != nil {
		return nil, atLine(t.line, err)
	}
	if err := t.checkLength(); err != nil {
		return nil, err
	}
	if err := room(inventory.Extent{Sensors: t.length, Labels: len(t.labelNames())}); err != nil {
		return nil, err
	}
	b.Expect(t.length)
	err = t.scan(func(line int, s *inventory.Sensor, labels []string) error {
		if err := review(b, s, labels); err != nil {
			return err
		}
		return cmp.Or(b.Add(line, *s, labels), room(b.Extent()))
	})
	if err != nil {
		return nil, err
	}
	return b.Finish(t.exportedFrom), nil
}

// ReadFile is Read, with the file's name in any error.
func ReadFile(path string) (*inventory.Inventory, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	v, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return v, nil
}

// atLine takes line 0 for a cell that came from no file.
func atLine(line int, err error) error {
	if line == 0 {
		return err
	}
	return fmt.Errorf("line %d: %w", line, err)
}
