package main

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
)

type request struct {
	Query        string `json:"query"`
	Accuracy     any    `json:"accuracy,omitempty"` // a number or a percentage; none for a decision
	DeadlineMs   int64  `json:"deadline_ms"`
	Explain      bool   `json:"explain,omitempty"`
	List         bool   `json:"list,omitempty"`
	SampledAfter string `json:"sampled_after,omitempty"`

	SkipOutOfService bool `json:"skip_out_of_service,omitempty"`
}

// allowedWidth is the widest that an answer v may be.
func (r *request) allowedWidth(v span) float64 {
	switch accuracy := r.Accuracy.(type) {
	case float64:
		return accuracy
	case string:
		nearestZero := max(0, v.low, -v.high)
		return math.Nextafter(numberOr(strings.TrimSuffix(accuracy, "%"), 0)/100*nearestZero, math.Inf(1))
	}
	return math.Inf(1)
}

// A result is what a reply, a group and a reachable part have in common.
type result struct {
	Value   string  `json:"value"`
	Status  string  `json:"status"`
	Verdict string  `json:"verdict"`
	Low     float64 `json:"low"`
	High    float64 `json:"high"`
	Sensors int     `json:"sensors"`
}

func (r *result) span() span { return span{r.Low, r.High} }

// A reportID orders one sensor's reports. It is zero for a sensor at its physical limits.
type reportID struct {
	Incarnation uint64 `json:"incarnation"`
	Seq         uint32 `json:"seq"`
}

func (r reportID) before(other reportID) bool {
	return r.Incarnation < other.Incarnation || r.Incarnation == other.Incarnation && r.Seq < other.Seq
}

type explanation struct {
	reportID
	Sensor string  `json:"sensor"`
	Low    float64 `json:"low"`
	High   float64 `json:"high"`
}

type reply struct {
	result
	Reason    string        `json:"reason"`
	Unit      string        `json:"unit"`
	ID        string        `json:"id"`
	Version   uint64        `json:"version"`
	Blockers  []string      `json:"blockers"`
	Skipped   []string      `json:"skipped"`
	Reachable *result       `json:"reachable"`
	Groups    []result      `json:"groups"`
	Certain   []string      `json:"certain"`
	Possible  []string      `json:"possible"`
	Explain   []explanation `json:"explain"`
}

// fromEvidence is false for the refusals that a server makes from physical limits alone.
func (r *reply) fromEvidence() bool {
	return r.Reason != "no_quorum" && (r.Reason != "overloaded" || r.Version != 0)
}

// An exchange is one line of a recording. Times are milliseconds from time zero on the recorder's clock.
// A line with no request and no mark is a stall: the recorder itself did not run from Sent to Received.
type exchange struct {
	Server   int             `json:"server,omitempty"`
	Sent     float64         `json:"sent"`
	Received float64         `json:"received"`
	Since    float64         `json:"since,omitempty"` // the earliest that sampled_after can stand for
	Request  *request        `json:"request,omitempty"`
	Status   int             `json:"http,omitempty"`
	Body     json.RawMessage `json:"body,omitempty"`
	Failure  string          `json:"failure,omitempty"`
	Mark     *mark           `json:"mark,omitempty"`

	recorder int
	question *question
	reply    *reply // nil unless the status was 200
}

func (e *exchange) due() float64 { return e.Sent + float64(e.Request.DeadlineMs) }

func (e *exchange) overlaps(from, until float64) bool { return e.Sent <= until && from <= e.Received }

func (e *exchange) String() string {
	asked, _ := json.Marshal(e.Request) // plain data
	asked = []byte(strings.NewReplacer(`\u003e`, ">", `\u003c`, "<").Replace(string(asked)))
	return fmt.Sprintf("server %d, %.1f to %.1f ms: %s -> %d %.330s%s", e.Server, e.Sent, e.Received, asked, e.Status, e.Body, e.Failure)
}

// add takes one line of the given recorder's recording.
func (a *audit) add(recorder int, e *exchange) (err error) {
	e.recorder = recorder
	if e.Mark != nil {
		return a.addMark(e.Mark)
	}
	if e.Request == nil {
		a.stalls = append(a.stalls, e)
		return nil
	}
	if e.question, err = a.grid.parse(e.Request.Query); err != nil {
		return err
	}
	a.exchanges = append(a.exchanges, e)
	if e.Status != http.StatusOK {
		return nil
	}
	// A bound that is missing or null must not read as zero.
	e.reply = &reply{result: result{Low: math.NaN(), High: math.NaN()}}
	if err := json.Unmarshal(e.Body, e.reply); err != nil {
		e.reply = nil
		a.convict(malformed, e, "%v", err)
	}
	return nil
}

func (a *audit) readRecording(recorder int, compressed io.Reader) error {
	r, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	return eachJSON(r, func(e *exchange) error { return a.add(recorder, e) })
}
