package mqtt

import (
	"slices"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// unaliased has the metrics of a birth that have no alias. Some encoders leave out every zero, so any of them may have that one.
type unaliased []candidate

type candidate struct {
	// held is nil if no sensor reads it.
	held *metric
	form sparkplug.Form
}

// add keeps no more of each form than it takes to make that ambiguous.
func (all *unaliased) add(told *sparkplug.Metric, held *metric) {
	if string(told.Name) == sparkplug.LifeName || string(told.Name) == sparkplug.RebirthName {
		return // Sparkplug gives these no alias.
	}
	c, alike := candidate{held, told.Form()}, 0
	for _, other := range *all {
		if other.form == c.form {
			alike++
		}
	}
	if alike < 2 && !slices.Contains(*all, c) {
		*all = append(*all, c)
	}
}

// find is given a metric with neither a name nor an alias.
func (all *unaliased) find(told *sparkplug.Metric) (held *metric, found bool) {
	for _, c := range *all {
		if !c.form.Fits(told.Form()) {
			continue
		} else if found && c.held != held {
			return nil, false
		}
		held, found = c.held, true
	}
	return held, found
}
