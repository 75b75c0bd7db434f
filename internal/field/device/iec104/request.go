package iec104

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// repeatsWithin is the longest pause among the frames that an RTU repeats on a new connection, and before the reply that follows them.
const repeatsWithin = time.Second

var (
	errClosedByRTU = errors.New("the RTU has closed the connection")
	errSharedPoint = errors.New("another master reads this point too, and the RTU's replies do not say whose they are: leave out ask=read, since interrogations can be shared")
)

// exchange carries out one reading on the connection: it sends what the account asks for, and keeps the time.
type exchange struct {
	*outstation
	rtu         *rtu
	part, whole *line.Part
	period      time.Duration
	// sentAt is when the latest request left, and confirmed says that a frame about its subject has come since.
	began, sentAt time.Time
	confirmed     bool
	// idle is how long the RTU had rested when that request left, and repeated says that it asked for the same values again, as soon as it might.
	idle             time.Duration
	repeated, rested bool
	data             []*asdu.ASDU
	last             *asdu.ASDU
	arrived          arrived
	// markerTook is zero until a marker of a group has ended. crowded says that other replies came while one was awaited.
	markerTook time.Duration
	crowded    bool
	// guessed says that a check had to do without a marker, and that none has ended since.
	guessed bool
}

// question is what the sources of one request ask for, and what they declare between them.
type question struct {
	source.Object
	declared   source.Habits
	soleMaster bool
	period     time.Duration
}

func questionOf(objects []source.Object, period time.Duration) question {
	q := question{Object: objects[0], soleMaster: true, period: period}
	for _, object := range objects {
		q.declared, q.soleMaster = q.declared.Or(object.Habits), q.soleMaster && object.Facts.Has(source.SoleMaster)
	}
	return q
}

// reply is data that was asked for after its reading began.
type reply struct {
	data []*asdu.ASDU
	// takes is how long the next reading should hold the line. It leaves out markers, which follow a fault or a new connection, or use spare time.
	// Only one that is required as proof is counted.
	takes time.Duration
}

func (o *outstation) request(ctx context.Context, q question) (reply, error) {
	defer o.rtus.endTurn()
	o.hearHeld()
	if o.client.State() != iec104.StateStarted {
		return reply{}, line.Broken{Cause: errClosedByRTU}
	}
	x := exchange{outstation: o, rtu: o.rtus.toAsk(asdu.CommonAddr(q.Common)), part: o.parts.Get(partFor(q.Object)), whole: o.wholes.Get(q.Common), period: q.period, began: time.Now()}
	x.rtu.declared, x.rtu.soleMaster = q.declared, q.soleMaster
	s := subjectFor(q.Object)
	return x.flushed(ctx, s, func() (reply, error) { return x.read(ctx, s) })
}

func (x *exchange) read(ctx context.Context, s subject) (reply, error) {
	r, options := x.rtu, x.network.Options
	r.busy.age()
	r.checksEach = x.wantsCheck(s)
	if r.begin(s, r.declared, x.began); !r.owesForGood(s) || options.Visitor {
		return x.runPatiently(ctx)
	}
	if err := r.silence.allow(x.began, interrogationWaits*options.Wait); err != nil {
		r.reading.state = none
		return reply{}, err
	}
	owed := r.owed(s)
	got, err := x.runPatiently(ctx)
	if !r.reading.replied && r.owed(s) > owed && err != nil && !errors.Is(err, line.ErrMayBeOld) {
		r.silence = silence{r.silence.Losses + 1, time.Now()}
	}
	return got, err
}

func (x *exchange) run(ctx context.Context) (reply, error) {
	for {
		var err error
		switch x.next() {
		case finish:
			x.crossing.endReading(x.rtu.reading.state)
			return x.outcome()
		case rest:
			err = x.pause(ctx, time.Until(x.rtu.readyAt()))
		case send:
			err = x.send(ctx)
		case await:
			err = x.hearOne(ctx, x.replyDue(), x.timedOut)
		case listen:
			err = x.listen(ctx)
		}
		if _, lost := errors.AsType[line.Broken](err); lost {
			if x.rtu.cutOff(); x.rtu.Markers[groupMarker].Cut && !errors.Is(err, line.ErrLate) {
				err = line.AskAgain{Cause: err}
			}
		}
		if err != nil {
			x.rtu.reading.state = none
			return reply{}, err
		}
	}
}

// next rests once before a request, so that another master cannot keep putting it off.
func (x *exchange) next() step {
	if !x.rested && time.Now().Before(x.rtu.readyAt()) {
		x.rested = true
		return rest
	}
	r := &x.rtu.reading
	unchecked, marked := r.unchecked, r.marked
	next := x.rtu.next()
	x.guessed = x.guessed && !marked || unchecked && !r.unchecked
	return next
}

func (x *exchange) timedOut() {
	if r := x.rtu; x.repeated && !x.confirmed {
		r.pace.droppedAfter(x.idle, x.period, x.network.Options.Wait)
	}
	x.rtu.timedOut()
}

func (x *exchange) send(ctx context.Context) error {
	if err := x.rtus.save(x.rtu); err != nil {
		return err
	}
	x.sentAt, x.confirmed, x.rested, x.idle = time.Now(), false, false, min(time.Since(x.rtu.terminatedAt), time.Hour)
	x.repeated = x.rtu.reading.interrogates() && x.rtu.terminated == x.rtu.reading.subject && x.idle < x.rtu.pace.Pause+shortestPause
	return x.transmit(ctx, x.rtu.reading.last)
}

func (x *exchange) transmit(ctx context.Context, request frame) error {
	ctx, cancel := context.WithTimeout(ctx, rtuParams(x.network.Options.Wait, 0).T1)
	defer cancel()
	x.network.Requests.Add(1)
	x.crossing.send(x.rtu.common)
	if err := x.client.Send(ctx, request.commandTo(x.rtu.common)); err != nil {
		return line.Broken{Cause: err}
	}
	return nil
}

func (x *exchange) listen(ctx context.Context) error {
	until, over := x.rtu.listenUntil(x.sentAt, x.network.Options.Wait), false
	if err := x.hearOne(ctx, until, func() { over = true }); !over {
		return err
	}
	x.warnOfDebts()
	if x.rtu.listened(); until.After(x.sentAt) {
		return line.ErrMayBeOld // The line asks again, so that the value is not dated from before the wait.
	}
	return nil
}

func (x *exchange) replyDue() time.Time {
	r, wait := &x.rtu.reading, x.network.Options.Wait
	within := interrogationWaits * wait
	// An RTU may ignore a marker, so one that is not confirmed gets no more time than a read.
	if r.last.byRead || r.last.subject != r.subject && !x.confirmed {
		within = wait
	}
	if x.part.Failure != nil && !x.confirmed {
		within = min(within, x.parts.WaitFor(x.part))
	}
	if x.part.Failure == nil && !x.confirmed && !r.byRead && errors.Is(x.groups.Get(int(x.rtu.common)).Failure, line.ErrLate) {
		within = min(within, x.parts.ShortWaitFor(x.part)) // Another of its groups has just had the whole wait.
	}
	if x.whole.Failure != nil && r.last.subject != r.subject { // A gateway may confirm for a dead RTU.
		within = min(within, x.wholes.WaitFor(x.whole))
	}
	return x.sentAt.Add(within)
}

func (x *exchange) hearOne(ctx context.Context, until time.Time, otherwise func()) error {
	return x.nextFrame(ctx, until, x.hear, otherwise)
}

// nextFrame waits for a frame, and calls otherwise if none comes in time.
func (x *exchange) nextFrame(ctx context.Context, until time.Time, hear func(arrival), otherwise func()) error {
	if len(x.frames) > 0 && time.Since(until) < repeatsWithin { // A flood of frames must not keep the line for ever.
		hear(<-x.frames)
		return nil
	}
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case a := <-x.frames:
		hear(a)
	case <-timer.C:
		otherwise()
	case <-ctx.Done():
		return line.ErrLate
	case <-x.open.Done():
		if len(x.frames) == 0 {
			return line.Broken{Cause: context.Cause(x.open)}
		}
	}
	return nil
}

func (x *exchange) hear(a arrival) {
	r := &x.rtu.reading
	if x.last = a.ASDU; x.outstation.hear(a) {
		x.data = append(x.data, a.ASDU)
	}
	x.data = x.data[len(x.data)-r.kept:]
	f, _ := frameOf(a.ASDU)
	if a.CommonAddr == x.rtu.common && f.subject == r.subject && !r.byRead {
		x.arrived[f.role] = true
	}
	x.confirmed = x.confirmed || a.CommonAddr == x.rtu.common && f.subject == r.last.subject
	if x.confirmed && r.interrogates() && a.CommonAddr == x.rtu.common && (f.role == confirmation || f.role == refusal) {
		x.rtu.pace.answeredAfter(x.idle)
	}
	x.crowded = x.crowded || r.last.subject != r.subject && (a.CommonAddr != x.rtu.common || f.subject != r.last.subject)
	if ended := r.marked && f.role == termination || f.role == refusal; ended && a.CommonAddr == x.rtu.common && f.isMarkerGroup() {
		m := &x.rtu.markerTime
		x.markerTook = time.Since(x.sentAt)
		m.quickest = min(x.markerTook, cmp.Or(m.quickest, time.Hour))
	}
	if r.state == open && !r.waiting && time.Since(x.began) > 2*interrogationWaits*x.network.Options.Wait {
		r.state = tooManyOwed
	}
}

func (x *exchange) outcome() (reply, error) {
	switch r := &x.rtu.reading; r.state {
	case taken:
		x.rtu.took(r.subject, time.Since(x.sentAt))
		x.rtu.used(r.subject, time.Since(x.sentAt), x.period)
		if x.markerTook > 0 && !x.crowded {
			x.rtu.markerTime.add(x.markerTook)
		}
		x.warnOfDebts()
		got := reply{x.data, time.Since(x.sentAt) * time.Duration(1+min(x.rtu.owed(r.subject), mostRequests))}
		if !x.rtu.declared.Proves {
			return got, nil
		}
		if !r.byRead && x.rtu.mayHideAReply() {
			got.takes += x.markerTook
		}
		return got, x.rtu.unproven(x.guessed)
	case refused:
		return reply{}, &iec104.NegativeError{ASDU: x.last}
	case silent:
		return reply{}, x.arrived.late()
	case sharedPoint:
		return reply{}, errSharedPoint
	case tooManyOwed:
		return reply{}, x.owedError()
	default:
		panic("a reading has finished with no outcome")
	}
}

func (x *exchange) owedError() error {
	return fmt.Errorf("the RTU has left requests unfinished, and nothing shows that they are lost: "+
		"write overlap=restart in its sources if it restarts an interrogation when another comes, or refusals=queued if its refusals never overtake its data, "+
		"or else restart it and its gateway and delete %s", x.rtus.path(x.rtu))
}

func (x *exchange) warnOfDebts() {
	if x.rtu.keepsRepeating() {
		slog.Warn("readings of an RTU take extra requests or waits", "rtu", x.address, "common_address", x.rtu.common, "cause", x.owedError())
	}
}
