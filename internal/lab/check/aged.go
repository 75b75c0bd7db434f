package check

import (
	"time"

	"halden.example/bracket/api"
)

// Opens is the earliest instant that the reply may speak of. Only an answer may be older than its query.
// The reply left after the query was sent, so its instant_age_ms counts from then at the earliest.
func (r *Record) Opens() time.Duration {
	if r.Reply == nil || r.Reply.Status != api.Answer {
		return r.Sent
	}
	return r.Sent - time.Duration(min(int64(r.Request.MaxAgeMs), r.Reply.InstantAgeMs))*time.Millisecond
}

// judgeAge requires instant_age_ms of exactly the replies that have both an instant and a query with an age.
func (j *judge) judgeAge(t *trial) {
	if owed := t.Request.MaxAgeMs > 0 && t.Reply.Version != 0; owed != (t.Reply.InstantAgeMs > 0) {
		j.offences.add(t, wrong, "it has an instant_age_ms of %d, for a max_age_ms of %d", t.Reply.InstantAgeMs, t.Request.MaxAgeMs)
	}
}

// judgeNewest holds an answer about an earlier instant to the reports that were acknowledged since. Each sensor's interval must
// hold its newest proven one, and so the true value of some sample from the newest that was acknowledged until the reply.
func (j *judge) judgeNewest(t *trial, acknowledged newestReports) {
	for i := 0; i < len(t.Reply.Explain) && t.Opens() < t.Sent && j.Editions == nil; i++ {
		e := &t.Reply.Explain[i]
		sensor, known := j.Inventory.Find(e.Sensor)
		if !known || acknowledged[sensor].seq == 0 || j.Inventory.List()[sensor].Read != "" {
			continue
		}
		spec, truth, holds := &j.Inventory.List()[sensor], &j.Truth[sensor], false
		newest := acknowledged[sensor].sample
		for k := newest; k <= max(newest, truth.SampleAt(t.Received+j.ClockError+j.Skew, spec.Period)) && !holds; k++ {
			v := span{spec.Limits.Lo, spec.Limits.Hi}.clamp(truth.At(k))
			holds = span{e.Low, e.High}.covers(span{v, v}, 0)
		}
		if !holds {
			j.offences.add(t, stale, "it puts %s in %v, which holds no sample from %d on, although that had been acknowledged at %v",
				e.Sensor, span{e.Low, e.High}, newest, acknowledged[sensor].at)
		}
	}
}
