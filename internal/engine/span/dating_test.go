package span

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// A query is passed on at 10 s, to a server that is 10 ms away and whose own clock is an hour ahead. That replies at once.
func TestRelayedReplyKeepsItsInstant(t *testing.T) {
	const ms, way, sentAt, wallOffsetMs = time.Millisecond, 10 * time.Millisecond, clock.Time(10 * time.Second), 1_800_000_000_000
	for _, c := range []struct {
		name                     string
		askHeld, replyHeld, skew time.Duration
		undated                  bool
		mostError                time.Duration
	}{
		{name: "prompt"},
		{name: "reply held up", replyHeld: 300 * ms},
		{name: "ask held up", askHeld: 300 * ms},
		{name: "its wall clock is ahead", replyHeld: 300 * ms, skew: time.Minute, mostError: way},
		{name: "its wall clock is behind", askHeld: 300 * ms, skew: -time.Minute, mostError: way},
		{name: "an older release", replyHeld: 300 * ms, undated: true, mostError: way},
	} {
		instant := sentAt.Add(way + c.askHeld)
		theirs, arrived := instant.Add(time.Hour), instant.Add(way+c.replyHeld)
		reply := new(api.Reply)
		if !c.undated {
			deal.Stamp{WallClockOffsetMs: wallOffsetMs + (c.skew - time.Hour).Milliseconds()}.Date(reply, theirs)
		}
		q := &relayed{sentAt: sentAt, from: 2, newsAt: arrived, news: &deal.Reply{Reply: reply, Instant: theirs, Asked: theirs, Sent: theirs}}
		beat := deal.Peer{Origin: 2, Sent: arrived.Add(time.Hour), Arrived: arrived.Add(way)}
		site := &deal.Vantage{Stamp: deal.Stamp{WallClockOffsetMs: wallOffsetMs}, Peers: []deal.Peer{beat}}
		if late := q.instant(site, 1).Sub(instant); late < 0 || late > c.mostError+ms {
			t.Errorf("%s: it is dated %v late", c.name, late)
		}
	}
}
