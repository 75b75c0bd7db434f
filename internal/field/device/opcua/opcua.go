// Package opcua reads the nodes of OPC UA servers.
//
// Each read includes the server's list of namespaces, since an index may change its meaning at any time.
// It also includes the server's state and service level, since a standby may give old values with new stamps.
//
// One dead node can hold up or spoil a whole read, so such nodes are read apart from the others, and take turns to be tried.
// A controller's nodes die together and have like names, so most turns go to a name unlike those that failed last.
//
// By default a value is dated by the server's timestamp. The source's is used too once it is seen to follow polls: it must move
// under an unchanged value more often in a row than chance explains. That lesson is kept in the device folder.
// It is only a guess, which misses a value that froze early and blinds a fast flicker that settles. So a source must have
// stamps=source, which needs no lesson, or state reports_loss, under which no lesson makes a value unknown.
package opcua

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

func isTooLarge(err error) bool {
	code, _ := errors.AsType[ua.StatusCode](err)
	return slices.Contains([]ua.StatusCode{
		ua.StatusBadTooManyOperations, ua.StatusBadRequestTooLarge, ua.StatusBadResponseTooLarge,
	}, code)
}

func isSessionOver(err error) bool {
	return errors.Is(err, ua.StatusBadSessionIDInvalid) || errors.Is(err, ua.StatusBadSessionClosed)
}

var namespaceArray = ua.NewNumericNodeID(0, id.Server_NamespaceArray)

// opcuaServer uses plain reads. With a subscription, silence could mean a deadband or a lost message.
type opcuaServer struct {
	network  *line.Network
	endpoint source.Endpoint

	session *opcuaSession
	uris    []string
	first   *namespaces
	lessons func() *lessons
	// wasDisowned says that the server disowned its data when it was last asked.
	wasDisowned bool
	// perRead is the most nodes that the server gives at once. It is below published while tooMany stands.
	perRead, published int
	tooMany            line.Refusal
	// quickest is the session's shortest round trip.
	quickest time.Duration
	// requests rests the nodes that each one reads apart.
	requests *line.Parts[*opcuaRequest]
}

// Speak is the line.Speaker of this protocol.
func Speak(n *line.Network, to source.Line) (line.Protocol, *line.Lock) {
	return newOPCUA(n, to.(source.Endpoint)), nil
}

func newOPCUA(n *line.Network, endpoint source.Endpoint) *opcuaServer {
	return &opcuaServer{
		network: n, endpoint: endpoint, requests: line.NewParts[*opcuaRequest](n.Options.Wait),
		lessons: sync.OnceValue(func() *lessons { return lessonsOf(n, endpoint) }),
	}
}

func (s *opcuaServer) Connect(ctx context.Context) (err error) {
	if s.session, err = openSession(ctx, s.network, s.endpoint); err != nil {
		return err
	}
	s.quickest = s.network.Options.Wait
	uris, err := s.property(ctx, id.Server_NamespaceArray)
	if err != nil {
		s.HangUp()
		return err
	}
	s.uris, _ = uris.([]string)
	s.recognise(s.identity())
	s.published, s.tooMany = math.MaxInt, line.Refusal{}
	// A server need not publish its limit, and 0 means that it has none.
	published, _ := s.property(ctx, id.Server_ServerCapabilities_OperationLimits_MaxNodesPerRead)
	if most, _ := published.(uint32); most > 0 {
		s.published = int(min(most, math.MaxInt32))
	}
	return nil
}

func (s *opcuaServer) HangUp() {
	s.session.close()
	s.lessons().wait()
}

func (s *opcuaServer) KeptFor() time.Duration { return s.session.timeout }

func (s *opcuaServer) property(ctx context.Context, number uint32) (any, error) {
	response, err := s.read(ctx, []*ua.NodeID{ua.NewNumericNodeID(0, number)})
	if err != nil {
		return nil, err
	}
	return valueOf(response.Results[0]), nil
}

// read tries a refused request once more, since a new session would not help a server that is busy or fails each session's first read.
func (s *opcuaServer) read(ctx context.Context, ids []*ua.NodeID) (*ua.ReadResponse, error) {
	response, err := s.readOnce(ctx, ids)
	if _, refused := errors.AsType[ua.StatusCode](err); refused && !isTooLarge(err) && !isUndecodable(err) && !isSessionOver(err) && clock.Sleep(ctx, 100*time.Millisecond) {
		return s.readOnce(ctx, ids)
	}
	return response, err
}

func (s *opcuaServer) readOnce(ctx context.Context, ids []*ua.NodeID) (*ua.ReadResponse, error) {
	// A MaxAge of 0 asks the server to read the device, and not its cache.
	request := &ua.ReadRequest{MaxAge: 0, TimestampsToReturn: ua.TimestampsToReturnBoth}
	for _, node := range ids {
		request.NodesToRead = append(request.NodesToRead, &ua.ReadValueID{NodeID: node, AttributeID: ua.AttributeIDValue, DataEncoding: &ua.QualifiedName{}})
	}
	ctx, cancel := context.WithTimeout(ctx, s.network.Options.Wait)
	defer cancel()
	s.network.Requests.Add(1)
	began := time.Now()
	response, err := call[*ua.ReadResponse](ctx, s.session, request)
	s.quickest = min(s.quickest, time.Since(began))
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, line.ErrLate
	case err == nil && len(response.Results) != len(ids):
		return nil, fmt.Errorf("%d values came back for %d nodes", len(response.Results), len(ids))
	}
	return response, err
}

// resolve finds a node on the server as it is now. It refuses an index that has come to mean another namespace,
// unless the indices are stated to be fixed: a URI may also change with a host's name or a firmware.
func (s *opcuaServer) resolve(sensor string, from source.Node) (*ua.NodeID, error) {
	node, err := ua.ParseExpandedNodeID(from.ID, s.uris)
	if err != nil {
		return nil, err
	}
	if index := node.NodeID.Namespace(); !node.HasNamespaceURI() && index > 0 {
		if int(index) >= len(s.uris) {
			return nil, fmt.Errorf("the server lists no namespace %d", index)
		}
		if !from.Facts.Has(source.FixedNamespaces) {
			err = s.first.checkFor(pinsOf(s.network), sensor+" "+from.ID, index, s.uris[index])
		}
	}
	return ua.NewNodeIDFromExpandedNodeID(node), err
}

// nameOf is the same for a resolved node however it was written. Namespace 1 tells apart the servers behind one port.
func (s *opcuaServer) nameOf(node *ua.NodeID) string {
	name, index := node.String(), int(node.Namespace())
	if index == 0 {
		return name
	}
	_, name, _ = strings.Cut(name, ";")
	return s.uris[1] + " " + s.uris[index] + " " + name
}

// readAll returns each node's value, and the time of the reply that brought it.
func (s *opcuaServer) readAll(ctx context.Context, ids []*ua.NodeID) (values []*ua.DataValue, clocks []serverClock, err error) {
	for len(values) < len(ids) {
		began := clock.Now()
		response, err := s.readSome(ctx, ids[len(values):])
		if err != nil {
			return nil, nil, err
		}
		replied, err := s.clockOf(ctx, response, began)
		if err != nil {
			return nil, nil, err
		}
		for _, data := range response.Results {
			values, clocks = append(values, data), append(clocks, replied)
		}
	}
	return values, clocks, nil
}

// readSome reads as many of the first nodes as the server gives at once.
func (s *opcuaServer) readSome(ctx context.Context, ids []*ua.NodeID) (*ua.ReadResponse, error) {
	if !s.tooMany.Stands() {
		s.perRead = s.published
	}
	for {
		n := min(len(ids), s.perRead)
		response, err := s.read(ctx, ids[:n])
		if !isTooLarge(err) || n == 1 {
			return response, err
		}
		s.perRead, s.tooMany = (n+1)/2, s.tooMany.Repeated()
	}
}

// clockOf asks for the time if the reply's header leaves it out.
func (s *opcuaServer) clockOf(ctx context.Context, response *ua.ReadResponse, asked clock.Time) (serverClock, error) {
	repliedAt := response.ResponseHeader.Timestamp
	if repliedAt.IsZero() {
		now, err := s.property(ctx, id.Server_ServerStatus_CurrentTime)
		if err != nil {
			return serverClock{}, err
		}
		repliedAt, _ = now.(time.Time)
	}
	return serverClock{repliedAt, clock.Now().Sub(asked), asked}, nil
}
