package prospect

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/wire"
)

// These allowances are made before anything is on its way, or for real devices, so the model of arrival does not give them.

const (
	// readShare of a deadline is left for reads, once the query and its reply have been allowed for.
	readShare = 0.6
	// A policy allows probeLags for a probe and its reply, and lapseLags if a signal must come first. Both include their tails.
	probeLags, lapseLags = 4, 6
	// A station should have a probe's reply after replyLags, and be heard within linkTrips of having something to say.
	replyLags, linkTrips = 3, 2
)

// ReadsFit reports whether reads on demand, for which that long is allowed, can wait until their query comes.
func ReadsFit(allowed, deadline time.Duration) bool { return allowed <= Scaled(deadline, readShare) }

// BarelyFits reports whether a round trip usually fits a deadline, if it begins at once.
func BarelyFits(trip, deadline time.Duration) bool { return trip <= Scaled(deadline, luckyTrip) }

// TimeToProbe is what a policy allows for a probe, ahead of any query.
func TimeToProbe(lag time.Duration) time.Duration { return probeLags * lag }

// TimeToLapse is what it allows for the news that a promise has lapsed, and then a probe.
func TimeToLapse(lag time.Duration) time.Duration { return lapseLags * lag }

// ProbedBeforeVouch reports whether a plan may have to probe a sensor that does not push before it knows if the promise has lapsed.
// That news comes with the vouch, which waits for the station's slowest signal.
func ProbedBeforeVouch(lag, slowestLag, deadline time.Duration) bool {
	return min(wire.SignalDue(slowestLag), PatienceFor(deadline))+BatchTime(2*lag)+2*evidence.Slack > deadline
}

// PatienceFor is how long a vouch may wait for a missing signal, and still leave time for the reply.
func PatienceFor(deadline time.Duration) time.Duration {
	return min(max(deadline*3/4-10*time.Millisecond, deadline/4), time.Second)
}

// longestPromptTrip is the published rule for whether a round trip fits a deadline.
func longestPromptTrip(deadline time.Duration) time.Duration {
	return (deadline - 50*time.Millisecond) * 4 / 5
}

// Scaled multiplies a duration.
func Scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
