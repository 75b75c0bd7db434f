package opcua

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

var errDisowned = errors.New("the server says that its data is not live")

// ownNodes follow the values in each read, since they say what those are worth. ownValues has their order.
var ownNodes = []*ua.NodeID{namespaceArray, ua.NewNumericNodeID(0, id.Server_ServerStatus_State), ua.NewNumericNodeID(0, id.Server_ServiceLevel)}

var standingNodes = ownNodes[1:]

type ownValues struct{ namespaces, state, serviceLevel *ua.DataValue }

// disowningLevels are the standard's two lowest service levels. A degraded server marks the values that it lacks.
var disowningLevels = []string{"in maintenance", "no data"}

// disowned returns nil unless the server disowns its data, as a standby does. It may still give that as good, with new stamps.
// Small servers leave these nodes out or empty, which says nothing.
func (o ownValues) disowned() error {
	if state, given := wholeOf(o.state); given && ua.ServerState(state) != ua.ServerStateRunning {
		return fmt.Errorf("%w: its state is %s", errDisowned, strings.TrimPrefix(ua.ServerState(state).String(), "ServerState"))
	}
	if level, given := wholeOf(o.serviceLevel); given && level < uint32(len(disowningLevels)) {
		return fmt.Errorf("%w: its service level is %d, which means %s", errDisowned, level, disowningLevels[level])
	}
	return nil
}

// wholeOf takes an integer of any width, since not every server keeps to the standard's.
func wholeOf(data *ua.DataValue) (n uint32, given bool) {
	switch v := reflect.ValueOf(valueOf(data)); {
	case data.Status&ua.StatusBad != 0:
	case v.CanInt():
		return uint32(v.Int()), true
	case v.CanUint():
		return uint32(v.Uint()), true
	}
	return 0, false
}
