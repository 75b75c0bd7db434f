package query

import "time"

// Pause is called before any lengthy part of finding a selector's sensors, and about every 0.1 ms of matching a pattern.
// It is given about how long the work since the last call takes. It may wait. If it returns an error, the work ends with that.
type Pause func(cost time.Duration) error

const (
	// A step is one sensor, or one byte of a value, looked at.
	stepCost           = 10 * time.Nanosecond
	stepsBetweenPauses = 1 << 15
	// maxSteps bounds a selector whatever its deadline, so that callers with no Pause are not held up for long either.
	maxSteps = 1 << 28
)

// meter counts the work on one selector.
type meter struct {
	pause           Pause
	spent, pausedAt int
}

func (m *meter) spend(steps int) error {
	if m.spent += steps; m.spent-m.pausedAt < stepsBetweenPauses {
		return nil
	}
	if m.spent > maxSteps {
		return mistake(CodeSelectorTooSlow, "the selector's patterns take too long to match for any deadline; list the names, or use a label")
	}
	cost := time.Duration(m.spent-m.pausedAt) * stepCost
	m.pausedAt = m.spent
	return m.pause(cost)
}
