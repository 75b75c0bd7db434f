package source

import (
	"slices"
	"strings"

	"halden.example/bracket/internal/model/wire"
)

// valueOptions say which number a source reads, and what it is turned into. The others say how it is reached or judged.
var valueOptions = []string{"unit", "type", "order", "bit", "nodata", "scale_register", "scale", "offset", "metric"}

// SameValue reports whether an edited source still reads the same number, so that what is known of that still holds.
// A name that takes the place of an index is taken to mean the same, which can only keep a doubt for longer.
func SameValue(was, is string) bool {
	if was == is {
		return true
	}
	wasAt, wasText, _ := strings.Cut(was, "?")
	isAt, isText, _ := strings.Cut(is, "?")
	before, beforeErr := parseOptions(wasText)
	after, afterErr := parseOptions(isText)
	differs := func(name string) bool { return before[name] != after[name] }
	if wasAt != isAt || beforeErr != nil || afterErr != nil || slices.ContainsFunc(valueOptions, differs) {
		return false
	}
	return !differs("node") && !differs("json") || goesByIndex(was) && !goesByIndex(is)
}

func goesByIndex(text string) bool {
	return slices.ContainsFunc(NeedsOf(wire.Spec{Source: text}), func(n Need) bool { return n.Fact == FixedNamespaces || n.Fact == FixedPlaces })
}
