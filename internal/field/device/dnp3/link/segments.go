package link

import (
	"bytes"
	"slices"
)

// A segment is the data of one frame. Its first byte has these bits, and its number.
const lastSegment, firstSegment, segmentNumber = 0x80, 0x40, 0x3f

// largestFragment is many times the usual 2,048 bytes.
const largestFragment = 1 << 16

// Splitter numbers the segments that one end sends to another.
type Splitter struct{ next byte }

// Append adds the frames of a fragment. They are like the given one.
func (s *Splitter) Append(to []byte, like Frame, fragment []byte) []byte {
	parts := slices.Collect(slices.Chunk(fragment, mostData-1))
	for i, part := range parts {
		header := s.next & segmentNumber
		if s.next++; i == 0 {
			header |= firstSegment
		}
		if i == len(parts)-1 {
			header |= lastSegment
		}
		like.Data = append([]byte{header}, part...)
		to = like.Append(to)
	}
	return to
}

// Joiner puts together the segments that one end gets from another.
type Joiner struct {
	// previous is nil between fragments.
	fragment, previous []byte
}

// Take returns the fragment that a segment completes, or nil. It drops a fragment that has a gap.
func (j *Joiner) Take(segment []byte) []byte {
	switch {
	case len(segment) == 0 || bytes.Equal(segment, j.previous):
		return nil
	case segment[0]&firstSegment != 0:
		j.fragment = nil
	case j.previous == nil || (segment[0]-j.previous[0])&segmentNumber != 1 || len(j.fragment) > largestFragment:
		*j = Joiner{}
		return nil
	}
	if j.fragment, j.previous = append(j.fragment, segment[1:]...), segment; segment[0]&lastSegment == 0 {
		return nil
	}
	whole := j.fragment
	*j = Joiner{}
	return whole
}
