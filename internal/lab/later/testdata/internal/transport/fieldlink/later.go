package fieldlink

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/later"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const laterNotice, laterText = noticeKind(200), "of a later release"

func (s *stream) sendLaterNotices() {
	for clock.Sleep(s.ctx, 100*time.Millisecond) {
		s.send(func(_ *wire.Connection, to []byte) []byte { return appendNotice(to, laterNotice, msgp.Raw(laterText)) })
	}
}

func readLater(name string) func([]byte) error {
	return func(data []byte) error {
		later.Arrived(name, string(data) == laterText)
		return nil
	}
}
