package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"halden.example/bracket/internal/model/inventory"
)

// KnownValues tells a label's values from typing mistakes. A value is known if a sensor has it, or its group has a number.
type KnownValues struct {
	Label string
	// column is nil if no sensor has the label.
	column      *inventory.SiteColumn
	withNumbers map[string]bool
}

// ValuesOf is a mistake unless the site has the label, or its groups have numbers. The result can be used even then.
func ValuesOf(site *inventory.Site, label string) (*KnownValues, error) {
	column, err := findLabel(site, label)
	k := &KnownValues{inventory.ColumnName(label), column, map[string]bool{}}
	if column != nil {
		k.Label = column.GroupLabel()
	}
	for _, n := range site.Groups() {
		if n.Label == k.Label {
			k.withNumbers[n.Value], err = true, nil
		}
	}
	return k, err
}

// Find gives a value as the site spells it, or as it is if it is not known.
func (k *KnownValues) Find(value string) (_ string, known bool) {
	if k.column != nil {
		if spelled, held := find(k.column, value); held || spelled != "" && inventory.IsNumberColumn(k.column.Name()) {
			return spelled, held || k.withNumbers[spelled]
		}
	}
	return value, k.withNumbers[value]
}

// Unknown is the mistake of giving a value that is not known. It lists several near ones, since one number is no sure misspelling of another.
func (k *KnownValues) Unknown(value string) error {
	advice := ""
	if near := k.nearest(value); len(near) > 0 {
		advice = fmt.Sprintf(" The nearest values are %s.", strings.Join(near, ", "))
	}
	return mistake(CodeUnknownValue, "no sensor has %s=%.80q. Nothing was changed.%s If it is meant to be new, add --new-value (new_value=true)", k.Label, value, advice)
}

func (k *KnownValues) nearest(value string) (quoted []string) {
	const mostListed, longestWord = 5, 64
	type candidate struct {
		value    string
		distance int
	}
	var all []string
	if k.column != nil {
		all = k.column.Values(math.MaxInt)
	}
	for other := range k.withNumbers {
		all = append(all, other)
	}
	var near []candidate
	word := inventory.Fold(value[:min(len(value), longestWord)])
	letters := slices.Sorted(slices.Values([]rune(word)))
	for _, other := range all {
		folded := inventory.Fold(other)
		distance := levenshtein.ComputeDistance(word, folded)
		if distance == 2 && slices.Equal(letters, slices.Sorted(slices.Values([]rune(folded)))) {
			distance = 0 // Two characters have changed places.
		}
		if other != "" && (distance <= 2 || len(all) <= mostListed) {
			near = append(near, candidate{other, distance})
		}
	}
	slices.SortFunc(near, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.distance, b.distance), strings.Compare(a.value, b.value))
	})
	near = slices.Compact(near)
	for _, c := range near[:min(len(near), mostListed)] {
		quoted = append(quoted, fmt.Sprintf("%q", c.value))
	}
	return quoted
}
