package iec104

import "errors"

var (
	errUnproven = errors.New("the RTU neither answers an interrogation of group 16 nor gives back originator addresses, as proof=required needs: " +
		"have it do either, or state sole_master instead")
	errUnprovenRead = errors.New("the RTU's reply to a read lacks its originator address, as proof=required needs: leave out ask=read")
)

// mayMeetAnother reports whether another master's reply must be feared. One that was seen outweighs the statement that there is none.
func (r *rtu) mayMeetAnother() bool { return !r.soleMaster || r.Masters }

// wantsCheck reports whether a reading of s is to be checked for such a reply, if no number can tell it from ours.
// A bare source goes without on a full line.
func (x *exchange) wantsCheck(s subject) bool {
	switch r := x.rtu; {
	case s.byRead:
		return false
	case r.declared.Proves:
		return true
	default:
		return r.mayMeetAnother() && r.busy.worthWaiting(x.period, x.network.Options.Wait) && x.rtus.loadWithChecks() <= r.roomForChecks()
	}
}

// unproven returns why the reply that was taken might be another master's, or nil if a number or a marker rules that out.
// guessed says that it only came second, which gets past no more than one such reply.
func (a *account) unproven(guessed bool) error {
	if a.reading.byRead {
		if a.Echoes.of(frame{role: data, subject: a.reading.subject}).Left == 0 || a.misnumbers() {
			return errUnprovenRead
		}
		return nil
	}
	if !guessed || !a.mayHideAReply() {
		return nil
	}
	// Nothing but a marker can help, so each reading tries one, however many have been missed.
	a.unsure, a.Markers[groupMarker].Misses = true, 0
	return errUnproven
}

func isUnproven(err error) bool {
	return errors.Is(err, errUnproven) || errors.Is(err, errUnprovenRead)
}
