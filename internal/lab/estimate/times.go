package estimate

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// times is a file's distinct times, as text. Which way they are written shows only in all of them together.
type times struct {
	index map[string]int
	texts []string
	lines []int
}

func (t *times) add(line int, text string) int {
	i, seen := t.index[text]
	if !seen {
		if t.index == nil {
			t.index = map[string]int{}
		}
		i, text = len(t.texts), strings.Clone(text)
		t.index[text], t.texts, t.lines = i, append(t.texts, text), append(t.lines, line)
	}
	return i
}

var (
	dateLayouts = []string{
		"2006-01-02T", "2006-01-02 ", "20060102T", "2006/1/2 ", "2.1.2006 ", "2-Jan-06 ", "2-Jan-2006 ", "2 Jan 2006 ", "Jan 2, 2006 ",
		"1/2/2006 ", "2/1/2006 ", "1-2-2006 ", "2-1-2006 ",
	}
	clockLayouts = []string{"15:04:05", "15:04", "3:04:05 PM", "3:04 PM", "3.04.05 PM", "150405"}
	zoneLayouts  = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " Z07", " MST", " Z0700 MST"}
)

type timeReader func(text string) (time.Time, error)

func timeReaders() []timeReader {
	readers := []timeReader{unixTime}
	for _, date := range dateLayouts {
		for _, clock := range clockLayouts {
			for _, zone := range zoneLayouts {
				readers = append(readers, layoutReader(date+clock+zone))
			}
		}
	}
	return readers
}

func layoutReader(layout string) timeReader {
	hasOffset := strings.Contains(layout, "Z07")
	return func(text string) (time.Time, error) {
		at, err := time.Parse(layout, text)
		if hasOffset { // Any name of its zone adds nothing.
			at = at.UTC()
		}
		return at, err
	}
}

// unixTime takes seconds, ms, µs or ns since 2001. A smaller number may be a spreadsheet's days, or anything.
func unixTime(text string) (time.Time, error) {
	n, err := strconv.ParseFloat(text, 64)
	for _, perSecond := range []float64{1, 1e3, 1e6, 1e9} {
		if err == nil && 1e9*perSecond <= n && n < 1e10*perSecond {
			return time.UnixMicro(int64(math.Round(n * (1e6 / perSecond)))), nil
		}
	}
	return time.Time{}, errors.New("not a Unix time")
}

// offsets gives each time's distance from the earliest.
func (t *times) offsets() (found []time.Duration, _ error) {
	furthest := 0
	for _, read := range timeReaders() {
		offsets, err := t.readAll(read)
		switch furthest = max(furthest, len(offsets)); {
		case len(offsets) < len(t.texts):
		case err != nil:
			return nil, err
		case found != nil && !slices.Equal(found, offsets):
			return nil, fmt.Errorf("in times such as %.40q, either the day or the month could come first; export them as 2027-01-06 03:12:00", t.texts[0])
		default:
			found = offsets
		}
	}
	if found == nil {
		return nil, fmt.Errorf("line %d: cannot read the time %.40q; export all as 2027-01-06 03:12:00, or as Unix seconds", t.lines[furthest], t.texts[furthest])
	}
	return found, nil
}

// furthestSeconds is under half of what a Duration can hold, and reaches back to a spreadsheet's day zero.
const furthestSeconds = 145 * 365 * 24 * 3600

// readAll stops at the first that it cannot read.
func (t *times) readAll(read timeReader) (offsets []time.Duration, _ error) {
	var first time.Time
	var zones []string
	var seconds []int64
	guessed := false
	for i, text := range t.texts {
		at, err := read(text)
		if err != nil {
			return offsets, nil //nolint:nilerr // The offsets tell how far this reader got.
		}
		if i == 0 {
			first = at
		}
		if zone, _ := at.Zone(); zone != "" && !slices.Contains(zones, zone) {
			// Go knows only the names of this machine's zone, and takes any other for UTC.
			zones, guessed = append(zones[:min(len(zones), 1)], zone), guessed || at.Location() != time.Local && at.Location() != time.UTC
		}
		offsets, seconds = append(offsets, at.Sub(first)), append(seconds, at.Unix())
	}
	if guessed && len(zones) > 1 {
		return offsets, fmt.Errorf("the times are in the zones %s and %s, whose distance this machine does not know; export them in UTC, or with offsets such as +01:00", zones[0], zones[1])
	}
	middle := median(slices.Clone(seconds))
	if i := slices.IndexFunc(seconds, func(s int64) bool { return max(s-middle, middle-s) > furthestSeconds }); i >= 0 {
		return offsets, fmt.Errorf("line %d: the time %.40q is over a century from the others; correct or remove that row", t.lines[i], t.texts[i])
	}
	earliest := slices.Min(offsets)
	for i := range offsets {
		offsets[i] -= earliest
	}
	return offsets, nil
}
