package mqtt

import (
	"slices"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// unaliased has the metrics of a birth that have no alias. Some encoders leave out every zero, so any of them may have that one.
type unaliased struct {
	metrics []candidate
	// Sparkplug gives its controls no alias, but not every node obeys.
	life, rebirth *control
}

// control is as its birth gave it.
type control struct {
	form  sparkplug.Form
	value float64
	// constant says that it keeps that value until the next birth.
	constant bool
}

type candidate struct {
	// held is nil if no sensor reads it.
	held *metric
	form sparkplug.Form
}

// add keeps no more of each form than it takes to make that ambiguous.
func (all *unaliased) add(told *sparkplug.Metric, held *metric) {
	switch string(told.Name) {
	case sparkplug.LifeName:
		value, _ := told.Number(0) // A zero may have been left out.
		all.life = &control{form: told.Form(), value: value, constant: true}
		return
	case sparkplug.RebirthName:
		all.rebirth = &control{form: told.Form()}
		return
	}
	c, alike := candidate{held, told.Form()}, 0
	for _, other := range all.metrics {
		if other.form == c.form {
			alike++
		}
	}
	if alike < 2 && !slices.Contains(all.metrics, c) {
		all.metrics = append(all.metrics, c)
	}
}

// find is given a metric with neither a name nor an alias.
func (all *unaliased) find(told *sparkplug.Metric) (held *metric, found bool) {
	for _, c := range all.metrics {
		if !c.form.Fits(told.Form()) {
			continue
		} else if found && c.held != held {
			return nil, false
		}
		held, found = c.held, true
	}
	return held, found
}

// rival gives nil unless a control may have made the report.
func (all *unaliased) rival(told *sparkplug.Metric) *control {
	for _, c := range []*control{all.life, all.rebirth} {
		if c != nil && len(told.Name) == 0 && !told.HasAlias && c.form.Fits(told.Form()) {
			return c
		}
	}
	return nil
}
