package feed

import (
	"bytes"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// LookEvery is how often an idle pipe must be looked at. A value is dated up to so much too early.
const LookEvery = 40 * time.Millisecond

// pipe cuts one program's bytes into lines, and dates them.
//
// Bytes can wait in a pipe for any time, so when they are read proves nothing. They were written after it was last seen to be empty.
// After a stall even that is not enough: the program may have been waiting for room, with old lines in its hands.
// So the pipe must then stay empty for a moment.
type pipe struct {
	// Whatever comes next was written after emptyAt. All that was written before heard has come.
	emptyAt, heard clock.Time
	// quietSince is when it was first seen to be empty since the last bytes, or Never.
	quietSince, catchUpUntil clock.Time

	// partial is the start of a line, which was written after partialAfter. It is cut off just beyond MaxLineBytes.
	partial      []byte
	partialAfter clock.Time
	lines        uint64
}

func newPipe(after clock.Time) *pipe {
	return &pipe{emptyAt: after, heard: after, quietSince: clock.Never, catchUpUntil: after}
}

// looked says that all that the pipe held at a time has been taken.
func (p *pipe) looked(at clock.Time, wasEmpty bool) {
	if stall := at.Sub(p.heard); stall > Prompt && p.quietSince == clock.Never {
		p.catchUpUntil = max(p.catchUpUntil, at.Add(min(stall, source.LongestCatchUp)))
	}
	if p.heard = at; !wasEmpty {
		return
	}
	if p.quietSince = min(p.quietSince, at); at >= p.catchUpUntil || at.Sub(p.quietSince) >= Prompt {
		p.emptyAt, p.catchUpUntil = at, at
	}
}

// stopped says that the clock has just been found to have stood still, which hid a stall.
// What comes until the program has caught up is dated before now, so that the stop is added to its age.
func (p *pipe) stopped(now clock.Time) {
	p.emptyAt = min(p.emptyAt, now.Add(-LookEvery))
	p.quietSince, p.catchUpUntil = clock.Never, now.Add(source.LongestCatchUp)
}

// cut visits each line that data ends, and one that is too long as soon as that shows.
func (p *pipe) cut(data []byte, visit func(line []byte, after clock.Time)) {
	for p.quietSince = clock.Never; len(data) > 0; {
		var piece []byte
		var ended bool
		piece, data, ended = bytes.Cut(data, []byte{'\n'})
		if len(p.partial) == 0 {
			p.partialAfter = p.emptyAt
		}
		if room := MaxLineBytes + 1 - len(p.partial); room > 0 {
			if p.partial = append(p.partial, piece[:min(len(piece), room)]...); ended || len(p.partial) > MaxLineBytes {
				p.lines++
				visit(p.partial, p.partialAfter)
			}
		}
		if ended {
			p.partial = p.partial[:0]
		}
	}
}
