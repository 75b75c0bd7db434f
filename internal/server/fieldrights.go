package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// fieldRights is one link's. Its process may speak for the stations that are assigned to it,
// and for those that its certificate names unless they are assigned to another.
type fieldRights struct {
	server   *server
	identity *creds.Identity
	tls      tls.ConnectionState
	party    creds.Party
	// current is false while this server's registry may be empty or old.
	current func() bool
	// vet asks a majority of the servers for later assignments, and reports whether it answered.
	vet  func() bool
	last atomic.Pointer[fieldShare]
}

// fieldShare is what follows for one process from the registry's assignments.
type fieldShare struct {
	from     *registry.Processes
	share    *fieldlink.Share
	stations []string
	// heard is those that the link has spoken for. A process may have tens of thousands, and searching them took a fiftieth of a server.
	// It belongs to the link's reader, which alone brings frames.
	heard map[string]bool
}

// fieldGuard is nil for a plain site.
func (s *server) fieldGuard(identity *creds.Identity) *fieldlink.Guard {
	if identity == nil {
		return nil
	}
	return &fieldlink.Guard{TLS: identity.Listening(creds.Stations), Rights: func(state tls.ConnectionState) fieldlink.Rights {
		return &fieldRights{server: s, identity: identity, tls: state, party: creds.TakeParty(state), current: s.registryIsCurrent, vet: s.askElsewhere}
	}}
}

func (s *server) registryIsCurrent() bool {
	return s.cluster.Ready() && !s.cluster.Outranked()
}

func (r *fieldRights) under(processes *registry.Processes) *fieldShare {
	if last := r.last.Load(); last != nil && last.from == processes {
		return last
	}
	var taken []string
	for _, station := range r.party.Stations {
		if owner := processes.Owner(station); owner != "" && owner != r.party.Name {
			taken = append(taken, station)
		}
	}
	share := fieldlink.NewShare(processes.StationsOf(r.party.Name), taken)
	next := &fieldShare{processes, share, share.Stations(r.party.Stations), map[string]bool{}}
	r.last.Store(next)
	return next
}

func (r *fieldRights) Allow(frames []wire.Frame) ([]wire.Frame, error) {
	if r.identity.Revoked(r.tls) {
		return nil, errors.New("the certificate of " + r.party.Name + " has been revoked")
	}
	// A hello takes the station from any other process, so it needs the latest assignments.
	if isHello := func(frame wire.Frame) bool { return frame.Hello }; slices.ContainsFunc(frames, isHello) && !r.current() && !r.vet() {
		frames = slices.DeleteFunc(slices.Clone(frames), isHello)
	}
	var share *fieldShare
	foreign := func(frame wire.Frame) bool { return !share.allows(frame.Station) }
	if share = r.latest(); !slices.ContainsFunc(frames, foreign) {
		return frames, nil
	}
	// A server that is catching up may lack the assignment. If it closed such links, each restart would begin with a storm of handshakes.
	if !r.current() {
		return slices.DeleteFunc(slices.Clone(frames), foreign), nil
	}
	share = r.latest() // It may only just have caught up.
	if i := slices.IndexFunc(frames, foreign); i >= 0 {
		return nil, fmt.Errorf("%s may not speak for station %.100q", r.party.Name, frames[i].Station)
	}
	return frames, nil
}

func (r *fieldRights) latest() *fieldShare {
	state := r.server.registry.State()
	if later := r.server.elsewhere.laterThan(state); later != nil {
		return r.under(later.processes)
	}
	return r.under(state.Processes)
}

func (r *fieldRights) Process() string { return r.party.Name }

func (r *fieldRights) SpeaksFor(station string) bool {
	_, found := slices.BinarySearch(r.latest().stations, station)
	return found
}

func (s *fieldShare) allows(station string) bool {
	if s.heard[station] {
		return true
	}
	_, found := slices.BinarySearch(s.stations, station)
	if found {
		s.heard[station] = true
	}
	return found
}

// Share is nil while this server's assignments may be empty or old. The registry has applied all that the cluster shows, so that is read first.
func (r *fieldRights) Share() *fieldlink.Share {
	generation, state := r.server.cluster.Applied().Renewal.Epoch, r.server.registry.State()
	from := r.server.elsewhere.laterThan(state)
	if from == nil && r.current() {
		from = &assignments{Generation: generation, Revision: state.Revision, processes: state.Processes}
	}
	if from == nil || from.Generation == 0 || from.Revision == 0 {
		return nil
	}
	share := *r.under(from.processes).share
	share.Generation, share.Revision = from.Generation, from.Revision
	return &share
}
