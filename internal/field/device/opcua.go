package device

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/inventory/source"
)

// nodesPerRead is small because servers set their own limits on a request.
const nodesPerRead = 100

// opcuaConnection uses plain reads. With a subscription, silence could mean a deadband or a lost message.
type opcuaConnection struct {
	client *opcua.Client
	nodes  []source.Node
	first  *namespaces
}

func dialOPCUA(ctx context.Context, endpoint source.Endpoint, nodes []source.Node, dir string) (connection, error) {
	options, err := opcuaSecurity(ctx, endpoint, dir)
	if err != nil {
		return nil, err
	}
	// Small servers have few sessions, so an abandoned one should not linger.
	client, err := opcua.NewClient(endpoint.URL, append(options,
		opcua.ApplicationName("Bracket station"), opcua.AutoReconnect(false), opcua.SessionTimeout(time.Minute))...)
	if err != nil {
		return nil, err
	}
	if err := client.Connect(ctx); err != nil {
		return nil, fmt.Errorf("opening a session (the server must trust this station's certificate and user): %w", err)
	}
	return &opcuaConnection{client, nodes, namespacesOf(endpoint.URL, dir)}, nil
}

// resolve finds a node on the server as it is now. It refuses an index that has come to mean another namespace.
func (c *opcuaConnection) resolve(text string) (*ua.NodeID, error) {
	uris := c.client.Namespaces()
	id, err := ua.ParseExpandedNodeID(text, uris)
	if err != nil {
		return nil, err
	}
	if index := id.NodeID.Namespace(); !id.HasNamespaceURI() && int(index) < len(uris) {
		if err := c.first.check(index, uris[index]); err != nil {
			return nil, err
		}
	}
	return ua.NewNodeIDFromExpandedNodeID(id), nil
}

func (c *opcuaConnection) read(ctx context.Context, deliver func(int, Reading)) error {
	for first := 0; first < len(c.nodes); first += nodesPerRead {
		// A MaxAge of 0 asks the server to read the device, and not its cache.
		request := &ua.ReadRequest{MaxAge: 0, TimestampsToReturn: ua.TimestampsToReturnNeither}
		var points []int
		for point := first; point < min(first+nodesPerRead, len(c.nodes)); point++ {
			id, err := c.resolve(c.nodes[point].ID)
			if err != nil {
				deliver(point, unknown(err))
				continue
			}
			points = append(points, point)
			request.NodesToRead = append(request.NodesToRead, &ua.ReadValueID{NodeID: id, AttributeID: ua.AttributeIDValue})
		}
		if len(points) == 0 {
			continue
		}
		response, err := c.client.Read(ctx, request)
		if err != nil {
			return err
		}
		if len(response.Results) != len(points) {
			return fmt.Errorf("%d values came back for %d nodes", len(response.Results), len(points))
		}
		for i, point := range points {
			deliver(point, opcuaReading(response.Results[i], c.nodes[point].Scaling))
		}
	}
	return nil
}

// A status says that a value is uncertain or bad in its top two bits, and that it is stuck at a limit in bits 8 and 9.
const severityBits, limitBits = 0b11 << 30, 0b11 << 8

func opcuaReading(data *ua.DataValue, scaling source.Scaling) Reading {
	switch {
	case data.Status&severityBits != 0:
		return unknown(fmt.Errorf("its quality is not good: %w", data.Status))
	case data.Status&limitBits != 0, data.Status == ua.StatusGoodClamped:
		return unknown(fmt.Errorf("the device holds it at a limit (status %#x)", uint32(data.Status)))
	}
	switch value := data.Value.Value(); value.(type) {
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64, float32, float64:
		return Reading{Value: scaling.Apply(reflect.ValueOf(value).Convert(reflect.TypeFor[float64]()).Float())}
	default:
		return unknown(fmt.Errorf("it holds a %T, not a number", value))
	}
}

func (c *opcuaConnection) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = c.client.Close(ctx)
}
