package chaos

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/model/interval"
)

// Between centres, a station's clock is known to within doubtTrips round trips: one to its gateway, one from there to the replica,
// one to the coordinator, and one each way for time that the replica's clock may have lost. Each also waits for about tripDelay.
const doubtTrips, tripDelay = 5, 3 * time.Millisecond

// errNoClearInstant says that the only refusals were those that distance forces. The same trial must then pass without the distance.
var errNoClearInstant = errors.New("no instant is clear of the boundaries between samples")

func (w *World) demandAnswers(tickets []uint64) (err error) {
	for _, ticket := range tickets {
		r := w.Record(ticket)
		if r.Reply != nil && r.Reply.Status == api.Answer {
			continue
		}
		failure := fmt.Errorf("the healed site did not answer %s within %v, sent at %v: %+v", r.Request.Query, r.Request.Accuracy, r.Sent, r.Reply)
		if w.Centres.RoundTrip == 0 || r.Reply == nil || !w.onlyBoundariesBlock(&r) || w.longestCalm(&r) >= doubtTrips*(w.Centres.RoundTrip+tripDelay) {
			return failure
		}
		err = errors.Join(errNoClearInstant, failure)
	}
	return err
}

// onlyBoundariesBlock reports whether each blocker of a refusal is known to within two neighbouring samples of the query's window.
func (w *World) onlyBoundariesBlock(r *check.Record) bool {
	straddling := 0
	for _, x := range r.Reply.Explain {
		sensor, _ := w.whole.Find(x.Sensor)
		row := &w.whole.List()[sensor]
		values, takenAt, straddles := w.deviceOf(row).Values, w.sampleTimes(row), false
		for k := 1; k < len(values) && takenAt(int64(k-1)) <= r.Received; k++ {
			both := interval.Point(values[k-1]).Hull(interval.Point(values[k]))
			straddles = straddles || takenAt(int64(k+1)) >= r.Sent && both.Contains(x.Low) && both.Contains(x.High)
		}
		if straddles && slices.Contains(r.Reply.Blockers, x.Sensor) {
			straddling++
		}
	}
	return r.Reply.Reason == api.TooSlow && straddling > 0 && straddling == len(r.Reply.Blockers)
}

// longestCalm is the longest part of a query's window in which none of its sensors took a sample.
func (w *World) longestCalm(r *check.Record) (longest time.Duration) {
	times := []time.Duration{r.Sent, r.Received}
	for _, x := range r.Reply.Explain {
		sensor, _ := w.whole.Find(x.Sensor)
		for k, takenAt := int64(0), w.sampleTimes(&w.whole.List()[sensor]); takenAt(k) < r.Received; k++ {
			times = append(times, max(r.Sent, takenAt(k)))
		}
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		longest = max(longest, times[i]-times[i-1])
	}
	return longest
}
