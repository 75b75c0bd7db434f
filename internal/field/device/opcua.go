package device

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
)

func isTooLarge(err error) bool {
	code, _ := errors.AsType[ua.StatusCode](err)
	return slices.Contains([]ua.StatusCode{
		ua.StatusBadTooManyOperations, ua.StatusBadRequestTooLarge, ua.StatusBadResponseTooLarge, ua.StatusBadEncodingLimitsExceeded,
	}, code)
}

// opcuaServer uses plain reads. With a subscription, silence could mean a deadband or a lost message.
type opcuaServer struct {
	network  *Network
	endpoint source.Endpoint

	session *opcuaSession
	uris    []string
	first   *namespaces
	// perRead is the most nodes that the server is known to give at once.
	perRead int
}

func newOPCUA(n *Network, endpoint source.Endpoint) *opcuaServer {
	return &opcuaServer{network: n, endpoint: endpoint}
}

func (s *opcuaServer) connect(ctx context.Context) (err error) {
	if s.session, err = openSession(ctx, s.network, s.endpoint); err != nil {
		return err
	}
	uris, err := s.property(ctx, id.Server_NamespaceArray)
	if err != nil {
		s.hangUp()
		return err
	}
	s.uris, _ = uris.([]string)
	s.first, s.perRead = namespacesOf(s.endpoint.URL, s.network.options.Dir), math.MaxInt
	// A server need not publish its limit, and 0 means that it has none.
	published, _ := s.property(ctx, id.Server_ServerCapabilities_OperationLimits_MaxNodesPerRead)
	if most, _ := published.(uint32); most > 0 {
		s.perRead = int(min(most, math.MaxInt32))
	}
	return nil
}

func (s *opcuaServer) hangUp() { s.session.close() }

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
	if _, refused := errors.AsType[ua.StatusCode](err); refused && !isTooLarge(err) && clock.Sleep(ctx, 100*time.Millisecond) {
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
	ctx, cancel := context.WithTimeout(ctx, s.network.options.Wait)
	defer cancel()
	s.network.requests.Add(1)
	response, err := call[*ua.ReadResponse](ctx, s.session, request)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, errLate
	case err == nil && len(response.Results) != len(ids):
		return nil, fmt.Errorf("%d values came back for %d nodes", len(response.Results), len(ids))
	}
	return response, err
}

// resolve finds a node on the server as it is now. It refuses an index that has come to mean another namespace.
func (s *opcuaServer) resolve(text string) (*ua.NodeID, error) {
	node, err := ua.ParseExpandedNodeID(text, s.uris)
	if err != nil {
		return nil, err
	}
	if index := node.NodeID.Namespace(); !node.HasNamespaceURI() && index > 0 {
		if int(index) >= len(s.uris) {
			return nil, fmt.Errorf("the server lists no namespace %d", index)
		}
		if err := s.first.check(index, s.uris[index]); err != nil {
			return nil, err
		}
	}
	return ua.NewNodeIDFromExpandedNodeID(node), nil
}

func (s *opcuaServer) prepare(request *source.Request) asker {
	nodes := sourcesOf[source.Node](request)
	return func(ctx context.Context, readings []Reading) error {
		return s.ask(ctx, nodes, request.Period, readings)
	}
}

func (s *opcuaServer) ask(ctx context.Context, nodes []source.Node, period time.Duration, readings []Reading) error {
	var points []int
	var ids []*ua.NodeID
	for point, node := range nodes {
		if resolved, err := s.resolve(node.ID); err != nil {
			readings[point] = unknown(err)
		} else {
			points, ids = append(points, point), append(ids, resolved)
		}
	}
	for len(ids) > 0 {
		n, began := min(len(ids), s.perRead), time.Now()
		response, err := s.read(ctx, ids[:n])
		switch {
		case isTooLarge(err) && n > 1:
			s.perRead = (n + 1) / 2
			continue
		case err != nil:
			return broken{err}
		}
		// The server may have taken a value from its cache as soon as the request came, and stamped its reply last.
		oldest := period + time.Since(began)
		for i, data := range response.Results {
			readings[points[i]] = opcuaReading(data, nodes[points[i]], response.ResponseHeader.Timestamp, oldest)
		}
		points, ids = points[n:], ids[n:]
	}
	return nil
}
