// Package refusals counts refused queries by cause, station and client, and keeps the counts on disk.
package refusals

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/bracket/api"
)

// Count is the refusals that one cause, station or client had a part in.
type Count struct {
	Name     string `json:"name"`
	Refusals int    `json:"refusals"`
	// Alone counts the refusals in which this station was the only one to block: what repairing it would bring back.
	Alone int `json:"alone,omitempty"`
}

// Summary is the refusals of one stretch of time. Each list has its most telling entry first.
type Summary struct {
	// FromMs and UntilMs span the refusals counted, in Unix milliseconds.
	FromMs   int64   `json:"from_ms,omitempty"`
	UntilMs  int64   `json:"until_ms,omitempty"`
	Refusals int     `json:"refusals"`
	Causes   []Count `json:"causes"`
	Stations []Count `json:"stations"`
	Clients  []Count `json:"clients"`
}

// maxListed bounds a list in a summary, so that a site-wide outage does not push the night out of the log.
const maxListed = 200

// Tally adds up refusals and summaries. The zero value is empty.
type Tally struct {
	fromMs, untilMs           int64
	refusals                  int
	causes, stations, clients counts
}

func (t *Tally) record(atMs int64, client string, reply *api.Reply, n int) {
	t.span(atMs, atMs)
	t.refusals += n
	t.causes.add(Count{Name: string(reply.Reason), Refusals: n})
	t.clients.add(Count{Name: client, Refusals: n})
	alone := 0
	if len(reply.BlockedStations) == 1 {
		alone = n
	}
	for _, blocked := range reply.BlockedStations {
		t.stations.add(Count{Name: blocked.Station, Refusals: n, Alone: alone})
	}
}

// Add merges a summary in.
func (t *Tally) Add(s *Summary) {
	if s.Refusals == 0 {
		return
	}
	t.span(s.FromMs, s.UntilMs)
	t.refusals += s.Refusals
	t.causes.add(s.Causes...)
	t.stations.add(s.Stations...)
	t.clients.add(s.Clients...)
}

// Summary ranks what has been added.
func (t *Tally) Summary() *Summary {
	return &Summary{t.fromMs, t.untilMs, t.refusals, t.causes.ranked(), t.stations.ranked(), t.clients.ranked()}
}

func (t *Tally) span(fromMs, untilMs int64) {
	if t.refusals == 0 || fromMs < t.fromMs {
		t.fromMs = fromMs
	}
	t.untilMs = max(t.untilMs, untilMs)
}

type counts map[string]Count

func (c *counts) add(more ...Count) {
	if *c == nil {
		*c = counts{}
	}
	for _, m := range more {
		had := (*c)[m.Name]
		(*c)[m.Name] = Count{m.Name, had.Refusals + m.Refusals, had.Alone + m.Alone}
	}
}

func (c counts) ranked() []Count {
	list := slices.AppendSeq([]Count{}, maps.Values(c))
	slices.SortFunc(list, func(a, b Count) int {
		return cmp.Or(cmp.Compare(b.Alone, a.Alone), cmp.Compare(b.Refusals, a.Refusals), cmp.Compare(a.Name, b.Name))
	})
	return list[:min(len(list), maxListed)]
}
