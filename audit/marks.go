package main

import (
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const markLasts = 2 * time.Second

// A mark is a sensor's one spell out of service. It was surely in force from Out[1] to In[0].
type mark struct {
	Sensor string     `json:"sensor"`
	Out    [2]float64 `json:"out"` // from the first try until the one that succeeded
	In     [2]float64 `json:"in"`
	// Doubtful is set if a try to take the sensor out had no known outcome, and so may take effect at any later time.
	Doubtful bool `json:"doubtful,omitempty"`
}

// sensorsToMark draws a sensor from each of some small questions, so those that are asked most are struck most.
func sensorsToMark(plan []*exchange, count int, random *rand.Rand) (ids []string) {
	for _, i := range random.Perm(len(plan)) {
		members := plan[i].question.members
		if id := members[random.IntN(len(members))].id; len(ids) < count && len(members) <= smallSet && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// setMarks takes the sensors out of service and puts them back, one after another.
func (r *recorder) setMarks(ids []string, done <-chan struct{}) {
	wait := func(d time.Duration) bool {
		select {
		case <-done:
			return false
		case <-time.After(d):
			return true
		}
	}
	server := 0
	// A change that never succeeds lasts beyond the end of the recording.
	change := func(method, id, body string) (times [2]float64, doubtful bool) {
		for times[0] = r.now(); ; {
			server = server%len(r.urls) + 1
			status, _, err := r.call(server, method, "/v1/out-of-service/"+url.PathEscape(id), []byte(body), 5*time.Second)
			if times[1] = r.now(); err == nil && status == http.StatusOK || !wait(100*time.Millisecond) {
				return times, doubtful
			}
			doubtful = doubtful || status != http.StatusServiceUnavailable
		}
	}
	for _, id := range ids {
		if !wait(max(markLasts, -time.Since(r.zero))) {
			return
		}
		m := &mark{Sensor: id}
		m.Out, m.Doubtful = change(http.MethodPut, id, `{"reason":"audit"}`)
		wait(markLasts)
		m.In, _ = change(http.MethodDelete, id, "")
		r.lines <- &exchange{Mark: m}
	}
}

// addMark makes two faults of a mark. While the sensor is surely out it must stand at its limits,
// and while it may be out it need not be prompt.
func (a *audit) addMark(m *mark) error {
	surely := &fault{Kind: outOfService, At: m.Out[1] + a.clockError, For: m.In[0] - m.Out[1] - a.clockError, Sensors: []string{m.Sensor}}
	if err := a.addFault(surely); err != nil {
		return err
	}
	maybe := &fault{Kind: outOfService, At: m.Out[0] - a.clockError, For: m.In[1] - m.Out[0] + 2*a.clockError}
	if m.Doubtful {
		maybe.For = math.Inf(1)
	}
	s := a.grid.byID[m.Sensor]
	s.faults = append(s.faults, maybe)
	a.marks[s] = spell{surely, maybe}
	return nil
}

type spell struct{ surely, maybe *fault }

// checkSkipped tests which sensors a reply left out, and then narrows its question to the rest.
// It reports whether the reply is whole enough for the other tests.
func (a *audit) checkSkipped(e *exchange) bool {
	r, q := e.reply, e.question
	if !e.Request.SkipOutOfService {
		return true
	}
	kept := filter(q.members, func(s *sensor) bool { return !slices.Contains(r.Skipped, s.id) })
	if len(kept) == 0 || len(kept)+len(r.Skipped) != len(q.members) {
		a.convict(dropped, e, "the skipped sensors are not a part of those that the query matches")
		return false
	}
	for _, s := range q.members {
		// A server with no leader may not have heard of the latest change.
		m, marked := a.marks[s]
		switch skipped := slices.Contains(r.Skipped, s.id); {
		case skipped && (!marked || r.fromEvidence() && !e.overlaps(m.maybe.At, m.maybe.end())):
			a.convict(dropped, e, "%s was in service", s.id)
		case !skipped && marked && r.fromEvidence() && m.surely.At < e.Sent && e.Received < m.surely.end():
			a.convict(malformed, e, "%s was out of service, and is not skipped", s.id)
		}
	}
	if r.Skipped != nil {
		e.question = q.over("skipping "+strings.Join(r.Skipped, ","), kept)
	}
	return true
}

func (a *audit) countMarks(replies []*exchange) {
	if len(a.marks) == 0 {
		return
	}
	skipping := filter(replies, func(e *exchange) bool { return e.reply.Skipped != nil })
	if a.note("marks: %d sensors were taken out of service; %d replies skipped one", len(a.marks), len(skipping)); skipping == nil {
		a.convict(unproved, nil, "no reply skipped a sensor")
	}
}
