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
	// A metric of the protocol's own can have only these values until the next birth.
	isProtocols bool
	values      [2]float64
}

// add keeps no more of each form than it takes to make that ambiguous.
func (all *unaliased) add(told *sparkplug.Metric, held *metric) {
	c, alike := candidate{held: held, form: told.Form()}, 0
	switch string(told.Name) {
	case sparkplug.LifeName:
		life, err := told.Number(0)
		c.isProtocols, c.values = err == nil, [2]float64{life, life}
	case sparkplug.RebirthName:
		c.isProtocols, c.values = true, [2]float64{0, 1}
	}
	for _, other := range *all {
		if other.form == c.form && other.isProtocols == c.isProtocols {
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
		if !c.form.Fits(told.Form()) || c.isProtocols && !slices.ContainsFunc(c.values[:], told.Holds) {
			continue
		} else if found && c.held != held {
			return nil, false
		}
		held, found = c.held, true
	}
	return held, found
}
