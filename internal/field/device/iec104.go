package device

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/client"

	"halden.example/bracket/internal/inventory/source"
)

// interrogationWaits is how many times Options.Wait an interrogation may take, since a large one has many frames.
const interrogationWaits = 3

// outstation is the connection to one RTU. It takes values only from the replies to its own reads and interrogations.
// Events are acknowledged and dropped: replies overtake them, a full queue loses them silently, and a reconnect repeats them.
type outstation struct {
	network *Network
	address string
	guard   *masterGuard
	client  *client.Client
}

func newOutstation(n *Network, o source.Outstation) *outstation {
	return &outstation{network: n, address: o.Address, guard: newMasterGuard(o, n.options)}
}

// rtuParams acknowledges every frame, which suits any k of the RTU's. It has no t3, and so sends no test frames:
// t1 finds a dead link at the next request.
func rtuParams(wait time.Duration) apci.Params { return apci.Params{W: 1, T1: wait, T2: wait / 2} }

type dialerFunc func(ctx context.Context, address string) (net.Conn, error)

func (f dialerFunc) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return f(ctx, address)
}

func (o *outstation) connect(ctx context.Context) (err error) {
	if err := o.guard.allow(); err != nil {
		return err
	}
	o.client, err = client.Dial(ctx, o.address,
		client.WithDialer(dialerFunc(o.network.dialCounted)),
		client.WithParams(rtuParams(o.network.options.Wait)),
		client.WithStateHandler(func(state iec104.State, cause error) {
			if state == iec104.StateDisconnected {
				o.guard.ended(cause != nil && !errors.Is(cause, iec104.ErrTimeout))
			}
		}))
	if err != nil {
		return err
	}
	if err = o.guard.started(); err != nil {
		o.hangUp()
	}
	return err
}

func (o *outstation) hangUp() { _ = o.client.Close() }

func (o *outstation) prepare(request *source.Request) asker {
	objects := sourcesOf[source.Object](request)
	return func(ctx context.Context, readings []Reading) error {
		replies, err := o.request(ctx, objects[0])
		if refusal, ok := errors.AsType[*iec104.NegativeError](err); ok {
			return refusal
		}
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, iec104.ErrTimeout) {
			err = errLate
		}
		if err != nil {
			// Replies carry no number, so on this connection a late one would pass for the next.
			return broken{err}
		}
		// A frame that could not be decoded is not among them, so its points stay unknown.
		found := map[asdu.IOA]asdu.InformationObject{}
		for _, reply := range replies {
			for _, object := range reply.Objects {
				if !reply.Test && !reply.Negative {
					found[object.Address()] = object
				}
			}
		}
		for i, object := range objects {
			if got := found[asdu.IOA(object.Address)]; got != nil {
				readings[i] = reading(objectValue(got, object))
			}
		}
		return nil
	}
}

func (o *outstation) request(ctx context.Context, object source.Object) ([]*asdu.ASDU, error) {
	if o.client.State() != iec104.StateStarted {
		return nil, errors.New("the RTU has closed the connection")
	}
	o.network.requests.Add(1)
	if object.ByRead {
		ctx, cancel := context.WithTimeout(ctx, o.network.options.Wait)
		defer cancel()
		reply, err := o.client.Read(ctx, asdu.CommonAddr(object.Common), asdu.IOA(object.Address))
		return []*asdu.ASDU{reply}, err
	}
	ctx, cancel := context.WithTimeout(ctx, interrogationWaits*o.network.options.Wait)
	defer cancel()
	return o.client.Interrogate(ctx, asdu.CommonAddr(object.Common), asdu.QOIStation+asdu.QOI(object.Group))
}

// objectValue ignores time tags, since an RTU's clock is often unset.
func objectValue(got asdu.InformationObject, want source.Object) (float64, error) {
	var value any
	var quality asdu.Quality
	moving := false
	switch got := got.(type) {
	case asdu.SinglePoint:
		value, quality = got.Value, got.Quality
	case asdu.DoublePoint:
		value, quality, moving = got.Value == asdu.DoubleOn, got.Quality, got.Value != asdu.DoubleOn && got.Value != asdu.DoubleOff
	case asdu.StepPosition:
		value, quality, moving = got.Value, got.Quality, got.Transient
	case asdu.Bitstring32:
		value, quality = got.Value, got.Quality
	case asdu.MeasuredNormalized:
		value, quality = got.Value.Float64(), got.Quality
	case asdu.MeasuredScaled:
		value, quality = got.Value, got.Quality
	case asdu.MeasuredFloat:
		value, quality = got.Value, got.Quality
	default:
		return 0, fmt.Errorf("it is an %T, not a present value", got)
	}
	bits, isBitstring := value.(uint32)
	switch {
	case quality != 0:
		return 0, fmt.Errorf("its quality is not good: %v", quality)
	case moving:
		return 0, errors.New("it is between positions")
	case want.Bit >= 0 && !isBitstring:
		return 0, errors.New("bit needs a bitstring")
	case want.Bit >= 0:
		value = bits >> want.Bit & 1
	}
	number, err := source.Decimal(value)
	if err != nil {
		return 0, err
	}
	return want.Apply(number)
}
