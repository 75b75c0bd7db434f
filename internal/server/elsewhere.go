package server

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	assignmentsOperation = "later assignments"
	askElsewhereEvery    = 500 * time.Millisecond
)

// elsewhere has the assignments of a server that keeps up with the log, while this one does not.
// One that is parted from the leader goes on serving, and the others take the frames that it passes on.
type elsewhere struct {
	latest atomic.Pointer[assignments]
	// asking is held during a round of questions. askedAt is when the last one began, and answered says that a majority replied.
	asking   sync.Mutex
	askedAt  time.Time
	answered bool
}

// assignments is the result of assignmentsOperation. It is zero from a server that has nothing later, and lists nothing unless it Differs.
type assignments struct {
	Cluster    string             `json:"cluster"`
	Generation uint64             `json:"generation"`
	Revision   uint64             `json:"revision"`
	Differs    bool               `json:"differs"`
	List       []registry.Process `json:"processes"`
	processes  *registry.Processes
}

// laterThan returns nil unless another server has shown a later revision.
func (e *elsewhere) laterThan(state *registry.State) *assignments {
	if a := e.latest.Load(); a != nil && a.Revision > state.Revision {
		return a
	}
	return nil
}

// tellAssignments takes the asker's revision as the call's name, and the digest of its assignments as the body.
func (s *server) tellAssignments(_ context.Context, call *rpc.Call) (any, error) {
	theirs, err := strconv.ParseUint(call.Name, 10, 64)
	generation, state := s.cluster.Applied().Renewal.Epoch, s.registry.State()
	if err != nil || !s.registryIsCurrent() || state.Revision <= theirs {
		return assignments{}, err
	}
	a := assignments{Cluster: s.cluster.Status().Cluster, Generation: generation, Revision: state.Revision, Differs: string(call.Body) != state.Processes.Digest()}
	if a.Differs {
		a.List = state.Processes.All()
	}
	return a, nil
}

// followAssignments asks the others for theirs while this server's may be old, until ctx ends.
func (s *server) followAssignments(ctx context.Context, g security) {
	for g.identity != nil && clock.Sleep(ctx, askElsewhereEvery) {
		if s.registryIsCurrent() {
			s.elsewhere.latest.Store(nil)
		} else {
			s.askElsewhere()
		}
	}
}

// askElsewhere reports whether a majority has answered since it was called. Callers that wait together share a round.
func (s *server) askElsewhere() bool {
	e, called := &s.elsewhere, time.Now()
	e.asking.Lock()
	defer e.asking.Unlock()
	if e.askedAt.After(called) {
		return e.answered
	}
	state, status := s.registry.State(), s.cluster.Status()
	known := e.laterThan(state)
	if e.askedAt = time.Now(); known == nil {
		known = &assignments{Revision: state.Revision, processes: state.Processes}
	}
	call := &rpc.Call{Operation: assignmentsOperation, Name: strconv.FormatUint(known.Revision, 10), Body: []byte(known.processes.Digest())}
	replies, voters := make(chan *assignments, len(status.Members)), 0
	for _, member := range status.Members {
		if member.Voter {
			voters++
			go func() { replies <- s.assignmentsOf(member, call) }()
		}
	}
	heard, latest := 0, known
	for i := 0; i < voters && heard <= voters/2; i++ {
		if a := <-replies; a != nil {
			if heard++; a.Cluster == status.Cluster && a.Revision > latest.Revision {
				latest = a
			}
		}
	}
	if latest != known {
		if latest.processes = known.processes; latest.Differs {
			latest.processes = registry.NewProcesses(latest.List)
		}
		e.latest.Store(latest)
	}
	e.answered = heard > voters/2 || voters == 0
	return e.answered
}

// assignmentsOf returns nil if the server does not answer. One of an earlier release has nothing to tell.
func (s *server) assignmentsOf(member cluster.MemberStatus, call *rpc.Call) *assignments {
	a, peers := new(assignments), s.handler.Admin.Peers
	if err := peers.Read(s.engine.ctx, member.Server, call, admin.ReadTimeout, a); err != nil && rpc.Describe(err).Status != http.StatusNotImplemented {
		return nil
	}
	return a
}
