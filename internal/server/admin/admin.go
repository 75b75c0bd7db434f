// Package admin changes the registry, and saves and restores it. Any server takes a change, and Peers brings it to the leader.
// There Admin prepares it from the latest state, and a committer logs it and finds out which servers have it.
package admin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/trail"
)

// Cluster is the part of cluster.Server that administration needs.
type Cluster interface {
	Ready() bool
	Status() cluster.Status
	Propose(ctx context.Context, data []byte, everyMember bool) error
	ProposeUnasked(ctx context.Context, data []byte) error
	InTurn(ctx context.Context, propose func(context.Context) error) error
	Settle(ctx context.Context) error
	Replay(ctx context.Context, reader cluster.LogReader) error
	Restore(ctx context.Context, data []byte, from cluster.Origin) error
	PassEpoch(ctx context.Context, epoch uint64) error
	AddServer(ctx context.Context, n int, address string, note cluster.Note) error
	RemoveServer(ctx context.Context, n int, note cluster.Note) error
}

// Parts is what an Admin works with.
type Parts struct {
	Self     int
	Cluster  Cluster
	Registry *registry.Registry
	// CallPeer has another server Perform a call.
	CallPeer func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error)
	// OwnLevels tells of this server and its field links.
	OwnLevels func(context.Context) (*ServerLevels, error)
	// StandingStatus gives a question as this server shows it.
	StandingStatus func(name string) (api.StandingStatus, bool)
	// Scheduler, unless it is nil, gives this server's, with the registry's latest questions.
	Scheduler func() *standing.Scheduler
	// FirstLevel, unless it is nil, gives the level at which a new site starts.
	FirstLevel func() uint32
	// ServersLevel, unless it is nil, gives the highest level that shuts out no server which this one has met.
	ServersLevel func() uint32
	// BeforeRemoval, unless it is nil, is called before this server removes one.
	BeforeRemoval func(ctx context.Context, server int)
	// BesideTheLog, unless it is nil, gives the breaches that this server keeps until the log has them, or nil.
	BesideTheLog func() *breach.Ledger
	// PartitionSize, unless zero, is the number of sensors in a partition that this server was told. It goes into the log when the server leads.
	PartitionSize int
	// AuditDays, unless zero, is how long this server was told to keep audit entries. It goes into the log when the server leads.
	AuditDays int
	// Memory is the bytes that this server can have, or zero if that is not known.
	Memory uint64
}

// Host is the side of the server that answers queries.
type Host interface {
	// Leader is the server that changes the registry, or 0.
	Leader() int
	// Ready reports whether a majority of the servers answers this one.
	Ready() bool
	// Secured reports whether the server has credentials.
	Secured() bool
	// Catalog is of the inventory in force, and Check finds a request's sensors in that, or its mistake.
	Catalog() *query.Catalog
	Check(request api.Request) (*query.Question, error)
}

// The changes. Each operation is named by its route.
const (
	ApplyInventory = "PUT /v1/inventory"
	PatchInventory = "PATCH /v1/inventory"
	SetCells       = "POST /v1/inventory/set"
	SetGroup       = "POST /v1/groups/set"
	RemoveGroup    = "POST /v1/groups/remove"
	PatchGroups    = "PATCH /v1/groups"
	Restore        = trail.Restore
	TakeOut        = "PUT /v1/out-of-service/{name}"
	PutBack        = "DELETE /v1/out-of-service/{name}"
	PutQuestion    = "PUT /v1/questions/{name}"
	RemoveQuestion = "DELETE /v1/questions/{name}"
	Acknowledge    = "POST /v1/questions/{name}/acknowledge"
	AddToken       = "POST /v1/tokens"
	RevokeToken    = "DELETE /v1/tokens/{name}"
	AddServer      = "PUT /v1/servers/{name}"
	RemoveServer   = "DELETE /v1/servers/{name}"
	RaiseLevel     = "PUT /v1/level"
)

// ShowLevels changes nothing, but goes to the leader so that it shows what RaiseLevel would see.
const ShowLevels = "GET /v1/level"

// changesWithParameters read their own. Every other change takes only its condition, so that none is made in spite of a dry_run.
// The leader checks that, since the server that took the request may be of a release that knows more of them.
var changesWithParameters = []string{ApplyInventory, PatchInventory, SetCells, SetGroup, RemoveGroup, PatchGroups, Restore}

// Admin turns each request for a change into an entry of the registry's log.
type Admin struct {
	*Parts
	Peers     *Peers
	host      Host
	committer *committer
	// active counts the changes in hand.
	active atomic.Int64

	// trying is held during a dry run, which makes a whole inventory.
	trying chan struct{}
	// replacing is held while a whole inventory is on its way in. A first one holds seeding instead, so that a starting
	// server's --inventory turns no operator away, and the leader does not read every server's copy at once.
	replacing, seeding sync.Mutex
	// replaying is held while the disk's log is read, so that one copy of it is made at a time.
	replaying sync.Mutex
}

// New returns an Admin, whose Peers perform every change.
func New(parts *Parts, host Host) *Admin {
	peers := newPeers(parts, host)
	a := &Admin{Parts: parts, Peers: peers, host: host, trying: make(chan struct{}, 1)}
	a.committer = &committer{Parts: parts, peers: peers, check: a.checkStep, started: time.Now(), changing: make(chan struct{}, 1), logging: make(chan struct{}, 1)}
	a.whenLeading(ApplyInventory, a.applyInventory)
	a.whenLeading(PatchInventory, a.patchInventory)
	a.whenLeading(SetCells, a.setCells)
	a.whenLeading(SetGroup, a.setGroup)
	a.whenLeading(RemoveGroup, a.removeGroup)
	a.whenLeading(PatchGroups, a.patchGroups)
	a.whenLeading(Restore, a.restore)
	a.whenLeading(TakeOut, a.takeOut)
	a.whenLeading(PutBack, a.putBack)
	a.whenLeading(PutQuestion, a.withoutBudget(a.putQuestion))
	a.whenLeading(RemoveQuestion, a.removeQuestion)
	a.whenLeading(Acknowledge, a.acknowledge)
	a.whenLeading(AddToken, a.addToken)
	a.whenLeading(RevokeToken, a.revokeToken)
	a.whenLeading(SignIn, a.signIn)
	a.whenLeading(SignOut, a.signOut)
	a.whenLeading(MapRole, a.mapRole)
	a.whenLeading(UnmapRole, a.unmapRole)
	a.whenLeading(AddServer, a.addServer)
	a.whenLeading(RemoveServer, a.removeServer)
	a.whenLeading(AssignStations, a.assignStations)
	a.whenLeading(UnassignStations, a.unassignStations)
	a.whenLeading(ProcessStopped, a.processStopped)
	a.whenLeading(HoldHealing, a.holdHealing)
	a.whenLeading(ResumeHealing, a.resumeHealing)
	a.whenLeading(RaiseLevel, a.raiseLevel)
	a.whenLeading(ShowLevels, a.showLevels)
	peers.Handle(levelsOperation, func(ctx context.Context, _ *rpc.Call) (any, error) { return a.OwnLevels(ctx) })
	peers.Handle(memoryOperation, a.tellMemory)
	peers.Handle(revokeOperation, a.recordRevocations)
	return a
}

// Busy reports whether a change is in hand.
func (a *Admin) Busy() bool { return a.active.Load() > 0 }

// whenLeading adds an operation that only the leader performs.
func (a *Admin) whenLeading(name string, perform Operation) {
	a.Peers.Handle(name, func(ctx context.Context, call *rpc.Call) (any, error) {
		if !slices.Contains(changesWithParameters, name) {
			if _, err := conditionOf(call); err != nil {
				return nil, err
			}
		}
		a.active.Add(1) // A leader that is stopping first finishes the changes that other servers sent.
		defer a.active.Add(-1)
		if a.host.Leader() != a.Self {
			return nil, ErrNoLeader
		}
		if a.Cluster.Status().Withdrawn() {
			return nil, ErrWithdrawn
		}
		if revokedIn(call, a.Registry.State()) { // or is new, and this server is behind or has been replaced
			if latest, err := a.committer.latestState(ctx); err != nil {
				return nil, err
			} else if revokedIn(call, latest) {
				return nil, ErrBadToken
			}
		}
		return perform(ctx, call)
	})
}
