package iec104

import (
	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/model/inventory/source"
)

// subject is what a request asks one RTU for.
type subject struct {
	byRead bool
	// what is an object's address for a read, and the qualifier for an interrogation.
	what uint32
}

var wholeStation = groupOf(0)

func groupOf(group int) subject { return subject{what: uint32(asdu.QOIStation) + uint32(group)} }

func subjectFor(o source.Object) subject {
	if o.ByRead {
		return subject{true, uint32(o.Address)}
	}
	return groupOf(o.Group)
}

type role uint8

const (
	command role = iota
	confirmation
	data
	termination
	refusal
)

// frame is all that an ASDU shows of the request that it belongs to.
type frame struct {
	role role
	subject
	// number is its originator address.
	number uint8
}

// frameOf returns false for an ASDU that is no part of a reply to a read or an interrogation, such as an event.
func frameOf(a *asdu.ASDU) (frame, bool) {
	f := frame{role: data, number: a.Originator}
	refuses := a.Negative || a.Cause.IsUnknown() || a.Cause == asdu.CauseNotAuthorized
	switch interrogation, is := a.First().(asdu.Interrogation); {
	case is:
		f.what = uint32(interrogation.Qualifier)
		f.role = map[asdu.Cause]role{asdu.CauseActivationCon: confirmation, asdu.CauseActivationTerm: termination}[a.Cause]
		if refuses {
			f.role = refusal
		}
		return f, f.role != command
	case a.First() == nil || a.Type.IsFileTransfer():
		return f, false
	case a.Type == asdu.C_RD_NA_1: // Some RTUs confirm a read first, which says nothing.
		f.role, f.subject = refusal, subject{true, uint32(a.First().Address())}
		return f, refuses
	case a.Type.InControlDirection(): // The parameters of a measured value come under its address.
		return f, false
	case a.Cause == asdu.CauseRequest:
		f.subject = subject{true, uint32(a.First().Address())}
		return f, true
	}
	f.what = uint32(a.Cause) // The cause of interrogated data equals the qualifier.
	return f, a.Cause >= asdu.CauseInterrogatedStation && a.Cause <= asdu.CauseInterrogatedGroup16
}

func (f frame) commandTo(common asdu.CommonAddr) *asdu.ASDU {
	a := asdu.New(asdu.CauseActivation, common, asdu.Interrogation{Qualifier: asdu.QOI(f.what)})
	if f.byRead {
		a = asdu.New(asdu.CauseRequest, common, asdu.Read{IOA: asdu.IOA(f.what)})
	}
	a.Originator = f.number
	return a
}

// debt is a request in a ledger. The zero value stands for one that could not be stored, which any reply fits.
type debt struct {
	What   uint32
	Number uint8
}

func (f frame) debt() debt { return debt{f.what, f.number} }

func (s subject) is(d debt) bool { return d.What == s.what }

// fits disregards the number, which an RTU may drop and a gateway may replace.
func (s subject) fits(d debt) bool { return s.is(d) || d == debt{} }
