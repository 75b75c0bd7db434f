package record

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// writeEvery is the most that a crash of the server loses.
	writeEvery = 2 * time.Second
	// A segment is small enough to decode at once, as a summary that begins inside one must.
	mostSegmentBytes = 4 << 20
	// A block of blockBytes is written early. Gathering and encoding a larger one stalls a server that is flooded.
	blockBytes = 8 << 20
	// mostWaitingBytes holds about 120,000 replies.
	mostWaitingBytes = 64 << 20
)

// Log is one server's records. It is safe for concurrent use.
type Log struct {
	dir                    string
	maxBytes, segmentBytes int64
	lost                   atomic.Int64

	// adding is never held across I/O, so a slow disk cannot delay a reply.
	adding       sync.Mutex
	waiting      []Record
	waitingBytes int
	full         chan struct{}

	// writing is held from taking the waiting records until they can be read from the disk.
	writing  sync.Mutex
	segments []segment
	// open counts the last segment while that takes more blocks, and is otherwise nil.
	open *Tally
	// spare is the last block's memory, for the next but one.
	spare []Record

	// searching lets one lengthy search run at a time.
	searching chan struct{}
}

// Open returns the log kept in dir. With a bound of zero it keeps nothing.
func Open(dir string, maxBytes int64) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, maxBytes: maxBytes, segmentBytes: min(mostSegmentBytes, maxBytes/8), searching: make(chan struct{}, 1), full: make(chan struct{}, 1)}
	var err error
	if l.segments, err = loadSegments(dir); err != nil {
		slog.Warn("cannot read all of the record of replies", "cause", err)
	}
	return l, nil
}

// Add never waits. If the disk has fallen too far behind, the record is lost and counted.
func (l *Log) Add(r *Record) {
	if l.maxBytes == 0 {
		return
	}
	l.adding.Lock()
	defer l.adding.Unlock()
	if l.waitingBytes >= mostWaitingBytes {
		l.lost.Add(int64(1 + r.Repeats))
		return
	}
	before := l.waitingBytes
	if l.waiting, l.waitingBytes = append(l.waiting, *r), before+r.bytes(); before < blockBytes && l.waitingBytes >= blockBytes {
		select {
		case l.full <- struct{}{}:
		default:
		}
	}
}

// Lost counts the replies that this start of the server could not record.
func (l *Log) Lost() int64 { return l.lost.Load() }

// Run writes the records now and then, and once more when ctx ends. It lets complete change them first.
func (l *Log) Run(ctx context.Context, complete func([]Record)) {
	for l.maxBytes > 0 {
		select {
		case <-ctx.Done():
		case <-l.full:
		case <-time.After(writeEvery):
		}
		last := ctx.Err() != nil
		if err := l.write(complete); err != nil {
			slog.Warn("cannot write the record of replies", "cause", err)
		}
		if last {
			return
		}
	}
}

func (l *Log) write(complete func([]Record)) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.adding.Lock()
	records := l.waiting
	l.waiting, l.waitingBytes = l.spare, 0
	l.adding.Unlock()
	// The next but one can use this block's memory, unless that is left from a flood.
	defer func() {
		if l.spare = nil; cap(records) < 4*len(records) {
			clear(records)
			l.spare = records[:0]
		}
	}()
	if complete(records); len(records) == 0 {
		return nil
	}
	if l.open == nil {
		next := segment{dir: l.dir, span: noSpan}
		if n := len(l.segments); n > 0 {
			next.number = l.segments[n-1].number + 1
		}
		l.segments, l.open = append(l.segments, next), new(Tally)
	}
	l.open.count(records)
	s := &l.segments[len(l.segments)-1]
	block, covered, err := encodeBlock(records)
	if err == nil {
		err = s.append(block, covered)
	}
	if err != nil {
		l.lost.Add(int64(len(records)))
	}
	// Nothing after a torn block could be read.
	if err != nil || s.bytes >= l.segmentBytes {
		err = errors.Join(err, s.writeSummary(l.open.Summary()))
		l.open = nil
	}
	return errors.Join(err, l.trim())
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
	}
	return nil
}

// view is the whole log at one moment.
type view struct {
	segments []segment
	// open is the last segment's summary, if that has no file yet.
	open    *Summary
	waiting []Record
}

func (l *Log) view(summarize bool, keep func(*Record) bool) view {
	l.writing.Lock()
	defer l.writing.Unlock()
	v := view{segments: slices.Clone(l.segments)}
	if summarize && l.open != nil {
		v.open = l.open.Summary()
	}
	l.adding.Lock()
	waiting := l.waiting // Add only appends.
	l.adding.Unlock()
	for i := range waiting {
		if keep(&waiting[i]) {
			v.waiting = append(v.waiting, waiting[i])
		}
	}
	return v
}
