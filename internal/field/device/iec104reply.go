package device

import (
	"slices"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/inventory/source"
)

// subject is what a request asks an RTU for. Replies about one subject cannot be told apart but by their originator address.
type subject struct {
	common asdu.CommonAddr
	// byRead is for one address. Otherwise it is an interrogation, of any group.
	byRead  bool
	address asdu.IOA
}

func subjectFor(o source.Object) subject {
	if o.ByRead {
		return subject{asdu.CommonAddr(o.Common), true, asdu.IOA(o.Address)}
	}
	return subject{common: asdu.CommonAddr(o.Common)}
}

// subjectOf returns false for a frame that replies to no read or interrogation, such as an event.
func subjectOf(a *asdu.ASDU) (subject, bool) {
	switch {
	case a.Type == asdu.C_IC_NA_1:
		return subject{common: a.CommonAddr}, true
	case a.First() == nil || a.Type.IsFileTransfer():
		return subject{}, false
	case a.Type == asdu.C_RD_NA_1, a.Cause == asdu.CauseRequest && !a.Type.InControlDirection():
		return subject{a.CommonAddr, true, a.First().Address()}, true
	}
	// The parameters of a measured value come under its address, but are of the control direction.
	interrogated := a.Cause >= asdu.CauseInterrogatedStation && a.Cause <= asdu.CauseInterrogatedGroup16
	return subject{common: a.CommonAddr}, interrogated && !a.Type.InControlDirection()
}

func isData(a *asdu.ASDU) bool { return !a.Type.InControlDirection() }

// rtuReply gathers the latest reply among the frames about a request's subject.
type rtuReply struct {
	request *asdu.ASDU
	// cause is that of the data asked for.
	cause asdu.Cause

	confirmed bool
	// open counts the interrogations that are confirmed and not ended, other masters' included. overlaps says that
	// one has ended while another was open, and pending that the latest end was such a one.
	open              int
	overlaps, pending bool
	// opener is the originator address of the latest confirmation.
	opener uint8
	data   []*asdu.ASDU
	// last is the frame that ended the reply, or nil until one has.
	last *asdu.ASDU
}

func isRefusal(a *asdu.ASDU) bool {
	return !isData(a) && (a.Negative || a.Cause.IsUnknown() || a.Cause == asdu.CauseNotAuthorized)
}

func (r *rtuReply) add(a *asdu.ASDU) {
	switch byRead := r.request.Type == asdu.C_RD_NA_1; {
	case isRefusal(a):
		r.confirmed, r.data, r.last, r.pending = false, nil, a, false
	case byRead && isData(a):
		r.data, r.last = []*asdu.ASDU{a}, a
	case byRead: // Some RTUs confirm a read first.
	case a.Cause == asdu.CauseActivationCon:
		r.confirmed, r.data, r.last, r.opener, r.pending = true, nil, nil, a.Originator, false
		r.open++
	case a.Cause == asdu.CauseActivationTerm:
		r.terminate(a)
	case !r.confirmed: // It is the rest of an earlier reply.
	case a.Cause == r.cause && isData(a):
		r.data = append(r.data, a)
	}
}

// terminate goes on gathering after the end of another's interrogation, whose data a gateway may give after our confirmation.
func (r *rtuReply) terminate(a *asdu.ASDU) {
	if r.open = max(0, r.open-1); !r.confirmed {
		return
	}
	number := r.request.Originator
	ours, awaitsOurs := number != 0 && a.Originator == number, number != 0 && r.opener == number
	r.last, r.pending = a, !ours && (r.open > 0 || awaitsOurs)
	if r.confirmed = r.pending; r.pending {
		r.data, r.overlaps = nil, true
	}
}

// bears reports whether every frame of a whole reply has one of those originator addresses.
func (r *rtuReply) bears(originators ...uint8) bool {
	_, found := r.otherOriginator(originators...)
	return !found
}

// enclosedBy reports whether an interrogation's confirmation and termination both have that originator address.
func (r *rtuReply) enclosedBy(originator uint8) bool {
	return r.last.Cause == asdu.CauseActivationTerm && r.opener == originator && r.last.Originator == originator
}

func (r *rtuReply) otherOriginator(than ...uint8) (uint8, bool) {
	for _, a := range append(slices.Clip(r.data), r.last) {
		if !slices.Contains(than, a.Originator) {
			return a.Originator, true
		}
	}
	return 0, false
}
