package httpapi

import (
	"bytes"
	"strconv"

	"halden.example/bracket/api"
)

// Nearly every query has the same few fields, in ASCII. This reads those without reflection.
// It explains nothing: whatever it cannot read, right or wrong, is left to the ordinary decoder.

// quickReader has failed for good once ok is false.
type quickReader struct {
	rest []byte
	ok   bool
}

// quickRequest reports false if only the ordinary decoder can tell what the body means.
func quickRequest(body []byte) (r api.Request, ok bool) {
	var room [256]byte
	in := quickReader{rest: body}
	in.ok = in.skip('{')
	for more := true; more && in.ok; more = in.skip(',') {
		name := in.text(room[:0])
		in.expect(':')
		switch string(name) {
		case "query":
			r.Query = string(in.text(room[:0]))
		case "client":
			r.Client = string(in.text(room[:0]))
		case "accuracy":
			in.accuracy(&r.Accuracy)
		case "deadline_ms":
			r.DeadlineMs = in.whole()
		case "spent_ms":
			r.SpentMs = in.whole()
		case "age_ms":
			r.AgeMs = in.whole()
		case "max_age_ms":
			r.MaxAgeMs = in.whole()
		default:
			in.ok = false
		}
	}
	in.expect('}')
	in.skipSpace()
	return r, in.ok && len(in.rest) == 0
}

func (in *quickReader) skipSpace() {
	for len(in.rest) > 0 && (in.rest[0] == ' ' || in.rest[0] == '\n') {
		in.rest = in.rest[1:]
	}
}

// skip takes c if that is next, and reports whether it was.
func (in *quickReader) skip(c byte) bool {
	if in.skipSpace(); len(in.rest) == 0 || in.rest[0] != c {
		return false
	}
	in.rest = in.rest[1:]
	return true
}

func (in *quickReader) expect(c byte) { in.ok = in.skip(c) && in.ok }

// text appends a string's content. It knows the escapes that a query needs, and those that Go adds.
func (in *quickReader) text(to []byte) []byte {
	in.expect('"')
	for b := in.rest; len(b) > 0 && b[0] >= ' ' && b[0] <= '~'; {
		switch {
		case b[0] == '"':
			in.rest = b[1:]
			return to
		case b[0] != '\\':
			to, b = append(to, b[0]), b[1:]
		case bytes.HasPrefix(b, []byte(`\"`)):
			to, b = append(to, '"'), b[2:]
		case bytes.HasPrefix(b, []byte(`\u003c`)):
			to, b = append(to, '<'), b[6:]
		case bytes.HasPrefix(b, []byte(`\u003e`)):
			to, b = append(to, '>'), b[6:]
		default:
			b = nil
		}
	}
	in.ok = false
	return nil
}

// number takes one that has no sign or exponent.
func (in *quickReader) number() []byte {
	in.skipSpace()
	b := in.rest
	digitsEnd := func(from int) (end int) {
		for end = from; end < len(b) && '0' <= b[end] && b[end] <= '9'; end++ {
		}
		in.ok = in.ok && end > from
		return end
	}
	end := digitsEnd(0)
	if in.ok = in.ok && (end == 1 || b[0] != '0'); end < len(b) && b[end] == '.' {
		end = digitsEnd(end + 1)
	}
	in.rest = b[end:]
	return b[:end]
}

func (in *quickReader) whole() int {
	n, err := strconv.Atoi(string(in.number()))
	in.ok = in.ok && err == nil
	return n
}

func (in *quickReader) accuracy(a *api.Accuracy) {
	in.skipSpace()
	from := in.rest
	if bytes.HasPrefix(from, []byte(`"`)) {
		in.text(nil)
	} else {
		in.number()
	}
	in.ok = in.ok && a.UnmarshalJSON(from[:len(from)-len(in.rest)]) == nil
}
