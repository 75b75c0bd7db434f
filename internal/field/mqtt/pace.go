package mqtt

import (
	"slices"
	"time"
)

const (
	// A topic's last few silences are kept, and it takes so many to make a habit.
	keptSilences, habit = 4, 2
	// Two silences are alike if they differ by no more than one part in so many.
	alikeWithin = 10
)

// pace has a topic's last silences, for as long as each has outlasted a sensor's heartbeat.
type pace []time.Duration

// take reports whether such a silence is the topic's habit.
func (p *pace) take(silence time.Duration) (usual bool) {
	usual = len(*p) >= habit && slices.Max(*p) >= silence-silence/alikeWithin
	*p = append((*p)[max(0, len(*p)+1-keptSilences):], silence)
	return usual
}
