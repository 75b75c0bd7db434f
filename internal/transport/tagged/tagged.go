// Package tagged is the line format of POST /v1/stream, in both directions.
package tagged

import (
	"bytes"
	"fmt"
	"strconv"
)

// Line is written as its three fields with a space between them, and a newline.
type Line struct {
	// Tag is the client's choice, and comes back with the response.
	Tag uint64
	// Number is the client's clock in microseconds on a request, and the HTTP status on a response.
	Number int64
	// Body is JSON on one line. A request without one asks whether the server is ready.
	Body []byte
}

// Unasked is the tag of a response that concerns the whole stream.
const Unasked = 0

// MaxFraming is the most that a line adds to its body.
const MaxFraming = 40

// Append adds the line to out.
func (l Line) Append(out []byte) []byte {
	out = append(strconv.AppendUint(out, l.Tag, 10), ' ')
	out = append(strconv.AppendInt(out, l.Number, 10), ' ')
	return append(append(out, l.Body...), '\n')
}

// Parse reads a line that has no newline. The body shares its memory.
func Parse(text []byte) (Line, error) {
	tagText, rest, _ := bytes.Cut(text, []byte(" "))
	numberText, body, _ := bytes.Cut(rest, []byte(" "))
	tag, badTag := strconv.ParseUint(string(tagText), 10, 64)
	number, badNumber := strconv.ParseUint(string(numberText), 10, 53)
	if badTag != nil || badNumber != nil {
		return Line{}, fmt.Errorf("a line must begin with two whole numbers, a tag and one below 2^53, not %.40q", text)
	}
	return Line{tag, int64(number), body}, nil
}
