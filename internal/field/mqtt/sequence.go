package mqtt

import (
	"errors"
	"math"
	"slices"
	"time"
)

// maxUnripe bounds the messages with future timestamps that are remembered for each node.
const maxUnripe = 256

var (
	errGap        = errors.New("a message of its node is missing or out of sequence")
	errBackwards  = errors.New("its node's timestamps have gone backwards")
	errOldBirth   = errors.New("its birth is stamped before the station subscribed, so it may be a copy; check that both clocks are right")
	errMayPrecede = errors.New("its node's data has the timestamp of its birth, so it may be of the life before")
	errMayBeCopy  = errors.New("its birth has no new timestamp, so it may be a copy of an old one")
)

// sequence orders a node's messages, and tells its births from copies of old ones.
//
// The rule: nothing that was sent before the latest birth is used, and a birth counts only once there is news of its life.
// Either it is news itself, or it is the only birth before the next news, which follows it in sequence and cannot follow the life before.
// Data with the birth's own timestamp counts only once a later message has followed it in sequence.
// Values and aliases show nothing, since a node may be born with any.
type sequence struct {
	history
	// passive says that the node cannot be asked for a better birth.
	passive bool
	// born is when the latest birth was sent. Any before since may have been followed by another, unseen.
	born, since time.Time
	// strayed is when the last news that came out of sequence was sent, if no metric dated it. Its life may have followed any that is older.
	strayed time.Time
	// next follows the last message. The life that gave the last news would go on with a number from lifeNext to lifeNext+spread.
	next, lifeNext, spread uint8
	// These are of the last birth. It was timely if a metric had the time of the birth, and is hopeless if no news can prove it.
	digest                                 uint32
	timely, awaitsNews, unproven, hopeless bool
	// mayPrecede says that data has come which that birth may have overtaken. If so, this life's own messages will show a gap.
	mayPrecede bool
	// unripe has the digests of messages with future timestamps, whose copies would be news once that time had come.
	unripe []uint32
}

// take must be given every message. It fails unless that is a birth or the next.
func (s *sequence) take(r *report, birthIsOwed bool) (isNews bool, err error) {
	seq, isBirth, isCopy := uint8(r.Seq), r.kind == "NBIRTH", slices.Contains(s.unripe, r.digest)
	if (r.ahead || r.isAhead(r.sent)) && !isCopy {
		s.unripe = append(s.unripe[max(0, len(s.unripe)+1-maxUnripe):], r.digest)
	}
	r.forgetAhead(&s.strayed)
	isNews = s.note(r) && !isCopy && (!r.stamped || !r.measured.Before(s.strayed))
	if err = s.check(r, isBirth); isBirth {
		s.takeBirth(r, isNews, birthIsOwed)
	} else if seq != s.next {
		s.birthSent = s.sent // It may have overtaken its birth.
		if isNews && !r.stamped {
			s.strayed = r.sent
		}
	} else if isNews && s.awaitsNews {
		s.hopeless = s.hopeless || s.unproven && seq-s.lifeNext <= s.spread
		s.awaitsNews, s.unproven = false, s.hopeless
	}
	if !r.sent.IsZero() || isBirth {
		s.mayPrecede = !isBirth && !r.sent.After(s.born) && (s.mayPrecede || r.isData())
	}
	if s.next = seq + 1; isNews {
		s.lifeNext, s.spread = s.next, 0
	} else if s.mayBeOfLastLife(r) && seq == s.lifeNext+s.spread && s.spread < math.MaxUint8 {
		s.spread++
	}
	return isNews, err
}

// mayBeOfLastLife is for a message that is no news. While a birth is on trial, that shows it to belong with that birth, unless it could never be news.
func (s *sequence) mayBeOfLastLife(r *report) bool {
	return !s.unproven || !s.awaitsNews || r.isData() && r.isHistory || r.kind == "DDEATH"
}

func (s *sequence) check(r *report, isBirth bool) error {
	if r.isAhead(r.sent) {
		return errAhead
	}
	r.forgetAhead(&s.born, &s.since)
	switch {
	case isWellBefore(r.sent, s.sent), !r.sent.IsZero() && r.sent.Before(s.born):
		return errBackwards
	case isBirth && !r.sent.IsZero() && r.sent.Before(s.since):
		return errOldBirth
	case r.Seq > math.MaxUint8, !isBirth && uint8(r.Seq) != s.next:
		return errGap
	}
	return nil
}

func (s *sequence) takeBirth(r *report, isNews, isOwed bool) {
	ties, mayBeOld := !r.sent.IsZero() && r.sent.Equal(s.born), r.sent.IsZero() && r.stamped && r.measured.Before(s.since)
	switch {
	case isNews:
		s.hopeless = mayBeOld && !isOwed // It is news only to a station that has heard so little.
	case s.passive && (!r.sent.IsZero() || r.digest == s.digest):
		// Other hosts may ask for two births at once, and no better one need ever come.
		s.hopeless = r.stamped && (r.measured.Before(s.birthMeasured) || s.timely && !ties && r.measured.Equal(s.birthMeasured))
		s.lifeNext, s.spread = uint8(r.Seq), 0
	default:
		s.hopeless = r.stamped && s.timely || ties || s.awaitsNews
	}
	if !r.isAhead(r.sent) {
		s.born = later(s.born, r.sent)
	}
	s.digest, s.birthMeasured, s.awaitsNews, s.unproven = r.digest, r.measured, true, !isNews || s.hopeless
	s.timely = isNews && !mayBeOld && !isWellBefore(r.measured, r.sent)
}

// birthWouldHelp is false while another would be no news, and spoil the proof of the last.
func (s *sequence) birthWouldHelp() bool {
	return !s.awaitsNews || s.timely || s.birthMeasured.IsZero()
}
