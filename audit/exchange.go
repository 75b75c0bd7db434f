package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
)

type request struct {
	Query      string `json:"query"`
	Accuracy   any    `json:"accuracy,omitempty"` // a number or a percentage; none for a decision
	DeadlineMs int64  `json:"deadline_ms"`
	Explain    bool   `json:"explain,omitempty"`
	List       bool   `json:"list,omitempty"`

	SkipOutOfService bool   `json:"skip_out_of_service,omitempty"`
	SampledAfter     string `json:"sampled_after,omitempty"`
	MaxAgeMs         int64  `json:"max_age_ms,omitempty"`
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
	Value     string   `json:"value"`
	Status    string   `json:"status"`
	Verdict   string   `json:"verdict"`
	Low       float64  `json:"low"`
	High      float64  `json:"high"`
	Sensors   int      `json:"sensors"`
	Listed    []listed `json:"listed"`
	Reachable *result  `json:"reachable"`
}

type listed struct {
	ID   string  `json:"id"`
	Low  float64 `json:"low"`
	High float64 `json:"high"`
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
	Reason     string        `json:"reason"`
	Unit       string        `json:"unit"`
	Version    uint64        `json:"version"`
	Blockers   []string      `json:"blockers"`
	OutOfRange []string      `json:"out_of_range"`
	Groups     []result      `json:"groups"`
	Certain    []string      `json:"certain"`
	Possible   []string      `json:"possible"`
	Explain    []explanation `json:"explain"`

	InstantAgeMs int64 `json:"instant_age_ms"`
}

// unbounded is true for the refusals of a server that cannot confirm its inventory.
func (r *reply) unbounded() bool { return r.Low == -math.MaxFloat64 && r.High == math.MaxFloat64 }

// fromEvidence is false for the refusals that a server makes from physical limits alone.
func (r *reply) fromEvidence() bool {
	return r.Reason != "no_quorum" && (r.Reason != "overloaded" || r.Version != 0)
}

// An exchange is one query of a recording. Times are milliseconds from time zero on its sender's clock.
type exchange struct {
	Sent     float64         `json:"sent_ns"`
	Received float64         `json:"received_ns"`
	Request  *request        `json:"request"`
	Body     json.RawMessage `json:"reply"`
	Failure  string          `json:"failure"`

	sender   int
	question *question
	reply    *reply // nil after a failure
}

// opens is the earliest instant that the reply may speak of. It left no sooner than the query did.
func (e *exchange) opens() float64 {
	return e.Sent - float64(min(e.Request.MaxAgeMs, e.reply.InstantAgeMs))
}

func (e *exchange) due() float64 { return e.Sent + float64(e.Request.DeadlineMs) }

func (e *exchange) served() bool { return e.reply != nil && e.reply.Reason != "no_server" }

func (e *exchange) overlaps(from, until float64) bool { return e.Sent <= until && from <= e.Received }

func (e *exchange) String() string {
	return fmt.Sprintf("%.1f to %.1f ms: %v -> %.330s%s", e.Sent, e.Received, *e.Request, e.Body, e.Failure)
}

func (a *audit) add(sender int, e *exchange) (err error) {
	if e.Request == nil {
		return errors.New("a line has no request")
	}
	if e.question, err = a.grid.parse(e.Request.Query, e.Request.SkipOutOfService); err != nil {
		return err
	}
	e.sender, a.exchanges = sender, append(a.exchanges, e)
	// A bound that is missing or null must not read as zero.
	e.reply = &reply{result: result{Low: math.NaN(), High: math.NaN()}}
	if err := json.Unmarshal(e.Body, e.reply); err != nil {
		e.reply = nil
		a.convict(malformed, e, "no reply can be read")
	}
	return nil
}

// readRecording takes gzipped JSON lines: a header, and then each query.
func (a *audit) readRecording(sender int, compressed io.Reader) error {
	r, err := gzip.NewReader(compressed)
	if err != nil {
		return err
	}
	var header struct {
		Queries int
		Freezes []freeze
	}
	lines := json.NewDecoder(r)
	if err := lines.Decode(&header); err != nil {
		return err
	}
	a.freezes[sender] = header.Freezes
	for range header.Queries {
		e := new(exchange)
		if err := lines.Decode(e); err != nil {
			return err
		}
		e.Sent, e.Received = e.Sent/1e6, e.Received/1e6
		if err := a.add(sender, e); err != nil {
			return err
		}
	}
	return nil
}
