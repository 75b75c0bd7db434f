package waiting

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// Oldest is the earliest instant that a query's age allows, if it was sent no later than a time.
func Oldest(sent clock.Time, request *api.Request) clock.Time {
	return clock.NoLater(sent, -time.Duration(request.MaxAgeMs)*time.Millisecond)
}

// DateEarlier says how old a reply's instant may have been when its query arrived. The desk adds the time since.
func DateEarlier(reply *api.Reply, arrived, instant clock.Time) {
	reply.InstantAgeMs = max(0, arrived.Sub(instant)+time.Millisecond-1).Milliseconds()
}
