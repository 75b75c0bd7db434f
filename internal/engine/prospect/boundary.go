package prospect

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// PastBoundary is an instant at which a view's last sample has surely replaced the others. Clocks may drift, so doubt about an instant
// grows on both sides as it ages.
func PastBoundary(view *evidence.View, deadline time.Duration) clock.Time {
	age := 2 * min(deadline, evidence.Memory)
	return clock.NoLater(view.Settled, age).Add(-age)
}

// NextClear is past a sensor's boundary, or else now if a frame has ended the doubt about its clock since the instant.
func (s *Setting) NextClear(sensor int32, view *evidence.View) clock.Time {
	next := PastBoundary(view, s.Deadline)
	if present := s.Store.View(s.Store.Sensor(sensor).SampleGroup, evidence.Instant{At: s.Now, Hidden: s.Instant.Hidden}); present.First == present.Last && s.Now > s.Instant.At {
		return min(next, s.Now)
	}
	return next
}

// SettlesInTime reports whether a round can wait for a late read to have replaced the sample before it.
// It sends no probes meanwhile, so until it has gathered all, a wait in vain would loosen its refusal.
func (s *Setting) SettlesInTime(view *evidence.View, gathered bool) bool {
	return view.Settled == view.Began || gathered && view.Settled < s.FirstReplyBy || view.Settled.Add(BatchTime(s.LinkTrip)) < s.FirstReplyBy
}
