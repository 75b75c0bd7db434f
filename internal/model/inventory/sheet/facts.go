package sheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

var errFacts = fmt.Errorf("A column of labels must be headed %s%s", labelMark, inventory.FieldAssume) //nolint:staticcheck // It is a second sentence.

func checkFacts(s *inventory.Sensor) error {
	if _, err := source.ParseFacts(s.Assume, s.Source); err != nil {
		return fmt.Errorf("sensor %q: %w. %w", s.ID, err, errFacts)
	}
	return nil
}

// keepLabelAssume lets a site that has a label named assume go on using its files. It states facts under the other heading,
// or under this one once its label is marked as such.
func (h *header) keepLabelAssume(stored *inventory.Site) {
	if stored == nil || !stored.HasLabelAssume() || slices.Contains(h.columns, heading{name: inventory.FieldAssume, marked: true}) {
		return
	}
	for i, c := range h.columns {
		if c.name == inventory.FieldAssume && !c.marked {
			h.columns[i].field = nil
		}
	}
}

// checkLabelAssume refuses a new cell of that label which was plainly meant as a fact.
func (r *review) checkLabelAssume(label heading, cell string, s *inventory.Sensor) error {
	if label.name != inventory.FieldAssume || label.marked || cell == "" {
		return nil
	}
	if facts, _ := source.ParseFacts(cell, s.Source); facts == 0 {
		return nil
	}
	if row := r.stored.Row(s.ID); row.In != nil && row.Label(label.name) == cell {
		return nil
	}
	return fmt.Errorf("this site has a label named %s, so %q would state no fact; name the column %s for facts, or %s%[1]s for the label",
		inventory.FieldAssume, cell, inventory.WaitingFacts, labelMark)
}

// adder adds words to the cells of assume, each only where it suits the source.
type adder struct {
	words []string
	used  []bool
	// cells keeps each result by the scheme and the cell before, since a site has few of either.
	cells map[[2]string]string
}

func newAdder(words string) *adder {
	all := strings.Fields(words)
	return &adder{all, make([]bool, len(all)), map[[2]string]string{}}
}

func (a *adder) to(cell, from string) string {
	key := [2]string{source.SchemeOf(from), cell}
	if next, known := a.cells[key]; known {
		return next
	}
	for i, word := range a.words {
		if _, err := source.ParseFacts(word, from); err == nil {
			cell, a.used[i] = source.SpellFacts(cell+" "+word), true
		}
	}
	a.cells[key] = cell
	return cell
}

// checkUsed refuses a word that suited none of the sensors. from is the source of one of them.
func (a *adder) checkUsed(from string) error {
	if len(a.words) == 0 {
		return errors.New("there is no word to add")
	}
	if i := slices.Index(a.used, false); i >= 0 {
		_, err := source.ParseFacts(a.words[i], from)
		return err
	}
	return nil
}
