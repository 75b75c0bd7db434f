package timing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
)

const (
	// A link takes a round trip each for TCP, TLS and the greeting.
	tripsToLink = 3
	// longestRecovery is how long after a fault's end a station's resuming is put down to it.
	longestRecovery = 30 * time.Second
	lastNamed       = 5
)

// Phase is something that many hosts each had to do. Each one's time counts from its own start.
type Phase struct {
	Name string `json:"name"`
	// AtS is the median of those starts, from time zero.
	AtS   float64 `json:"at_s"`
	Hosts int     `json:"hosts"`
	// Unfinished hosts count as having taken the rest of the run.
	Unfinished int     `json:"unfinished,omitempty"`
	HalfMs     float64 `json:"half_ms"`
	NinetyMs   float64 `json:"ninety_ms"`
	LastMs     float64 `json:"last_ms"`
	// LimitMs is the highest of the hosts' own.
	LimitMs float64 `json:"limit_ms"`
	// Cores is up to NinetyMs, and has all hosts, whether or not they took part.
	Cores RoleCores `json:"cores"`
	// Last begins with the very last. Median is there to be compared with them.
	Last   []Finisher `json:"last"`
	Median Finisher   `json:"median"`
}

// Finisher is one host in a phase, with what could have held it up.
type Finisher struct {
	Name          string  `json:"name"`
	TookMs        float64 `json:"took_ms"`
	Cores         Cores   `json:"cores"`
	Sensors       int     `json:"sensors,omitempty"`
	SlowestTripMs float64 `json:"slowest_trip_ms,omitempty"`
	Fault         string  `json:"fault,omitempty"`
}

// effort is one host's part in a phase.
type effort struct {
	*host
	span
	limit time.Duration
}

func (e effort) took() time.Duration { return e.until - e.from }

// phases is in the order of their starts.
func (s *study) phases() (phases []Phase) {
	add := func(name string, efforts []effort) {
		if len(efforts) > 0 {
			phases = append(phases, s.phase(name, efforts))
		}
	}
	s.beginning(add)
	s.partings(add)
	for _, f := range s.Outages {
		inBlackout := slices.ContainsFunc(s.Outages, func(b workload.Fault) bool { return b.Kind == workload.Blackout && spanOf(b).overlaps(spanOf(f)) })
		if f.Kind == workload.Blackout {
			s.blackout(add, f)
		} else if f.Kind == workload.Kill && !inBlackout {
			s.loss(add, f)
		}
	}
	slices.SortStableFunc(phases, func(a, b Phase) int { return cmp.Compare(a.AtS, b.AtS) })
	return phases
}

func (s *study) beginning(add func(string, []effort)) {
	loads := map[launch.Role][]effort{}
	var links, firstReports []effort
	for _, h := range s.hosts {
		if started, found := s.last(h, hostlog.Started, 0); found {
			loads[h.Role] = append(loads[h.Role], s.load(h, started))
		}
		if joined, found := s.last(h, hostlog.Joined, s.run.WarmUp); found && h.Role == launch.Field {
			links = append(links, effort{h, span{joined, h.linked(span{joined, never})}, tripsToLink * s.trip})
			// The sensor list and the report each take a trip of the link.
			firstReports = append(firstReports, effort{h, span{joined, h.heard}, (tripsToLink+2)*s.trip + h.slowest})
		}
	}
	for _, role := range roles {
		add(fmt.Sprintf("start: %s loaded", role), loads[role])
	}
	add("start: linked to all", links)
	add("start: every sensor heard", firstReports)
}

// load has as its limit the same work, spread over all the host's cores.
func (s *study) load(h *host, started time.Duration) effort {
	e := effort{host: h, span: span{started, s.first(h, hostlog.Loaded, started)}}
	if e.until != never {
		cpu := s.cpu(h, e.span)
		e.limit = time.Duration(float64(e.took()) * (cpu.Share(hostlog.Computing) + cpu.Share(hostlog.Sending)))
	}
	return e
}

// restarts has each server that was down at a time and came back, in the order of their starts.
func (s *study) restarts(downAt time.Duration) (efforts []effort) {
	for _, h := range s.hosts {
		down := slices.ContainsFunc(s.Outages, func(f workload.Fault) bool { return s.isStruck(h, f) && spanOf(f).holds(downAt) })
		if started := s.first(h, hostlog.Started, downAt); h.Role == launch.Server && down && started != never {
			efforts = append(efforts, s.load(h, started))
		}
	}
	slices.SortFunc(efforts, func(a, b effort) int { return cmp.Compare(a.from, b.from) })
	return efforts
}

// relinks counts from when the last server was started again.
func (s *study) relinks(restarts []effort) (efforts []effort) {
	for i := 0; len(restarts) > 0 && i < len(s.fields); i++ {
		from := restarts[len(restarts)-1].from
		efforts = append(efforts, effort{s.fields[i], span{from, s.fields[i].linked(span{from, never})}, tripsToLink * s.trip})
	}
	return efforts
}

func (s *study) loss(add func(string, []effort), f workload.Fault) {
	var moves []effort
	for _, h := range s.fields {
		if left := h.left(f.Server, spanOf(f)); left != never {
			moves = append(moves, effort{h, span{f.At, left}, s.trip})
		}
	}
	restarts := s.restarts(f.At)
	add("loss: stations moved", moves)
	add("loss: server loaded", restarts)
	add("loss: linked to all", s.relinks(restarts))
}

func (s *study) blackout(add func(string, []effort), f workload.Fault) {
	restarts, majority := s.restarts(f.At), s.Hosts.Count(launch.Server)/2
	add("blackout: server loaded", restarts)
	add("blackout: linked to all", s.relinks(restarts))
	if len(restarts) > majority {
		var efforts []effort
		for _, h := range s.fields {
			efforts = append(efforts, s.resumption(h, span{f.At, restarts[majority].from}))
		}
		add("blackout: stations heard", efforts)
	}
}

func (s *study) partings(add func(string, []effort)) {
	var links, resumptions []effort
	for _, f := range s.Outages {
		for i := 0; f.Kind == workload.Cut && f.At+f.For < s.End.Sub(s.Zero) && i < len(s.fields); i++ {
			if h := s.fields[i]; s.isStruck(h, f) {
				resumptions = append(resumptions, s.resumption(h, spanOf(f)))
				// A short parting breaks no link.
				if linked := h.linked(s.recovery(spanOf(f))); linked != never {
					links = append(links, effort{h, span{f.At + f.For, linked}, tripsToLink * s.trip})
				}
			}
		}
	}
	add("parting: linked to all", links)
	add("parting: stations heard", resumptions)
}

// resumption counts from the end of an outage. It takes a link, and a trip for the first frame.
func (s *study) resumption(h *host, outage span) effort {
	return effort{h, span{outage.until, h.resumed(s.recovery(outage))}, (tripsToLink + 1) * s.trip}
}

// recovery begins with the outage, since its end is known only roughly. It stops short of the next loss of a server.
func (s *study) recovery(outage span) span {
	until := outage.until + longestRecovery
	for _, f := range s.Outages {
		if f.Kind == workload.Kill && f.At > outage.until {
			until = min(until, f.At)
		}
	}
	return span{outage.from, until}
}

func (s *study) phase(name string, efforts []effort) Phase {
	p := Phase{Name: name, Hosts: len(efforts)}
	starts, startOf := make([]time.Duration, len(efforts)), map[*host]time.Duration{}
	for i := range efforts {
		e := &efforts[i]
		if e.until == never {
			p.Unfinished, e.until = p.Unfinished+1, s.End.Sub(s.Zero)
		}
		e.until, starts[i], startOf[e.host] = max(e.from, e.until), e.from, e.from
		p.LimitMs = max(p.LimitMs, ms(e.limit))
	}
	slices.Sort(starts)
	slices.SortStableFunc(efforts, func(a, b effort) int { return cmp.Compare(a.took(), b.took()) })
	at, ninety := percentile(starts, 50), percentile(efforts, 90).took()
	p.Median = s.finisher(percentile(efforts, 50))
	for i := len(efforts) - 1; i >= 0 && len(p.Last) < lastNamed; i-- {
		p.Last = append(p.Last, s.finisher(efforts[i]))
	}
	p.AtS, p.HalfMs, p.NinetyMs, p.LastMs = rounded(at.Seconds()), p.Median.TookMs, ms(ninety), p.Last[0].TookMs
	p.Cores = s.cores(func(h *host) []span {
		from, tookPart := startOf[h]
		if !tookPart {
			from = at
		}
		return []span{{from, from + ninety}}
	})
	return p
}

func (s *study) finisher(e effort) Finisher {
	// The fault that a phase follows may be logged as ending a moment after that began.
	own := span{e.from + min(e.took(), 100*time.Millisecond), e.until}
	return Finisher{
		Name: e.Name, TookMs: ms(e.took()), Cores: coresOf(s.cpu(e.host, e.span)),
		Sensors: e.sensors, SlowestTripMs: ms(e.slowest), Fault: s.faultOf(e.host, own),
	}
}
