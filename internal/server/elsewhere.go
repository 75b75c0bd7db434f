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
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	assignmentsOperation = "later assignments"
	askElsewhereEvery    = 250 * time.Millisecond
)

// elsewhere has the assignments and the custody of a server that keeps up with the log, while this one does not.
// One that is parted from the leader goes on serving, and the others take the frames that it passes on.
type elsewhere struct {
	latest atomic.Pointer[assignments]
	// asking is held during a round of questions. askedAt is when the last one began, and answered says that a majority replied.
	asking   sync.Mutex
	askedAt  time.Time
	answered bool
}

// assignments is the result of assignmentsOperation. It is zero from a server that has nothing later, and leaves out what the asker has.
type assignments struct {
	Cluster    string             `json:"cluster"`
	Generation uint64             `json:"generation"`
	Revision   uint64             `json:"revision"`
	Differs    bool               `json:"differs"`
	List       []registry.Process `json:"processes"`
	processes  *registry.Processes
	// Custody goes with the inventory of that version.
	InventoryVersion uint64         `json:"inventory_version"`
	CustodyDiffers   bool           `json:"custody_differs"`
	Custody          custody.Ledger `json:"custody"`
}

// laterThan returns nil unless another server has shown a later revision.
func (e *elsewhere) laterThan(state *registry.State) *assignments {
	if a := e.latest.Load(); a != nil && a.Revision > state.Revision {
		return a
	}
	return nil
}

// noEarlierThan is as laterThan, but also for the same revision: custody changes within one.
func (e *elsewhere) noEarlierThan(state *registry.State) *assignments {
	if a := e.latest.Load(); a != nil && a.Revision >= state.Revision {
		return a
	}
	return nil
}

func digestOfLedger(l custody.Ledger) string { return strconv.FormatUint(l.Digest(), 16) }

// tellAssignments takes the asker's revision as the call's name, and the digests of its assignments and its custody as the body and the parameters.
func (s *server) tellAssignments(_ context.Context, call *rpc.Call) (any, error) {
	theirs, err := strconv.ParseUint(call.Name, 10, 64)
	generation, state := s.cluster.Applied().Renewal.Epoch, s.registry.State()
	custodyDiffers := call.Parameters != digestOfLedger(state.Custody)
	if err != nil || !s.registryIsCurrent() || state.Revision < theirs || state.Revision == theirs && !custodyDiffers {
		return assignments{}, err
	}
	a := assignments{Cluster: s.cluster.Status().Cluster, Generation: generation, Revision: state.Revision, Differs: string(call.Body) != state.Processes.Digest()}
	if a.Differs {
		a.List = state.Processes.All()
	}
	if a.InventoryVersion, a.CustodyDiffers = state.InventoryVersion, custodyDiffers; custodyDiffers {
		a.Custody = state.Custody
	}
	return a, nil
}

// followAssignments asks the others for theirs while this server's may be old, until ctx ends.
func (s *server) followAssignments(ctx context.Context) {
	for clock.Sleep(ctx, askElsewhereEvery) {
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
	known := e.noEarlierThan(state)
	if e.askedAt = time.Now(); known == nil {
		known = &assignments{Revision: state.Revision, processes: state.Processes, Custody: state.Custody}
	}
	call := &rpc.Call{Operation: assignmentsOperation, Name: strconv.FormatUint(known.Revision, 10), Body: []byte(known.processes.Digest()), Parameters: digestOfLedger(known.Custody)}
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
			if heard++; a.Cluster == status.Cluster && a.Revision >= max(latest.Revision, 1) {
				latest = a
			}
		}
	}
	if latest != known {
		if latest.processes = known.processes; latest.Differs {
			latest.processes = registry.NewProcesses(latest.List)
		}
		if !latest.CustodyDiffers {
			latest.Custody = known.Custody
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
