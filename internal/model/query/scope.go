package query

import (
	"strings"
	"unicode/utf8"

	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/inventory"
)

// Scope is a selector with no quantity, such as {region="north"}.
type Scope struct{ matchers []matcher }

// ParseScope refuses a scope with no condition, which would take every sensor.
func ParseScope(text string) (_ Scope, err error) {
	defer contain.Panic("parsing the selector", &err)
	if len(text) > maxTextBytes || !utf8.ValidString(text) {
		return Scope{}, mistake(CodeMalformed, "a selector must be UTF-8, of at most %d bytes", maxTextBytes)
	}
	p := &parser{scanner: scanner{text: text}}
	if !strings.Contains(text, "{") {
		return Scope{}, mistake(CodeMalformed, `a selector goes in braces, as in {id="m1"} or {feeder="17"}`)
	}
	p.require("{")
	if p.readMatchers(); len(p.matchers) == 0 {
		p.failAt(0, `a selector needs a condition, as in {region="north"}`)
	} else if p.rest() != "" {
		p.expected("the end")
	}
	return Scope{p.matchers}, p.err
}

// SiteScope is a Scope with its names looked up.
type SiteScope struct{ filters []filter }

// In looks the names up. As in a query, a label or value that no sensor has is a mistake.
func (s Scope) In(site *inventory.Site) (SiteScope, error) { return s.bind(site, findLabel) }

func (s Scope) bind(site *inventory.Site, find func(*inventory.Site, string) (*inventory.SiteColumn, error)) (bound SiteScope, err error) {
	defer contain.Panic("resolving the selector", &err)
	for _, m := range s.matchers {
		column, err := find(site, m.label)
		if err != nil {
			return bound, err
		}
		bound.filters = append(bound.filters, newFilter(m, column))
	}
	return bound, prepareAll(bound.filters, &meter{pause: neverPause})
}

// Keep filters sensors of one partition in place.
func (s SiteScope) Keep(partition uint64, sensors []int32) (_ []int32, err error) {
	defer contain.Panic("matching the selector", &err)
	for i := 0; i < len(s.filters) && err == nil; i++ {
		f := s.filters[i].in(partition)
		sensors, err = f.keep(sensors)
	}
	return sensors, err
}

// IDs names all of a site's sensors that are in the scope. It is a mistake if none is. Here a condition may be on the source.
func (s Scope) IDs(site *inventory.Site) (ids []string, _ error) {
	bound, err := s.bind(site, findLabelOrSource)
	if err != nil {
		return nil, err
	}
	var sensors []int32
	for partition, v := range site.Slices() {
		sensors = sensors[:0]
		for i := range v.Len() {
			sensors = append(sensors, int32(i))
		}
		if sensors, err = bound.Keep(uint64(partition), sensors); err != nil {
			return nil, err
		}
		for _, i := range sensors {
			ids = append(ids, v.ID(i))
		}
	}
	if ids == nil {
		return nil, mistake(CodeNoMatch, "no sensor matches the selector")
	}
	return ids, nil
}

func findLabelOrSource(site *inventory.Site, name string) (*inventory.SiteColumn, error) {
	column, err := findLabel(site, name)
	if err != nil && name == inventory.FieldSource {
		return site.Sources(), nil
	}
	return column, err
}
