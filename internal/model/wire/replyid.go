package wire

import (
	"strconv"
	"strings"

	"halden.example/bracket/internal/model/clock"
)

// ReplyID is the id of a reply, taken apart.
type ReplyID struct {
	// Origin names one start of a server. Its low byte is the server.
	Origin uint64
	// Made is on that start's clock.
	Made   clock.Time
	Serial uint64
}

// Server is the one that made the reply, and keeps its record.
func (id ReplyID) Server() int { return int(uint8(id.Origin)) }

func (id ReplyID) String() string {
	text := strconv.AppendUint(make([]byte, 0, 40), id.Origin, 36)
	text = strconv.AppendUint(append(text, '-'), uint64(id.Made), 36)
	return string(strconv.AppendUint(append(text, '-'), id.Serial, 36))
}

// ParseReplyID reads what String writes.
func ParseReplyID(text string) (_ ReplyID, ok bool) {
	first, rest, _ := strings.Cut(text, "-")
	second, third, _ := strings.Cut(rest, "-")
	origin, badOrigin := strconv.ParseUint(first, 36, 64)
	made, badTime := strconv.ParseUint(second, 36, 62)
	serial, badSerial := strconv.ParseUint(third, 36, 64)
	return ReplyID{origin, clock.Time(made), serial}, badOrigin == nil && badTime == nil && badSerial == nil
}
