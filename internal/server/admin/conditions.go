package admin

import (
	"context"
	"net/http"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// NoEdition as if_edition asks that there be no such question yet.
const NoEdition = "none"

// condition is what a caller saw of the thing that it changes, as when a form was opened. A script need give none.
type condition struct {
	// edition is a standing question's.
	edition string
	// version is the inventory's. Only later changes of the sensor's mark count.
	version int
}

// conditionOf refuses every parameter but the operation's condition.
func conditionOf(call *rpc.Call) (seen condition, _ error) {
	seen.version = anyVersion
	accepted := rpc.Parameters{}
	switch call.Operation {
	case PutQuestion, RemoveQuestion, Acknowledge:
		accepted["if_edition"] = &seen.edition
	case TakeOut, PutBack:
		accepted["seen_version"] = &seen.version
	}
	err := accepted.Read(call.Parameters)
	return seen, err
}

func changedSince(format string, args ...any) error {
	return rpc.Fail(http.StatusConflict, "changed_since", format+". Nothing was changed, so look at it again", args...)
}

// checkSeen is not reached by a request that changes nothing, so one whose reply was lost can be repeated.
func checkSeen(_ context.Context, s *step) error {
	seen, _ := conditionOf(s.call) // An operation with other parameters has no condition.
	switch {
	case seen.edition != "":
		return checkEdition(s.before, s.call.Name, seen.edition)
	case seen.version != anyVersion:
		return checkMarkSeen(s.before, s.call.Name, uint64(seen.version))
	}
	return nil
}

func checkEdition(state *registry.State, name, edition string) error {
	switch q, found := state.Question(name); {
	case found && edition == NoEdition:
		return changedSince("there is already a standing question named %s", name)
	case found && edition != registry.EditionOf(q):
		return changedSince("someone has changed %s since you saw it, and it now asks %.200s", name, q.Query)
	case !found && edition != NoEdition:
		return changedSince("someone has removed %s since you saw it", name)
	}
	return nil
}

func checkMarkSeen(state *registry.State, id string, version uint64) error {
	if version <= state.InventoryVersion && state.History.After(version).CheckKeptBy([]inventory.Edit{inventory.MarkOf(id)}, state.Site) == nil {
		return nil
	}
	if reason := state.Site.Sensor(id).OutOfService; reason != "" {
		return changedSince("someone has changed %s since you saw it, and it is now out of service because %q", id, reason)
	}
	return changedSince("someone has changed %s since you saw it, and it is now in service", id)
}
