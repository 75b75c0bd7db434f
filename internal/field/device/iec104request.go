package device

import (
	"context"
	"errors"
	"time"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/inventory/source"
)

// repeatsWithin is the longest pause among the frames that an RTU repeats on a new connection, and before the reply that follows them.
const repeatsWithin = time.Second

var errClosedByRTU = errors.New("the RTU has closed the connection")

// rtuDoubts is where an old reply may come before the next request's. An RTU repeats unacknowledged frames on its next connection,
// and a gateway passes a late reply to whoever is connected.
//
// A request in doubt has a number as its originator address, and a reply that bears it ends the doubt. Many RTUs give 0 instead,
// or an address of their own. Their replies are discarded until they have been silent for a while, and the request is made again.
type rtuDoubts struct {
	// The values are how long that silence must be. line is for every subject.
	line      time.Duration
	bySubject map[subject]time.Duration
	// shared is the subjects of which a frame has come unasked, as when an RTU passes on another master's interrogation.
	shared map[subject]bool
	// open counts the interrogations that were confirmed unasked, and have not ended.
	open   map[subject]int
	number uint8
	// own is the originator address that each RTU gives instead of ours, if it is not 0.
	own map[asdu.CommonAddr]uint8
	// unnumbered is the RTUs whose last numbered request failed, perhaps for its number.
	unnumbered map[asdu.CommonAddr]bool
	// awaited has the numbers that have yet to come back in data. Once one has, its RTU's silence ends no doubt,
	// and trusted counts the replies without a number that it takes to change that.
	awaited map[uint8]asdu.CommonAddr
	trusted map[asdu.CommonAddr]int
}

// trustedFor allows for the late replies to requests that had no number, and for an RTU that is replaced.
const trustedFor = 3

func (d *rtuDoubts) note(a *asdu.ASDU) {
	if common, ours := d.awaited[a.Originator]; ours && common == a.CommonAddr && isData(a) {
		delete(d.awaited, a.Originator)
		d.trusted[common] = trustedFor
	}
}

func (d *rtuDoubts) raise(s subject, silence time.Duration) {
	d.bySubject[s] = max(d.bySubject[s], silence)
}

// begin returns the silence that a request needs, which is zero if it is not in doubt, and its originator address.
func (d *rtuDoubts) begin(s subject) (silence time.Duration, originator uint8) {
	if silence = max(d.line, d.bySubject[s]); d.shared[s] {
		silence = max(silence, repeatsWithin)
	}
	if silence == 0 || d.unnumbered[s.common] && d.trusted[s.common] == 0 {
		return silence, 0
	}
	for d.number++; d.number == 0 || d.number == d.own[s.common]; {
		d.number++
	}
	d.awaited[d.number] = s.common
	return silence, d.number
}

// owed reports whether a reply to a request of ours, or of an earlier connection, may still come.
func (d *rtuDoubts) owed(s subject) bool { return d.line > 0 || d.bySubject[s] > 0 }

func (d *rtuDoubts) end(s subject) { d.line, d.bySubject[s], d.shared[s] = 0, 0, false }

// request returns the data frames of its own reply.
func (o *outstation) request(ctx context.Context, object source.Object) ([]*asdu.ASDU, error) {
	if o.client.State() != iec104.StateStarted {
		return nil, broken{errClosedByRTU}
	}
	for range len(o.frames) {
		o.skip(<-o.frames)
	}
	wait, common := o.network.options.Wait, asdu.CommonAddr(object.Common)
	qualifier, within := asdu.QOIStation+asdu.QOI(object.Group), interrogationWaits*wait
	reply := &rtuReply{request: asdu.New(asdu.CauseActivation, common, asdu.Interrogation{Qualifier: qualifier}), cause: qualifier.Cause()}
	if object.ByRead {
		reply.request, within = asdu.New(asdu.CauseRequest, common, asdu.Read{IOA: asdu.IOA(object.Address)}), wait
	}
	s := subjectFor(object)
	silence, number := o.doubts.begin(s)
	reply.request.Originator, reply.open = number, o.doubts.open[s]
	delete(o.doubts.open, s)
	o.network.requests.Add(1)
	sure, err := o.await(ctx, reply, silence, within)
	refused := err == nil && isRefusal(reply.last)
	o.doubts.unnumbered[common] = number != 0 && (err != nil || refused)
	switch {
	case err != nil:
		o.doubts.raise(s, wait)
		return nil, err
	case refused:
		// A refusal can overtake old data, so it ends no doubt.
		return nil, &iec104.NegativeError{ASDU: reply.last}
	case !sure && o.doubts.trusted[common] > 0:
		o.doubts.trusted[common]--
		o.doubts.raise(s, max(silence, repeatsWithin))
		return nil, errMayBeOld
	}
	o.doubts.end(s)
	if !sure {
		o.doubts.own[common], _ = reply.otherOriginator(0, number)
		return nil, errMayBeOld
	}
	// Another master's interrogation may have begun during ours, and its data is still to come.
	o.doubts.open[s], o.doubts.shared[s] = reply.open, reply.open > 0
	return reply.data, nil
}

// await sends a request. It returns once a whole reply is surely its own, or has been followed by the silence.
func (o *outstation) await(ctx context.Context, reply *rtuReply, silence, within time.Duration) (sure bool, err error) {
	s, _ := subjectOf(reply.request)
	sentAt, number := time.Now(), reply.request.Originator
	ctx, cancel := context.WithTimeout(ctx, within+interrogationWaits*silence+repeatsWithin)
	defer cancel()
	if err := o.client.Send(ctx, reply.request); err != nil {
		return false, broken{err}
	}
	firstWithin := within
	if p := o.subjects.get(s); p.failure != nil {
		firstWithin = min(within, o.subjects.waitFor(p))
	}
	timer := time.NewTimer(firstWithin)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return false, errLate
		case <-timer.C:
			if reply.last == nil {
				return false, errLate
			}
			return false, nil
		case <-o.open.Done():
			if len(o.frames) > 0 {
				continue
			}
			return false, broken{context.Cause(o.open)}
		case a := <-o.frames:
			if about, _ := subjectOf(a); about != s {
				o.skip(a)
				continue
			}
			o.doubts.note(a)
			last := reply.last
			// The RTU has ended our own reply, so all that it owed has come. What follows is cyclic, and may never pause.
			if reply.add(a); last != nil && last == reply.last && number != 0 && reply.enclosedBy(number) && len(reply.data) > 0 {
				continue
			}
		}
		switch {
		case reply.last == nil:
			timer.Reset(max(silence, within-time.Since(sentAt)))
		case reply.pending:
			timer.Reset(o.network.options.Wait)
		case number != 0 && reply.bears(number), silence == 0 && !reply.overlaps && reply.bears(0, o.doubts.own[s.common]):
			return true, nil
		case number != 0 && !o.doubts.owed(s) && reply.enclosedBy(number):
			return true, nil
		default:
			silence = max(silence, repeatsWithin)
			timer.Reset(silence)
		}
	}
}

// skip drops a frame that no open request asked for. More of its reply may follow.
func (o *outstation) skip(a *asdu.ASDU) {
	o.doubts.note(a)
	s, _ := subjectOf(a)
	switch _, asked := o.doubts.bySubject[s]; {
	case !asked, isRefusal(a):
	case isData(a):
		o.doubts.shared[s] = true
	case a.Type == asdu.C_IC_NA_1 && a.Cause == asdu.CauseActivationCon:
		o.doubts.shared[s] = true
		o.doubts.open[s]++
	case a.Cause == asdu.CauseActivationTerm:
		o.doubts.open[s] = max(0, o.doubts.open[s]-1)
	}
	if p := o.subjects.byID[s]; p != nil && p.failure != nil {
		p.repliedLate()
	}
}
