package evidence

import (
	"time"

	"halden.example/bracket/internal/model/wire"
)

// An on-demand sensor tells nobody that it has left its limits, so they count only for a while after each read.
// From then on only its rate bounds it, and no reply can rest on a check that is unpaid or unfinished.

// RecheckEvery is how long a read checks an on-demand sensor's limits. The next has Overdue more in which to come.
const RecheckEvery = time.Minute

// awaitsCheck is false for a sensor that cannot be read. That one stands at its limits, like any that is silent.
// So does one that is read when asked, whose limits hold until a read shows otherwise.
func (v *View) awaitsCheck(index int32) bool {
	const lasts = RecheckEvery + Overdue
	if v.store.WhenAsked(index) {
		return false
	}
	sensor, last, now := &v.store.sensors[index], &v.store.probes[index], max(v.at, v.store.now)
	if sensor.latestSeq != 0 && v.Known {
		sample := sensor.LatestSample
		if v.sampleGroup.Kind == wire.Live {
			sample = sensor.ReadAt
		}
		if v.at.Sub(v.TakenAt(sample)) < lasts {
			return false
		}
	}
	if last.Sent && now.Sub(last.SentAt) < lasts && (!last.InFlight || now.Sub(last.SentAt) >= Overdue) {
		return false
	}
	silentAt, _ := v.store.SilentAt(v.sampleGroup.Station)
	return now < silentAt && !sensor.OutOfService && !sensor.ReadOutside() && !sensor.GivenUp(now)
}
