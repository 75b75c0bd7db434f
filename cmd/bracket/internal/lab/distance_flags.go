package lab

import (
	"time"

	"halden.example/bracket/internal/lab/distance"
)

// distanceFlags say what lies between the centres, and which is lost.
type distanceFlags struct {
	RoundTrip  time.Duration `help:"Round trip that is added between any two centres, such as 10ms."`
	Near       bool          `help:"Have field processes and client libraries prefer the servers of their own centre."`
	LoseCentre string        `help:"Centre to cut off silently from the other centres, the field and the callers." placeholder:"NAME"`
	LoseAt     time.Duration `help:"When that centre is cut off." default:"40s"`
	LoseFor    time.Duration `help:"How long that centre stays cut off." default:"15s"`
}

func (f *distanceFlags) between(centres []string) distance.Centres {
	return distance.Centres{OfServer: centres, RoundTrip: f.RoundTrip, Near: f.Near, Lost: f.LoseCentre, LostAt: f.LoseAt, LostFor: f.LoseFor}
}
