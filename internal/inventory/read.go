package inventory

import (
	"fmt"
	"io"
	"os"
	"slices"
)

// Read takes CSV as people and spreadsheets save it. An error names its cause and its line.
func Read(r io.Reader) (*Inventory, error) {
	t, err := openTable(r, requiredFields()...)
	if err != nil {
		return nil, err
	}
	if err := t.check(); err != nil {
		return nil, atLine(t.line, err)
	}
	return build(t, newReview(t.labels()).row)
}

// ReadSaved takes what Write gave, in this release or an earlier one. It was once in force, so it opens unchanged
// even if a new file like it would be refused.
func ReadSaved(r io.Reader) (*Inventory, error) {
	t, err := openTable(r, requiredFields()...)
	if err != nil {
		return nil, err
	}
	t.saved = true
	t.keepSavedLabels()
	return build(t, func(*builder, *Sensor, []string) error { return nil })
}

func requiredFields() []*field {
	return slices.DeleteFunc(slices.Clone(fields), func(f *field) bool { return !f.required })
}

func build(t *table, review func(*builder, *Sensor, []string) error) (*Inventory, error) {
	b, err := newBuilder(t.labelNames())
	if err != nil {
		return nil, atLine(t.line, err)
	}
	err = t.scan(func(line int, s *Sensor, labels []string) error {
		if err := review(b, s, labels); err != nil {
			return err
		}
		return b.add(line, *s, labels)
	})
	if err != nil {
		return nil, err
	}
	v := b.finish()
	v.exportedFrom = t.exportedFrom
	return v, nil
}

// ReadFile is Read, with the file's name in any error.
func ReadFile(path string) (*Inventory, error) {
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

func atLine(line int, err error) error { return fmt.Errorf("line %d: %w", line, err) }
