package record

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/bracket/api"
)

// maxRanked bounds each list in a summary.
const maxRanked = 200

// Count is the refusals that one cause, station, sensor or client had a part in.
type Count struct {
	Name     string `json:"name"`
	Refusals int    `json:"refusals"`
	// Alone counts the refusals in which this station or sensor was the only one to block: what repairing it would bring back.
	Alone int `json:"alone,omitempty"`
}

// Refusals is those of one stretch of time. Each list has its most telling entry first.
type Refusals struct {
	// FromMs and UntilMs span the refusals counted, in Unix milliseconds.
	FromMs   int64   `json:"from_ms,omitempty"`
	UntilMs  int64   `json:"until_ms,omitempty"`
	Refusals int     `json:"refusals"`
	Causes   []Count `json:"causes"`
	Stations []Count `json:"stations"`
	Sensors  []Count `json:"sensors"`
	Clients  []Count `json:"clients"`
}

// Cost is the field cost that one question or client caused.
type Cost struct {
	Name    string `json:"name"`
	Replies int    `json:"replies"`
	// Probes is the cost of the probes sent for it, and Shared its part of the pushes and vouches.
	Probes float64 `json:"probe_cost"`
	Shared float64 `json:"shared_cost"`
}

// Total is the whole of it.
func (c Cost) Total() float64 { return c.Probes + c.Shared }

// Costs is those of one stretch of time, dearest first.
type Costs struct {
	// FromMs and UntilMs span the replies counted, in Unix milliseconds.
	FromMs    int64  `json:"from_ms,omitempty"`
	UntilMs   int64  `json:"until_ms,omitempty"`
	All       Cost   `json:"all"`
	Questions []Cost `json:"questions"`
	Clients   []Cost `json:"clients"`
}

// Summary is what is known of some replies without reading them.
type Summary struct {
	Refusals Refusals `json:"refusals"`
	Costs    Costs    `json:"costs"`
}

// Tally adds up records and summaries. The zero value is empty.
type Tally struct {
	// total has everything but the lists.
	total                              Summary
	causes, stations, sensors, refused ranking[Count]
	questions, clients                 ranking[Cost]
}

func (t *Tally) count(records []Record) {
	for i := range records {
		r := &records[i]
		n, caller := 1+r.Repeats, r.Caller()
		t.addReplies(r.AtMs, r.AtMs, Cost{"", n, r.Cost, r.SharedCost})
		t.questions.add(Cost{cmp.Or(r.Question, r.Query), n, r.Cost, r.SharedCost})
		t.clients.add(Cost{caller, n, r.Cost, r.SharedCost})
		if r.Status == api.Answer {
			continue
		}
		t.addRefusals(r.AtMs, r.AtMs, n)
		t.causes.add(Count{string(r.Reason), n, 0})
		t.refused.add(Count{caller, n, 0})
		for _, blocked := range r.BlockedStations {
			t.stations.add(blocker(blocked.Station, n, len(r.BlockedStations)))
		}
		for _, sensor := range r.Blockers {
			t.sensors.add(blocker(sensor, n, len(r.Blockers)))
		}
	}
}

func blocker(name string, refusals, among int) Count {
	if among == 1 {
		return Count{name, refusals, refusals}
	}
	return Count{name, refusals, 0}
}

// Add merges a summary in.
func (t *Tally) Add(s *Summary) {
	if r := &s.Refusals; r.Refusals > 0 {
		t.addRefusals(r.FromMs, r.UntilMs, r.Refusals)
		t.causes.add(r.Causes...)
		t.stations.add(r.Stations...)
		t.sensors.add(r.Sensors...)
		t.refused.add(r.Clients...)
	}
	if c := &s.Costs; c.All.Replies > 0 {
		t.addReplies(c.FromMs, c.UntilMs, c.All)
		t.questions.add(c.Questions...)
		t.clients.add(c.Clients...)
	}
}

func (t *Tally) addRefusals(fromMs, untilMs int64, n int) {
	r := &t.total.Refusals
	r.FromMs, r.UntilMs, r.Refusals = min(cmp.Or(r.FromMs, fromMs), fromMs), max(r.UntilMs, untilMs), r.Refusals+n
}

func (t *Tally) addReplies(fromMs, untilMs int64, cost Cost) {
	c := &t.total.Costs
	c.FromMs, c.UntilMs, c.All = min(cmp.Or(c.FromMs, fromMs), fromMs), max(c.UntilMs, untilMs), cost.plus(c.All)
}

// Summary ranks what has been added.
func (t *Tally) Summary() *Summary {
	s := t.total
	r := &s.Refusals
	r.Causes, r.Stations, r.Sensors, r.Clients = t.causes.top(), t.stations.top(), t.sensors.top(), t.refused.top()
	s.Costs.Questions, s.Costs.Clients = t.questions.top(), t.clients.top()
	return &s
}

type ranked[T any] interface {
	name() string
	plus(T) T
	// compare is negative if this is the more telling.
	compare(T) int
}

func (c Count) name() string       { return c.Name }
func (c Count) plus(d Count) Count { return Count{c.Name, c.Refusals + d.Refusals, c.Alone + d.Alone} }
func (c Count) compare(d Count) int {
	return cmp.Or(cmp.Compare(d.Alone, c.Alone), cmp.Compare(d.Refusals, c.Refusals), cmp.Compare(c.Name, d.Name))
}

func (c Cost) name() string { return c.Name }
func (c Cost) plus(d Cost) Cost {
	return Cost{c.Name, c.Replies + d.Replies, c.Probes + d.Probes, c.Shared + d.Shared}
}
func (c Cost) compare(d Cost) int {
	return cmp.Or(cmp.Compare(d.Total(), c.Total()), cmp.Compare(d.Replies, c.Replies), cmp.Compare(c.Name, d.Name))
}

type ranking[T ranked[T]] map[string]T

func (r *ranking[T]) add(more ...T) {
	if *r == nil {
		*r = ranking[T]{}
	}
	for _, m := range more {
		(*r)[m.name()] = m.plus((*r)[m.name()])
	}
}

func (r ranking[T]) top() []T {
	list := slices.AppendSeq([]T{}, maps.Values(r))
	slices.SortFunc(list, T.compare)
	return list[:min(len(list), maxRanked)]
}
