package check

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// Opens is the earliest instant that the reply may speak of. Only an answer may be older than its query.
// The reply left after the query was sent, so its instant_age_ms counts from then at the earliest.
func (r *Record) Opens() time.Duration {
	if r.Reply == nil || r.Reply.Status != api.Answer {
		return r.Sent
	}
	return r.Sent - time.Duration(min(int64(r.Request.MaxAgeMs), r.Reply.InstantAgeMs))*time.Millisecond
}

// opens also rules out the instants that are before a report which the reply leaves out.
func (t *trial) opens() time.Duration {
	if t.newsUntil == 0 {
		return t.Opens()
	}
	return max(t.Opens(), min(t.newsUntil, t.Sent))
}

// judgeAge requires instant_age_ms of exactly the replies that have both an instant and a query with an age.
func (j *judge) judgeAge(t *trial) {
	if owed := t.Request.MaxAgeMs > 0 && t.Reply.Version != 0; owed != (t.Reply.InstantAgeMs > 0) {
		j.offences.add(t, wrong, "it has an instant_age_ms of %d, for a max_age_ms of %d", t.Reply.InstantAgeMs, t.Request.MaxAgeMs)
	}
}

// judgeLater holds an answer about an earlier instant to the reports that had been acknowledged. Each sensor's interval must hold
// every report since the instant, and the true value of some sample from the newest until the reply.
func (j *judge) judgeLater(t *trial, acknowledged [][]Ack) {
	for i := 0; i < len(t.Reply.Explain) && t.Opens() < t.Sent; i++ {
		e := &t.Reply.Explain[i]
		sensor, known := j.Inventory.Find(e.Sensor)
		if !known || len(acknowledged[sensor]) == 0 || j.edited(sensor, t.Received) {
			continue
		}
		spec, truth, acks := &j.Inventory.List()[sensor], &j.Truth[sensor], acknowledged[sensor]
		if spec.Read == inventory.WhenAsked && truth.Lapses == nil {
			continue // Its reads were not recorded, which judgeTruth reports.
		}
		holds := func(k int64) bool {
			v := span{spec.Limits.Lo, spec.Limits.Hi}.clamp(truth.At(k))
			return span{e.Low, e.High}.covers(span{v, v}, 0)
		}
		newest, found := acks[len(acks)-1], false
		for k := newest.Sample; k <= max(newest.Sample, truth.SampleAt(t.Received+j.ClockError+j.Skew, spec.Period)) && !found; k++ {
			found = holds(k)
		}
		if !found {
			j.offences.add(t, stale, "it puts %s in %v, which holds no sample from %d on, although that had been acknowledged at %v",
				e.Sensor, span{e.Low, e.High}, newest.Sample, newest.At)
			continue
		}
		for n := len(acks) - 1; n >= 0 && acks[n].At > t.Opens(); n-- {
			if k := acks[n].Sample; k >= 0 && !holds(k) {
				t.newsUntil = max(t.newsUntil, truth.TakenAt(k+1, spec.Period)-j.Skew)
			}
		}
	}
}
