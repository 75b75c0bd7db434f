package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// An on-demand sensor tells nobody that it has left its limits, so they count only for a while after each read.
// From then on only its rate bounds it, and no reply can rest on a check that is unpaid or unfinished.

// RecheckEvery is how long a read checks an on-demand sensor's limits. The next has Overdue more in which to come.
const RecheckEvery = time.Minute

const checkLasts = RecheckEvery + Overdue

// noteCheck takes a read that was asked for at a reading of its station's clock. That clock read no more than sampling at a time.
// The date is on this server's clock, so it outlives the evidence, and the station's clock.
func (s *Store) noteCheck(index int32, asked, sampling, at clock.Time) {
	at = clock.After(at, asked.Sub(sampling)-s.stations[s.StationOf(index)].leads.stoodSince(asked))
	if sensor := &s.sensors[index]; !sensor.checked || at > sensor.checkedAt {
		sensor.checked, sensor.checkedAt = true, at
	}
}

// UncheckedFor is the most time that has passed since a sensor that is not periodic was read, or clock.AnyLoss if it never was.
func (s *Store) UncheckedFor(index int32, now clock.Time) time.Duration {
	if sensor := &s.sensors[index]; sensor.checked {
		return s.longestBetween(sensor.checkedAt, now)
	}
	return clock.AnyLoss
}

// checkedLimits leaves open those of a sensor's limits that await a read. One that cannot be read stands at them, like any that is silent.
func (v *View) checkedLimits(index int32, limits interval.Interval) interval.Interval {
	s := v.store
	sensor, last, now := &s.sensors[index], &s.probes[index], max(v.at, s.now)
	switch {
	case s.WhenAsked(index): // Its limits hold until a read shows otherwise.
		if sensor.ReadOutside() && !v.readStands(index) && v.mayBeRead(index, now) {
			return pastBroken(limits, s.declared(index))
		}
	case s.UncheckedFor(index, v.at) < checkLasts, last.Sent && !last.InFlight && now.Sub(last.SentAt) < checkLasts:
	case !sensor.ReadOutside() && v.mayBeRead(index, now): // One that is outside is read each period.
		return interval.Interval{Lo: -open, Hi: open}
	}
	return limits
}

func (v *View) mayBeRead(index int32, now clock.Time) bool {
	sensor, last := &v.store.sensors[index], &v.store.probes[index]
	if waited := now.Sub(last.SentAt); last.InFlight && waited >= Overdue && waited < checkLasts {
		return false
	}
	return now < v.silentAt() && !sensor.OutOfService && !sensor.GivenUp(now)
}

// pastBroken opens each side on which limits have been stretched. A reading that has lapsed is no limit.
func pastBroken(limits, declared interval.Interval) interval.Interval {
	if limits.Lo < declared.Lo {
		limits.Lo = -open
	}
	if limits.Hi > declared.Hi {
		limits.Hi = open
	}
	return limits
}
