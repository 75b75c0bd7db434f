package iec104

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"sync/atomic"
	"time"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/client"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

const (
	// interrogationWaits is how many times Options.Wait an interrogation may take, since a large one has many frames.
	interrogationWaits = 3
	// framesHeld is how many frames may wait to be looked at. Any more are dropped until the next turn, which then begins as on a new connection.
	framesHeld = 4096
)

// outstation is the connection to one RTU, or to a gateway with one at each common address.
// It takes values only from the replies to its own reads and interrogations.
// Events are acknowledged and dropped: replies overtake them, a full queue loses them silently, and a reconnect repeats them.
type outstation struct {
	network *line.Network
	address string
	guard   *line.MasterGuard
	parts   *line.Parts[part]
	// wholes rests an RTU that is dead, however many parts it has.
	wholes *line.Parts[int]
	// groups gives the failing groups of an RTU one rest between them, while it answers nothing.
	groups *line.Parts[int]
	rtus   *rtus

	client *client.Client
	// frames has those that reply to some request.
	frames     chan arrival
	crossing   crossing
	overflowed atomic.Bool
	// open ends with the connection, and has the cause.
	open context.Context
	// answeredAt is when the connection was made, or last gave a reply.
	answeredAt time.Time
}

// part is what rests when it keeps failing: one RTU's interrogations of one group, or its reads of one point.
type part struct {
	common asdu.CommonAddr
	subject
}

func partFor(o source.Object) part { return part{asdu.CommonAddr(o.Common), subjectFor(o)} }

// Speak is the line.Speaker of this protocol.
func Speak(n *line.Network, to source.Line) (line.Protocol, *line.Lock) {
	o := to.(source.Outstation)
	lock := line.NewLock(n, o.Address)
	return &outstation{
		network: n, address: o.Address, guard: line.NewMasterGuard(o.Address, n),
		parts: line.NewParts[part](interrogationWaits * n.Options.Wait), wholes: line.NewParts[int](interrogationWaits * n.Options.Wait),
		groups: line.NewParts[int](interrogationWaits * n.Options.Wait), rtus: newRTUs(line.NewRecord(n, lock, o.Address)),
	}, lock
}

// rtuParams acknowledges every frame, which suits any k of the RTU's. With a testAfter of 0 it sends no test frames:
// t1 finds a dead link at the next request. It is never below the standard's, since a peer with nothing to send
// acknowledges only after its t2, which is 10 s by the standard.
func rtuParams(wait, testAfter time.Duration) apci.Params {
	return apci.Params{W: 1, T1: max(wait, apci.DefaultParams().T1), T2: wait / 2, T3: testAfter}
}

type dialerFunc func(ctx context.Context, address string) (net.Conn, error)

func (f dialerFunc) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return f(ctx, address)
}

func (o *outstation) Connect(ctx context.Context) error {
	if err := o.guard.Allow(); err != nil {
		return err
	}
	o.hearHeld()
	o.rtus.noteCutByTrial()
	o.rtus.endTurn()
	frames, received := make(chan arrival, framesHeld), new(counts)
	open, lose := context.WithCancelCause(context.Background())
	c, err := client.New(o.address,
		client.WithDialer(dialerFunc(func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := o.network.DialCounted(ctx, address)
			if err == nil {
				o.guard.Accepted()
			}
			return conn, err
		})),
		client.WithParams(rtuParams(o.network.Options.Wait, o.guard.TestAfter())),
		client.WithMetrics(received),
		client.WithHandler(client.HandlerFunc(func(a *asdu.ASDU) {
			next := arrival{a, received.next()}
			switch _, replies := frameOf(a); {
			case !replies:
			case len(frames) == cap(frames):
				o.overflowed.Store(true)
			case !o.overflowed.Load():
				frames <- next
			}
		})),
		client.WithStateHandler(func(state iec104.State, cause error) {
			if state != iec104.StateDisconnected {
				return
			}
			timedOut := errors.Is(cause, iec104.ErrTimeout) || errors.Is(cause, context.DeadlineExceeded)
			o.guard.Ended(cause != nil && !timedOut)
			if timedOut {
				lose(line.ErrLate)
			}
			lose(errClosedByRTU)
		}))
	if err != nil {
		lose(err)
		return err
	}
	if err = c.Connect(ctx); err == nil {
		err = o.guard.Started()
	}
	if err != nil {
		_ = c.Close()
		return err
	}
	o.client, o.frames, o.open, o.answeredAt, o.crossing = c, frames, open, time.Now(), crossing{}
	o.rtus.missedFrames()
	go o.guard.WatchApproval(open, func() { _ = c.Close() })
	return nil
}

func (o *outstation) HangUp() { _ = o.client.Close() }

// Follow keeps a check and a station from taking each other for a SCADA. Within a redundancy group, each ends the other's connection.
// The frames that came meanwhile are dropped, since the other process may have put the same ones in the record.
func (o *outstation) Follow(visit bool) bool {
	o.parts.Shared()
	o.wholes.Shared()
	o.groups.Shared()
	if len(o.frames) > 0 || o.rtus.anyOwes() {
		o.rtus.missedFrames()
	}
	for range len(o.frames) {
		<-o.frames
	}
	if visit {
		o.frames = nil
		o.guard.Excuse()
	}
	return visit
}

// hearHeld takes the frames that have come since the last turn.
func (o *outstation) hearHeld() {
	for range len(o.frames) {
		o.hear(<-o.frames)
	}
	if o.overflowed.Swap(false) {
		o.rtus.missedFrames()
	}
}

// hear reports whether an ASDU is data to keep for the reading in hand.
func (o *outstation) hear(a arrival) (keep bool) {
	f, _ := frameOf(a.ASDU)
	if r := o.rtus.byCommon[a.CommonAddr]; r != nil && f.subject == noObject {
		r.flush.answered()
	}
	p := o.parts.ByID[part{a.CommonAddr, f.subject}]
	if p == nil && f.byRead {
		return false
	}
	if p != nil && p.Failure != nil && f.role != refusal {
		p.RepliedLate()
	}
	if whole := o.wholes.ByID[int(a.CommonAddr)]; whole != nil && whole.Failure != nil && f.role == termination {
		whole.RepliedLate()
	}
	r := o.rtus.get(a.CommonAddr)
	if f.role == data || f.role == termination { // A gateway may confirm and refuse by itself.
		r.silence = silence{}
	}
	if f.role == termination {
		r.terminatedAt, r.terminated = time.Now(), f.subject
	}
	sure, crossed := !r.unsure, o.crossing.crossed(a, r.reading.mayBeginWith(f))
	if keep = r.hear(f, crossed, time.Now()); sure && r.unsure {
		r.unsureSince = time.Now()
	}
	return keep
}

func (o *outstation) Prepare(request *source.Request) line.Asker {
	objects := line.SourcesOf[source.Object](request)
	return func(ctx context.Context, readings []line.Reading) error {
		q := questionOf(objects, periodOf(request))
		q.soleMaster = q.soleMaster && !line.IsWary(ctx)
		got, err := o.requestUnlessResting(ctx, q)
		if err != nil {
			return err
		}
		// A frame that could not be decoded is not among them, so its points stay unknown.
		found, ambiguous := map[asdu.IOA]asdu.InformationObject{}, map[asdu.IOA]bool{}
		for _, a := range got.data {
			for _, object := range a.Objects {
				if at := object.Address(); !a.Test && !a.Negative {
					ambiguous[at] = ambiguous[at] || found[at] != nil && reflect.TypeOf(found[at]) != reflect.TypeOf(object)
					found[at] = object
				}
			}
		}
		for i, object := range objects {
			if at := asdu.IOA(object.Address); ambiguous[at] {
				readings[i] = line.Unknown(errTwoTypes)
			} else if found[at] != nil {
				readings[i] = objectReading(found[at], object)
			}
			readings[i].Takes = got.takes
		}
		return nil
	}
}

var errTwoTypes = errors.New("the RTU gives points of two types at this address")

// requestUnlessResting keeps the connection after a timeout while any RTU answers on it.
func (o *outstation) requestUnlessResting(ctx context.Context, q question) (reply, error) {
	p, whole, began := o.parts.Get(partFor(q.Object)), o.wholes.Get(q.Common), time.Now()
	if err := cmp.Or(p.Resting(), whole.Resting()); err != nil {
		return reply{}, err
	}
	groups, interrogates := o.groups.Get(q.Common), !q.ByRead
	if interrogates && groups.Resting() != nil && o.parts.MayShareARest(p) {
		return reply{}, p.Failure
	}
	failed := func(cause error) {
		if o.parts.Failed(p, cause, began); interrogates {
			o.groups.Failed(groups, cause, began)
		}
	}
	got, err := o.request(ctx, q)
	if errors.Is(err, errLeftAlone) {
		return got, err
	}
	o.guard.Used()
	_, refused := errors.AsType[*iec104.NegativeError](err)
	switch _, lost := errors.AsType[line.Broken](err); {
	case lost:
	case refused, isUnproven(err): // A gateway may hold the line for its whole timeout before it refuses for a dead RTU.
		o.answeredAt = time.Now()
		failed(err)
		o.wholes.Answered(whole, began)
		p.RepliedLate() // A shorter wait would miss the next refusal, and leave a debt.
	case errors.Is(err, line.ErrMayBeOld): // The time that it took was ours.
		o.answeredAt = time.Now()
	case !errors.Is(err, line.ErrLate):
		o.answeredAt = time.Now()
		if err == nil { // The wait for an ignored marker does not make it a slow part.
			began = o.answeredAt.Add(-got.takes)
		}
		o.parts.Answered(p, began)
		o.groups.Answered(groups, began)
		o.wholes.Answered(whole, began)
	default:
		if o.rtus.byCommon[asdu.CommonAddr(q.Common)].missedMarker() {
			o.wholes.Failed(whole, err, began)
		} else {
			failed(err)
		}
		if time.Since(o.answeredAt) > (interrogationWaits+1)*o.network.Options.Wait {
			err = line.Broken{Cause: err}
		}
	}
	return got, err
}

// objectReading ignores time tags, since an RTU's clock is often unset.
func objectReading(got asdu.InformationObject, want source.Object) line.Reading {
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
		return line.Unknown(fmt.Errorf("it is an %T, not a present value", got))
	}
	bits, isBitstring := value.(uint32)
	switch {
	case quality != 0:
		return line.Unknown(fmt.Errorf("its quality is not good: %v", quality))
	case moving:
		return line.Unknown(errors.New("it is between positions"))
	case want.Bit >= 0 && !isBitstring:
		return line.Unknown(errors.New("bit needs a bitstring"))
	case want.Bit >= 0:
		value = bits >> want.Bit & 1
	}
	r := line.Scaled(value, want.Scaling)
	if _, normalized := got.(asdu.MeasuredNormalized); normalized {
		r.Step = want.Step() / (1 << 15)
	}
	return r
}
