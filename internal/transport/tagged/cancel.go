package tagged

import (
	"bytes"
	"strconv"
	"time"
)

// WorthCancelling is the deadline above which a line can be cancelled. Shorter queries soon end by themselves, and are spared the bookkeeping.
const WorthCancelling = time.Second

const cancelPrefix = `{"cancel":`

// Cancel is the body of a line that hangs up on an earlier one. It has a tag of its own, so an older server's complaint ends no query.
func Cancel(tag uint64) []byte {
	return append(strconv.AppendUint([]byte(cancelPrefix), tag, 10), '}')
}

// Cancels returns the tag that the line hangs up on, if it does.
func (l Line) Cancels() (tag uint64, ok bool) {
	rest, ok := bytes.CutPrefix(l.Body, []byte(cancelPrefix))
	if !ok {
		return 0, false
	}
	number, closed := bytes.CutSuffix(rest, []byte("}"))
	tag, err := strconv.ParseUint(string(bytes.TrimSpace(number)), 10, 64)
	return tag, closed && err == nil
}
