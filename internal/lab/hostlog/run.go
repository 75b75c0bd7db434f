package hostlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"halden.example/bracket/internal/lab/launch"
)

// Run is the logs of all the hosts.
type Run struct {
	Schedule
	Hosts launch.Hosts
	// Events has those of each host that was not lost.
	Events map[string][]Event
}

// ReadRun reads the logs of the first sender's latest run. Each host must either have one, or be named as lost.
func ReadRun(dir string, hosts launch.Hosts, lost []string) (*Run, error) {
	for _, name := range lost {
		if host, listed := hosts.Find(name); !listed || host.Role == launch.Sender {
			return nil, fmt.Errorf("--lost takes a server or a field host of the list, not %q", name)
		}
	}
	r := &Run{Hosts: hosts, Events: map[string][]Event{}}
	first, err := Read(hosts.Files(dir, launch.Sender, launch.EventsFile)[0])
	if err != nil {
		return nil, err
	}
	for _, e := range first {
		if e.Reading != nil {
			r.Schedule = e.Reading.Schedule
		}
	}
	var missing []string
	for _, host := range hosts {
		events, err := Read(host.File(dir, launch.EventsFile))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		switch took, isLost := len(r.readings(events, Joined)) > 0, slices.Contains(lost, host.Name); {
		case took && isLost:
			return nil, fmt.Errorf("%s was not lost: its log is in %s", host.Name, dir)
		case took:
			r.Events[host.Name] = events
		case !isLost:
			missing = append(missing, host.Name)
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("%s has no results of this run from %s: copy them there for 'hosts judge', or give it --lost", dir, strings.Join(missing, ", "))
	}
	return r, nil
}

// Present returns the hosts that were not lost.
func (r *Run) Present() launch.Hosts {
	return slices.DeleteFunc(slices.Clone(r.Hosts), func(host launch.Host) bool { return r.lost(host.Name) })
}

func (r *Run) lost(name string) bool { return r.Events[name] == nil }

// readings leaves out those of earlier runs that used the same folder.
func (r *Run) readings(events []Event, kind Kind) (found []*Reading) {
	for _, e := range events {
		if e.Kind == kind && e.Reading != nil && e.Reading.Zero.Equal(r.Zero) {
			found = append(found, e.Reading)
		}
	}
	return found
}

func (r *Run) whole() spans { return spans{{0, r.End.Sub(r.Zero)}} }

// downs are the times from the last sign of each of a server's lives to the start of the next.
func (r *Run) downs(server string) (down spans) {
	last := r.Zero
	for _, e := range r.Events[server] {
		if e.Kind == Up {
			down = append(down, span{last.Sub(r.Zero), e.At.Sub(r.Zero)})
		}
		if e.Kind == Up || e.Kind == Alive {
			last = e.At
		}
	}
	if len(r.readings(r.Events[server], Finished)) == 0 {
		down = append(down, span{last.Sub(r.Zero), r.End.Sub(r.Zero)})
	}
	return down.within(r.whole())
}

// partings are the times in which a field host reached no server.
func (r *Run) partings(field string) (parted spans) {
	for _, e := range r.Events[field] {
		switch {
		case e.At.Before(r.Zero):
		case e.Kind == Parted:
			parted = append(parted, span{e.At.Sub(r.Zero), r.End.Sub(r.Zero)})
		case e.Kind == Reached && len(parted) > 0:
			parted[len(parted)-1].until = e.At.Sub(r.Zero)
		}
	}
	return parted.within(r.whole())
}

// silence is the time after any server last heard a field host.
func (r *Run) silence(field launch.Host) span {
	silent := r.whole()[0]
	for _, server := range r.Hosts.With(launch.Server) {
		for _, e := range r.Events[server.Name] {
			if e.Kind == LastHeard && e.Field == field.Number {
				silent.from = min(max(silent.from, e.At.Sub(r.Zero)), silent.until)
			}
		}
	}
	return silent
}
