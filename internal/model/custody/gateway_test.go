package custody

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// overdue is how long the gateway keeps a station for a process that has fallen silent.
const overdue = 4 * time.Second

// hosted is a station in a process, as packages station and gateway have it.
type hosted struct {
	welcomed, displaced, leased bool
	// heardAt is when the gateway last took a frame of it.
	heardAt, leaseEnds, speaksAt clock.Time
}

// host reads the listed units of each station that the process believes it has.
func (p *process) host() {
	if !p.running {
		return
	}
	stations, leased := map[string]bool{}, p.holder.Shared()
	for at, isListed := range p.listed {
		if isListed {
			stations[at.station] = true
		}
	}
	maps.DeleteFunc(p.hosts, func(name string, _ *hosted) bool { return !stations[name] })
	for _, name := range slices.Sorted(maps.Keys(stations)) {
		if p.hosts[name] == nil {
			p.hosts[name] = new(hosted)
		}
		s := p.hosts[name]
		if !s.leased {
			s.leaseEnds = p.now.Add(Lease)
		}
		if s.leased = slices.Contains(leased, name); !p.isCut && p.now >= s.speaksAt && p.owners[name] == p.Process {
			p.speak(name, s)
		}
		if s.welcomed && p.now >= s.leaseEnds {
			s.welcomed, s.displaced = false, true
		}
	}
	reading := map[place]bool{}
	for at, isListed := range p.listed {
		reading[at] = isListed && p.hosts[at.station].welcomed
	}
	p.enrol(reading)
}

func (p *process) speak(station string, s *hosted) {
	s.speaksAt = p.now.Add(time.Duration(p.random.Int64N(int64(time.Second))))
	rival := p.speakers[station]
	if rival != nil && rival != p && (s.welcomed || s.displaced && rival.hosts[station] != nil && p.now.Sub(rival.hosts[station].heardAt) < overdue) {
		s.welcomed, s.displaced = false, true
		if p.holder.Share(station); rival.running && !rival.isCut {
			rival.holder.Share(station)
		}
		return
	}
	p.speakers[station], s.welcomed, s.displaced, s.heardAt, s.leaseEnds = p, true, false, p.now, p.now.Add(Lease)
}
