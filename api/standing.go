package api

import (
	"cmp"
	"maps"
	"reflect"
)

// Standing is a question that the cluster itself repeats.
type Standing struct {
	Name string `json:"name,omitempty"`
	Request
	EveryMs int `json:"every_ms"`
	// ForMs is how long a decision must have been yes before it holds.
	ForMs int `json:"for_ms,omitempty"`
	// Owner names the operator's token that may change or remove it. An administrator always may.
	Owner string `json:"owner,omitempty"`
	// ClearMargin is how far inside the limit the whole interval must be for a hold to end. With Each, that is each sensor's limit.
	ClearMargin float64 `json:"clear_margin,omitempty"`
	// Severity and Labels are given to its alerts.
	Severity string            `json:"severity,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
	// Each keeps an alarm for each sensor that passes a count's test.
	Each bool `json:"each,omitempty"`
}

// Equal reports whether two standing questions agree in every field.
func (s Standing) Equal(other Standing) bool {
	same := s.Request.Equal(other.Request) && maps.Equal(s.Labels, other.Labels)
	s.Request, other.Request, s.Labels, other.Labels = Request{}, Request{}, nil, nil
	return same && reflect.DeepEqual(s, other)
}

// State is where a standing question, or one of its groups, stands now.
type State string

// A decision is StateNo, StatePending or StateHolds, and any other question StateAnswered, unless it is StateUnknown.
const (
	StateAnswered State = "answered"
	StateNo       State = "no"
	// StatePending is yes, but not yet for long enough.
	StatePending State = "pending"
	StateHolds   State = "holds"
	// StateUnknown is "cannot tell": the latest reply is a refusal, or is too old.
	StateUnknown State = "unknown"
)

// StandingStatus is a standing question with its latest result.
type StandingStatus struct {
	Standing
	// Edition changes with its settings. A change that gives it as if_edition is refused if they have changed since.
	Edition string `json:"edition,omitempty"`
	// Server is the one that made the result.
	Server int `json:"server,omitempty"`
	// Parts has one entry, or one for each group. With Each, it has the sensors that pass, may pass or have alarms on, and then one for the others.
	Parts []Part `json:"parts"`
	// Reply is nil if there is no recent one, and Problem then says why.
	Reply   *Reply `json:"reply,omitempty"`
	Problem string `json:"problem,omitempty"`
	// AgeMs is how long ago Reply was asked.
	AgeMs int64 `json:"age_ms,omitempty"`
	// Acknowledged is the latest of its parts', if every alarm that is on has one.
	Acknowledged *Acknowledged `json:"acknowledged,omitempty"`
}

// Part is the state of a whole question, or of one of its groups or sensors.
type Part struct {
	Group  string `json:"group,omitempty"`
	Sensor string `json:"sensor,omitempty"`
	// Others is how many sensors it stands for, if it is for those that have no part of their own.
	Others *int  `json:"others,omitempty"`
	State  State `json:"state"`
	// YesMs is how long every reply has said yes.
	YesMs int64 `json:"yes_ms,omitempty"`
	// TimesHeld is how often the server that replies has seen it begin to hold, since that server started or the question changed.
	TimesHeld int `json:"times_held,omitempty"`
	// RaisedAtMs is when its alarm was last raised, in Unix milliseconds. Only a no ends an alarm, which is then Cleared.
	RaisedAtMs int64 `json:"raised_at_ms,omitempty"`
	Cleared    bool  `json:"cleared,omitempty"`
	// Low and High are given only with Each, and only if known. They bound a sensor's value, or how many of the others pass.
	Low  *float64 `json:"low,omitempty"`
	High *float64 `json:"high,omitempty"`
	// Hold is zero unless the alarm is on. It names that hold on every server.
	Hold         uint64        `json:"hold,omitempty"`
	Acknowledged *Acknowledged `json:"acknowledged,omitempty"`
}

// Name is that of its group or its sensor.
func (p Part) Name() string { return cmp.Or(p.Group, p.Sensor) }

// Acknowledged says who has seen a hold, and when, in Unix milliseconds.
type Acknowledged struct {
	By   string `json:"by"`
	AtMs int64  `json:"at_ms"`
}

// Acknowledge picks the alarms of a question that are to be acknowledged. With no field, it is all that are on.
type Acknowledge struct {
	Group  string `json:"group,omitempty"`
	Sensor string `json:"sensor,omitempty"`
	// Holds has the Part.Hold of those that the caller saw. No other hold is acknowledged.
	Holds []uint64 `json:"holds,omitzero"`
}
