package record

import (
	"cmp"

	"halden.example/bracket/api"
)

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
	// Undercounted says that there were too many names to count them all, so the lists' figures may be too low.
	Undercounted bool `json:"undercounted,omitempty"`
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
	// Undercounted is as in Refusals.
	Undercounted bool `json:"undercounted,omitempty"`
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
		if len(r.Blockers) >= api.MaxBlockers { // There may have been more.
			t.total.Refusals.Undercounted = true
		}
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
		t.total.Refusals.Undercounted = t.total.Refusals.Undercounted || r.Undercounted
		t.causes.add(r.Causes...)
		t.stations.add(r.Stations...)
		t.sensors.add(r.Sensors...)
		t.refused.add(r.Clients...)
	}
	if c := &s.Costs; c.All.Replies > 0 {
		t.addReplies(c.FromMs, c.UntilMs, c.All)
		t.total.Costs.Undercounted = t.total.Costs.Undercounted || c.Undercounted
		t.questions.add(c.Questions...)
		t.clients.add(c.Clients...)
	}
}

func (t *Tally) merge(u *Tally) { t.Add(u.unranked()) }

func (t *Tally) addRefusals(fromMs, untilMs int64, n int) {
	r := &t.total.Refusals
	r.FromMs, r.UntilMs, r.Refusals = min(cmp.Or(r.FromMs, fromMs), fromMs), max(r.UntilMs, untilMs), r.Refusals+n
}

func (t *Tally) addReplies(fromMs, untilMs int64, cost Cost) {
	c := &t.total.Costs
	c.FromMs, c.UntilMs, c.All = min(cmp.Or(c.FromMs, fromMs), fromMs), max(c.UntilMs, untilMs), cost.plus(c.All)
}

// Summary ranks what has been added, for a report. Its lists are short, so it must not be added to anything.
func (t *Tally) Summary() *Summary { return t.ranked(0) }

// part is for adding to others. What its lists have no room for is then missing from the sum.
func (t *Tally) part(listBytes int) *Summary {
	s := t.ranked(listBytes)
	r, c := &s.Refusals, &s.Costs
	r.Undercounted = r.Undercounted || len(r.Stations) < len(t.stations.byName) || len(r.Sensors) < len(t.sensors.byName) || len(r.Clients) < len(t.refused.byName)
	c.Undercounted = c.Undercounted || len(c.Questions) < len(t.questions.byName) || len(c.Clients) < len(t.clients.byName)
	return s
}

func (t *Tally) ranked(listBytes int) *Summary {
	s := t.unranked()
	r, c := &s.Refusals, &s.Costs
	r.Causes, r.Stations, r.Sensors, r.Clients = t.causes.top(listBytes), t.stations.top(listBytes), t.sensors.top(listBytes), t.refused.top(listBytes)
	c.Questions, c.Clients = t.questions.top(listBytes), t.clients.top(listBytes)
	return s
}

// unranked shares the tally's own lists.
func (t *Tally) unranked() *Summary {
	s := t.total
	r, c := &s.Refusals, &s.Costs
	r.Causes, r.Stations, r.Sensors, r.Clients = t.causes.entries, t.stations.entries, t.sensors.entries, t.refused.entries
	c.Questions, c.Clients = t.questions.entries, t.clients.entries
	r.Undercounted = r.Undercounted || t.stations.cut || t.sensors.cut || t.refused.cut
	c.Undercounted = c.Undercounted || t.questions.cut || t.clients.cut
	return &s
}
