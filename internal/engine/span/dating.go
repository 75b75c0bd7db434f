package span

import (
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// A relayed reply's instant is on another server's clock. The messages only bound it here, and each may have been held up for any time.
// The two wall clocks usually tell it far better, so that server's date is kept unless those bounds refute it.

// dateRounding is how far two dates of one instant may differ, although the wall clocks agree.
const dateRounding = 3 * time.Millisecond

// instant is that of the replica's message, on this server's clock.
func (q *relayed) instant(site *deal.Vantage, self int) clock.Time {
	m, earliest, latest := q.news, -clock.Never, q.newsAt
	if q.from == self {
		return latest
	}
	if m.Asked != 0 {
		earliest = clock.After(q.sentAt, m.Instant.Sub(m.Asked))
	}
	// A later beat may have come quicker than the reply. One that cannot be so is from another start of that server.
	if p := site.Peer(q.from); p != nil && p.Sent >= m.Instant {
		if byBeat := clock.NoLater(p.Arrived, m.Instant.Sub(p.Sent)); byBeat >= earliest {
			latest = min(latest, byBeat)
		}
	}
	byWall := clock.Time(time.Duration(m.Reply.InstantMs-site.WallClockOffsetMs) * time.Millisecond)
	if m.Reply.InstantMs == 0 || byWall.Add(dateRounding) < earliest {
		return latest
	}
	return min(max(byWall, earliest), latest)
}
