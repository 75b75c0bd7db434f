package record

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// Every server ends a block at each multiple of closeEvery on the wall clock, and writes it once it has had time
	// to hear from the others. The two together are the most that a crash of the server loses.
	closeEvery, hearing = 1800 * time.Millisecond, 200 * time.Millisecond
	// A segment is small enough to decode at once, as a summary that begins inside one must.
	mostSegmentBytes = 4 << 20
	// A block of blockBytes is written early. Gathering and encoding a larger one stalls a server that is flooded.
	blockBytes = 8 << 20
	// mostWaitingBytes holds about 120,000 replies.
	mostWaitingBytes = 64 << 20
)

// Log is one server's records. It is safe for concurrent use.
type Log struct {
	// Owed gives the time of the oldest reply that may yet be added, or zero. Set it before Run.
	Owed func() time.Time

	dir                    string
	maxBytes, segmentBytes int64
	beganMs, lost          atomic.Int64

	// adding is never held across I/O, so a slow disk cannot delay a reply.
	adding       sync.Mutex
	waiting      []Record
	waitingBytes int
	full         chan struct{}
	// missed spans the lost records that are in no gap yet.
	missed span
	// unsynced is what the last segment has gained since it was synced.
	unsynced unsynced

	// writing is held from taking the waiting records until they can be read from the disk. It is a channel, so that a search can give up.
	writing  chan struct{}
	segments []segment
	next     int
	// open counts the last segment while that takes more blocks, and is otherwise nil.
	open *Tally
	// index is that of the same segment.
	index index
	// spare is the last block's memory, for the next but one.
	spare     []Record
	lastCount int
	start     start
	// stoppedMs is when the start before this one ended in order, or zero.
	stoppedMs int64
	lastOwed  time.Time

	// searching lets one lengthy search run at a time.
	searching chan struct{}
	// settled, unless it is nil, is closed once the log knows which starts it has missed.
	settled chan struct{}
}

// Open returns the log kept in dir. With a bound of zero it keeps nothing.
func Open(dir string, maxBytes int64) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	movedAt := MovedAt(dir)
	segments, next, err := loadSegments(dir)
	if err != nil {
		return nil, err
	}
	l := &Log{
		dir: dir, maxBytes: maxBytes, segmentBytes: min(mostSegmentBytes, maxBytes/8), segments: segments, next: next,
		missed: noSpan, writing: make(chan struct{}, 1), searching: make(chan struct{}, 1), full: make(chan struct{}, 1),
	}
	l.Owed = func() time.Time { return time.Time{} }
	l.start = start{at: clock.Now(), wallMs: time.Now().UnixMilli()}
	warnOf(l.noteBeginning())
	warnOf(l.admitCopy())
	l.AdmitMove(movedAt)
	warnOf(l.admitUnfinished())
	return l, nil
}

func warnOf(err error) {
	if err != nil {
		slog.Warn("cannot write the record of replies", "cause", err)
	}
}

// Add never waits. If the disk has fallen too far behind, the record is lost and counted.
func (l *Log) Add(r *Record) {
	if l.maxBytes == 0 {
		return
	}
	l.adding.Lock()
	defer l.adding.Unlock()
	if l.waitingBytes >= mostWaitingBytes {
		own, _ := r.span()
		l.missed = l.missed.with(own)
		l.lost.Add(int64(1 + r.Repeats))
		return
	}
	if l.waiting, l.waitingBytes = append(l.waiting, *r), l.waitingBytes+r.bytes(); l.waitingBytes >= blockBytes {
		select {
		case l.full <- struct{}{}:
		default:
		}
	}
}

// Lost counts the replies that this start of the server could not record.
func (l *Log) Lost() int64 { return l.lost.Load() }

// Accountant sees each record once before it is written.
type Accountant interface {
	// Early takes a block that filled before its time.
	Early(records []Record)
	// Close takes the rest, at the same moment on every server. What it returns may change them, after the hearing.
	Close(records []Record) (complete func([]Record))
}

// Run writes the records now and then, and once more when ctx ends.
func (l *Log) Run(ctx context.Context, accountant Accountant) {
	warnOf(l.noteUnfinished())
	finishSyncing := l.keepSyncing()
	for due, last := nextClose(), false; l.maxBytes > 0 && !last; {
		count, complete := math.MaxInt, accountant.Early
		select {
		case <-ctx.Done():
			last = true
		case <-l.full:
		case <-due:
			l.adding.Lock()
			waiting := l.waiting // Add only appends.
			l.adding.Unlock()
			count, complete = len(waiting), accountant.Close(waiting)
			clock.Sleep(ctx, hearing)
			due = nextClose()
		}
		warnOf(errors.Join(l.noteUnfinished(), l.noteOwed(), l.write(count, complete)))
	}
	if finishSyncing(); l.maxBytes > 0 {
		warnOf(l.write(math.MaxInt, accountant.Early)) // The last sync may have left a gap.
		l.sync()
		warnOf(l.noteFinished())
	}
}

// Stretch numbers the block that ends at about this time.
func Stretch(now time.Time) int64 { return now.Round(closeEvery).UnixMilli() }

func nextClose() <-chan time.Time {
	return time.After(time.Until(time.Now().Truncate(closeEvery).Add(closeEvery)))
}

// write takes up to count of the waiting records.
func (l *Log) write(count int, complete func([]Record)) error {
	l.writing <- struct{}{}
	defer func() { <-l.writing }()
	err := errors.Join(l.saveGaps(), l.followClock())
	l.adding.Lock()
	count = min(count, len(l.waiting))
	records, later, missed := l.waiting[:count], l.waiting[count:], l.missed
	l.waiting, l.waitingBytes, l.missed = l.spare, 0, noSpan
	for i := range later {
		l.waiting, l.waitingBytes = append(l.waiting, later[i]), l.waitingBytes+later[i].bytes()
	}
	select {
	case <-l.full: // The next record says so again, if it is still true.
	default:
	}
	l.adding.Unlock()
	clear(later)
	// The next but one can use this block's memory, unless that is left from a flood.
	defer func() {
		if l.spare = nil; cap(records) < 4*max(len(records), l.lastCount) {
			clear(records)
			l.spare = records[:0]
		}
		l.lastCount = len(records)
	}()
	if complete(records); len(records) > 0 {
		unwritten, storeErr := l.store(records)
		missed, err = missed.with(unwritten), errors.Join(err, storeErr)
	}
	if missed != noSpan {
		err = errors.Join(err, l.noteGap(missed))
	}
	return errors.Join(err, l.trim())
}

func (l *Log) last() *segment { return &l.segments[len(l.segments)-1] }

func (l *Log) addSegment() {
	noteUse(l.dir)
	l.segments, l.next = append(l.segments, segment{dir: l.dir, number: l.next, span: noSpan}), l.next+1
}

// store counts the records only once they are written.
func (l *Log) store(records []Record) (unwritten span, _ error) {
	if l.open == nil {
		l.addSegment()
		l.open, l.index = new(Tally), index{}
	}
	var counted Tally
	counted.count(records)
	block, covered, err := encodeBlock(records)
	if err == nil {
		err = l.last().append(block, covered)
	}
	if err != nil {
		l.lost.Add(int64(counted.total.Costs.All.Replies))
		return covered, err
	}
	l.noteUnsynced(l.last().path(blocksSuffix), covered)
	l.index.add(records, covered) // Encoding leaves the fields of a kind in place.
	if l.open.merge(&counted); l.last().bytes >= l.segmentBytes {
		err = l.closeSegment()
	}
	return noSpan, err
}

func (l *Log) closeSegment() error {
	total := l.open
	if l.open = nil; total == nil {
		return nil
	}
	s := l.last()
	if s.bytes == 0 {
		l.segments = l.segments[:len(l.segments)-1]
		return s.remove()
	}
	l.sync()
	return s.writeSummary(total, &l.index)
}

func (l *Log) trim() error {
	var total int64
	for _, s := range l.segments {
		total += s.bytes + s.summaryBytes
	}
	for total > l.maxBytes && len(l.segments) > 1 {
		oldest := l.segments[0]
		if err := oldest.remove(); err != nil {
			return err
		}
		l.segments, total = l.segments[1:], total-oldest.bytes-oldest.summaryBytes
		// A clock that was once far ahead must not disown all that is still kept.
		warnOf(l.raiseBeginning(min(oldest.span.UntilMs, max(l.last().span.UntilMs, time.Now().UnixMilli())) + 1))
	}
	return nil
}

// view is the whole log at one moment.
type view struct {
	segments []segment
	// open is the last segment's summary, if that has no file yet.
	open    *Summary
	waiting []Record
	missed  span
}

// view reports false if a write to the disk outlasts ctx.
func (l *Log) view(ctx context.Context, summarize bool, keep func(*Record) bool) (view, bool) {
	if l.settled != nil {
		<-l.settled
	}
	if !acquire(ctx, l.writing) {
		return view{}, false
	}
	defer func() { <-l.writing }()
	v := view{segments: slices.Clone(l.segments)}
	if summarize && l.open != nil {
		v.open = l.open.part(mostHeldBytes)
	}
	l.adding.Lock()
	waiting := l.waiting // Add only appends.
	v.missed = l.missed
	l.adding.Unlock()
	for i := range waiting {
		if keep(&waiting[i]) {
			v.waiting = append(v.waiting, waiting[i])
		}
	}
	return v, true
}

// acquire takes a lock that is free even if ctx has ended.
func acquire(ctx context.Context, lock chan<- struct{}) bool {
	select {
	case lock <- struct{}{}:
		return true
	default:
	}
	select {
	case lock <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
