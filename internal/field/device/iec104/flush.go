package iec104

import (
	"cmp"
	"context"
	"errors"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
)

// flushTrialEvery is long, since an RTU may log such a read.
const flushTrialEvery = time.Hour

// flushProbation is how long from the first trial a lost interrogation or connection is put down to the flushes.
const flushProbation = 10 * time.Second

// restAfterFlush is for an RTU that drops what comes just after a read. Each dropped interrogation is a debt.
const restAfterFlush = 50 * time.Millisecond

// noObject is the read of an address that no point can have, so its refusal is no source's reply and needs no ledger.
var noObject = subject{byRead: true}

// flush is for an RTU that answers no marker. Its refusal of noObject follows the confirmations that wait inside it,
// however many they are, and so has the ledger list them. No reply is trusted because of it.
type flush struct {
	// tries is how many more readings may fail after one. It is zero until a trial is answered.
	tries int
	// onTrial says that the latest was not waited for, and proven that one has led to a value since the last trial.
	onTrial, proven bool
	owed            int
	// harmless says that one has led to a value after flushProbation, and harmful that a reading was lost before that.
	harmless, harmful           bool
	firstAt, sentAt, answeredAt time.Time
	// usual is the quicker of the last two, so that a stall does not turn them off.
	usual, latest time.Duration
}

func (f *flush) answered() {
	if f.onTrial {
		f.onTrial, f.tries = false, missesAllowed
	}
	f.owed, f.answeredAt = max(0, f.owed-1), time.Now()
}

func (f *flush) isOnProbation() bool { return f.tries > 0 && !f.harmless }

// needsFlush leaves out an RTU that is busy after a request, which might then drop the interrogation.
// A flush proves nothing, so it is of no use where proof is required.
func (r *rtu) needsFlush(s subject) bool {
	return !s.byRead && !r.declared.Proves && (r.Masters || r.declared.Restarts && !r.soleMaster) && r.mayHideAReply() && !r.Markers[groupMarker].Answered && r.pace.Pause == 0 && r.busy.latest == 0
}

// noteCutByTrial is for a new connection. A gateway that closed one for each RTU's trial would be left alone for ever longer.
func (s *rtus) noteCutByTrial() {
	for _, r := range s.byCommon {
		if f := &r.flush; f.onTrial && f.owed > 0 || f.isOnProbation() {
			s.cutByTrial, f.tries = true, 0
		}
	}
}

// flushed makes a reading after a flush if the RTU answers those. Otherwise a trial may follow, which nothing waits for.
func (x *exchange) flushed(ctx context.Context, s subject, read func() (reply, error)) (reply, error) {
	f := &x.rtu.flush
	due := time.Since(f.sentAt) > flushTrialEvery
	flushes := f.tries > 0 && x.rtu.needsFlush(s) && (due || x.rtus.loadWithFlushes() <= mostLoad)
	if flushes {
		f.tries--
		if err := x.awaitFlush(ctx); err != nil {
			x.rtu.reading.state = none
			return reply{}, err
		}
	}
	if rest := restAfterFlush - min(time.Since(f.sentAt), time.Since(f.answeredAt)); rest > 0 {
		clock.Sleep(ctx, rest)
		x.hearHeld()
	}
	got, err := read()
	if err != nil {
		if f.isOnProbation() && errors.Is(err, line.ErrLate) {
			f.tries, f.harmful = 0, true
		}
		return got, err
	}
	switch f.owed = 0; { // No interrogation ends before an earlier read.
	case flushes:
		f.tries, f.proven, f.harmless = missesAllowed, true, f.sentAt.Sub(f.firstAt) > flushProbation
	case f.tries == 0 && !f.harmful && (due || f.proven) && x.rtu.needsFlush(s) && !x.network.Options.Visitor && !x.rtus.cutByTrial:
		f.onTrial, f.proven, f.firstAt = true, false, cmp.Or(f.firstAt, time.Now())
		_ = x.sendFlush(ctx) // The next turn finds a lost connection.
	}
	return got, nil
}

func (x *exchange) sendFlush(ctx context.Context) error {
	r := x.rtu
	r.flush.owed, r.flush.sentAt = r.flush.owed+1, time.Now()
	r.noteLatest(noObject)
	return x.transmit(ctx, frame{subject: noObject})
}

// awaitFlush takes an earlier one for lost if it stays unanswered while the RTU answers another.
func (x *exchange) awaitFlush(ctx context.Context) error {
	f, err := &x.rtu.flush, x.sendFlush(ctx)
	owed, until := f.owed, f.sentAt.Add(min(x.network.Options.Wait, x.parts.WaitFor(x.part)))
	for over := false; f.owed > 0 && !over && err == nil; {
		err = x.nextFrame(ctx, until, func(a arrival) { x.outstation.hear(a) }, func() { over = true })
	}
	switch {
	case err != nil:
		return err
	case f.owed == owed:
		return line.ErrLate
	case f.owed == 0:
		took := time.Since(f.sentAt)
		f.usual, f.latest = min(took, f.latest), took
	}
	return nil
}
