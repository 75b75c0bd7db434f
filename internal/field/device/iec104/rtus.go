package iec104

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
)

// repeatsToWarn is how many readings debts must make dear before the log says so.
const repeatsToWarn = 4

// rtu is the account of one common address, and the times that its waits go by.
type rtu struct {
	*account
	common asdu.CommonAddr
	// slowest is the longest that the reply to an interrogation, and to a read, has taken. It is zero before the first.
	slowest    [2]time.Duration
	markerTime markerTime
	busy       busy
	pace       pace
	flush      flush
	// terminatedAt is when it last ended an interrogation, which was of terminated.
	terminatedAt time.Time
	terminated   subject
	uses         map[subject]use
	// unsureSince is the last time at which a request that no ledger lists may have been made.
	unsureSince time.Time
	// soleMaster says that all the sources of its latest reading state that.
	soleMaster bool
	// asked says that this process reads it, so that it has a record.
	asked   bool
	repeats uint64
	// secured is the count of silences at the end of its last turn.
	secured uint64
	silence silence
}

func (r *rtu) slowestOf(s subject) *time.Duration {
	if s.byRead {
		return &r.slowest[1]
	}
	return &r.slowest[0]
}

func (r *rtu) took(s subject, took time.Duration) {
	*r.slowestOf(s) = max(*r.slowestOf(s), took.Round(time.Millisecond), time.Millisecond)
}

// listenUntil is when the true reply to a request would have come, if the one in hand were another's.
func (r *rtu) listenUntil(sentAt time.Time, wait time.Duration) time.Time {
	s, lag := r.reading.subject, wait
	slowest := *r.slowestOf(s)
	if slowest > 0 {
		lag = max(repeatsWithin, min(2*slowest, wait))
	}
	switch {
	case r.reading.numbered && r.reading.passedOver > r.owedUpTo(r.reading.last):
		// The true reply may have come under a later master's number, and only that master's reply can show it.
		return sentAt.Add(2 * wait)
	case r.owed(s) > 0 && r.reading.numbered:
		return sentAt.Add(wait)
	case sentAt.Sub(r.unsureSince) >= lag:
		return sentAt
	case slowest > 0 && r.reading.numbered && !r.Masters: // Only repeated frames are in doubt, and they have older numbers.
		return sentAt
	}
	return sentAt.Add(lag)
}

// keepsRepeating counts the readings that debts have made dear, and holds ever more rarely.
func (r *rtu) keepsRepeating() bool {
	if r.owed(r.reading.subject) == 0 || r.Markers[groupMarker].Served {
		return false
	}
	r.repeats++
	return r.repeats == repeatsToWarn || rarely(r.repeats)
}

// rtus is the RTUs at one network address, and their records in the device folder.
type rtus struct {
	record   *line.Record
	byCommon map[asdu.CommonAddr]*rtu
	// inUse has those whose records were loaded in this turn on the line.
	inUse map[*rtu]bool
	// listeningSince is the time from which no frame has been missed.
	listeningSince time.Time
	// firstNumber is random, since an RTU may repeat the last reply to an earlier process.
	firstNumber uint8
	// cutByTrial says that the trial of a flush may have ended a connection.
	cutByTrial bool
}

// stored is an RTU's record.
type stored struct {
	books
	Slowest [2]time.Duration
	Silence silence `json:",omitzero"`
	Pace    pace    `json:",omitzero"`
}

func newRTUs(record *line.Record) *rtus {
	return &rtus{record: record, byCommon: map[asdu.CommonAddr]*rtu{}, inUse: map[*rtu]bool{}, firstNumber: uint8(rand.Uint32())}
}

func (r *rtu) key() string { return "rtu-" + strconv.Itoa(int(r.common)) }

func (s *rtus) path(r *rtu) string { return s.record.Path(r.key()) }

// get also follows the RTUs that only other masters have asked so far.
func (s *rtus) get(common asdu.CommonAddr) *rtu {
	r := s.byCommon[common]
	if r == nil {
		r = &rtu{account: newAccount(s.firstNumber), common: common, uses: map[subject]use{}, unsureSince: s.listeningSince}
		s.byCommon[common] = r
	}
	if r.asked && !s.inUse[r] {
		var record stored
		unlisted, found := s.record.Load(r.key(), &record)
		if !found {
			record, r.unsure = stored{}, true
		}
		record.Interrogations.OweMany(debt{}, unlisted)
		record.Reads.OweMany(debt{}, unlisted)
		r.books, r.slowest, r.silence, r.pace, s.inUse[r] = record.books, record.Slowest, record.Silence, record.Pace, true
	}
	return r
}

func (s *rtus) toAsk(common asdu.CommonAddr) *rtu {
	if r := s.get(common); !r.asked {
		if r.asked = true; r.mostOwed() > 0 { // The record, which is about to replace the books, does not have those.
			r.unsureSince = time.Now()
		}
		masters := r.Masters
		s.get(common)
		r.Masters = r.Masters || masters
	}
	return s.byCommon[common]
}

func (s *rtus) save(r *rtu) error {
	return s.record.Save(r.key(), stored{r.books, r.slowest, r.silence, r.pace}, r.mostOwed())
}

func (s *rtus) endTurn() {
	for r := range s.inUse {
		_ = s.save(r) // It fails only if the line was taken, which the line finds for itself.
		if r.reading.state == silent && r.silences != r.secured {
			s.record.Secure(r.key(), int(r.silences))
		}
		r.secured = r.silences
	}
	clear(s.inUse)
}

func (s *rtus) missedFrames() {
	s.listeningSince = time.Now()
	for _, r := range s.byCommon {
		r.missedFrames()
		r.unsureSince, r.flush.owed = s.listeningSince, 0
	}
}

func (s *rtus) anyOwes() bool {
	for _, r := range s.byCommon {
		if r.mostOwed() > 0 {
			return true
		}
	}
	return false
}
