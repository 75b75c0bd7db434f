package engine

import (
	"strconv"
	"strings"

	"halden.example/bracket/internal/clock"
)

// replyID is unique, and lets this engine recover when the reply was made.
func (e *Engine) replyID(now clock.Time) string {
	e.replies++
	id := strconv.AppendUint(make([]byte, 0, 40), e.Term, 36)
	id = strconv.AppendUint(append(id, '-'), uint64(now), 36)
	return string(strconv.AppendUint(append(id, '-'), e.replies, 36))
}

// since is when the reply with that ID was made. For another leader's reply, or "now", it errs late, to the query's arrival.
func (e *Engine) since(arrived clock.Time, id string) clock.Time {
	if fields := strings.Split(id, "-"); len(fields) == 3 && fields[0] == strconv.FormatUint(e.Term, 36) {
		if made, err := strconv.ParseUint(fields[1], 36, 64); err == nil {
			return min(arrived, clock.Time(made))
		}
	}
	return arrived
}
