package httpapi

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
)

const revisionOperation = "await revision"

var errUnknownOutcome = fail(http.StatusGatewayTimeout, "unknown_outcome",
	"the registry's leader was lost, out of reach or too slow, so the change may or may not have been made: look before trying again")

// Changed is the result of an administrator's change.
type Changed struct {
	InventoryVersion uint64 `json:"inventory_version"`
	// Unconfirmed lists the servers that do not have the change yet. It is in force without them, but could be
	// lost if the servers that have it lose their disks.
	Unconfirmed []int `json:"unconfirmed,omitempty"`
}

// change makes one step in the registry. prepare sees the latest state, and returns nil if there is nothing to do.
func (h *Handler) change(ctx context.Context, call *Call, prepare func(*registry.State) (*registry.Change, error)) (Changed, error) {
	state, size, err := h.commit(ctx, call, prepare)
	if err != nil {
		return Changed{}, err
	}
	if size > 0 {
		slog.Info("changed the registry", "operation", call.Operation, "name", call.Name, "by", call.Caller, "revision", state.Revision)
	}
	// With nothing to do, this may be the repeat of a change that is still not on every disk.
	patience := 2*time.Second + time.Duration(size>>20)*time.Second/2
	changed := Changed{InventoryVersion: state.InventoryVersion, Unconfirmed: h.confirm(ctx, state.Revision, patience)}
	if changed.Unconfirmed == nil {
		return changed, h.awaitEveryDisk(ctx, patience)
	}
	return changed, nil
}

// awaitEveryDisk is needed because a server may apply a change before its own disk has it.
func (h *Handler) awaitEveryDisk(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if h.Cluster.Propose(ctx, nil, true) != nil {
		return errUnknownOutcome
	}
	return nil
}

// commit returns the state after the change, and the size of the change in bytes.
func (h *Handler) commit(ctx context.Context, call *Call, prepare func(*registry.State) (*registry.Change, error)) (*registry.State, int, error) {
	select {
	case h.changing <- struct{}{}:
		defer func() { <-h.changing }()
	case <-ctx.Done():
		return nil, 0, unavailable("other changes took too long, so this one was not made")
	}
	before := h.Registry.State()
	if call.revokedIn(before) {
		return nil, 0, errBadToken
	}
	change, err := prepare(before)
	if err != nil || change == nil {
		return before, 0, err
	}
	change.ID, change.Base = rand.Uint64(), before.Revision
	entry, err := change.Encode()
	if err != nil {
		return nil, 0, err
	}
	if err := h.Cluster.Propose(ctx, entry, false); err != nil {
		return nil, 0, clusterError(err)
	}
	after := h.Registry.State()
	if after.LastChange != change.ID {
		return nil, 0, errUnknownOutcome
	}
	return after, len(entry), nil
}

// confirm waits until every server has applied a revision, so that it holds wherever the next request goes.
// It returns the servers that did not in time.
func (h *Handler) confirm(ctx context.Context, revision uint64, patience time.Duration) (missing []int) {
	call := &Call{Operation: revisionOperation, Name: strconv.FormatUint(revision, 10)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	h.onEveryServer(func(member cluster.MemberStatus) {
		reachable := while(ctx, func() bool {
			return slices.ContainsFunc(h.Cluster.Status().Members, func(m cluster.MemberStatus) bool { return m.Server == member.Server && m.Reachable })
		})
		if h.read(reachable, member.Server, call, patience, new(struct{})) != nil {
			mutex.Lock()
			defer mutex.Unlock()
			missing = append(missing, member.Server)
		}
	})
	slices.Sort(missing)
	return missing
}

func (h *Handler) awaitRevision(ctx context.Context, call *Call) (any, error) {
	revision, err := strconv.ParseUint(call.Name, 10, 64)
	if err != nil {
		return nil, err
	}
	for h.Registry.State().Revision < revision {
		if !clock.Sleep(ctx, retryAfter/4) {
			return nil, ctx.Err()
		}
	}
	return struct{}{}, nil
}

// currentState is this server's copy of the registry. With allow_stale it is given even when it may be behind,
// which is how to save it from a cluster that has lost its majority.
func (h *Handler) currentState(r *http.Request) (*registry.State, error) {
	var allowStale bool
	if err := (parameters{"allow_stale": &allowStale}).read(r.URL.RawQuery); err != nil {
		return nil, err
	}
	unready := h.unready()
	if unready == nil || !allowStale {
		return h.Registry.State(), unready
	}
	state, err := h.stateOnDisk(r.Context())
	if err == nil && state.InventoryVersion == 0 {
		return nil, unready // Another server may have one.
	}
	return state, err
}
