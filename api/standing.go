package api

import "reflect"

// Standing is a question that the cluster itself repeats.
type Standing struct {
	Name string `json:"name,omitempty"`
	Request
	EveryMs int `json:"every_ms"`
	// ForMs is how long a decision must have been yes before it holds.
	ForMs int `json:"for_ms,omitempty"`
	// Owner names the operator's token that may change or remove it. An administrator always may.
	Owner string `json:"owner,omitempty"`
}

// Equal reports whether two standing questions agree in every field.
func (s Standing) Equal(other Standing) bool {
	same := s.Request.Equal(other.Request)
	s.Request, other.Request = Request{}, Request{}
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
	// Server is the one that made the result.
	Server int `json:"server,omitempty"`
	// Parts has one entry, or one for each group.
	Parts []Part `json:"parts"`
	// Reply is nil if there is no recent one, and Problem then says why.
	Reply   *Reply `json:"reply,omitempty"`
	Problem string `json:"problem,omitempty"`
	// AgeMs is how long ago Reply was asked.
	AgeMs int64 `json:"age_ms,omitempty"`
}

// Part is the state of a whole question, or of one of its groups.
type Part struct {
	Group string `json:"group,omitempty"`
	State State  `json:"state"`
	// YesMs is how long every reply has said yes.
	YesMs int64 `json:"yes_ms,omitempty"`
	// TimesHeld is how often the server that replies has seen it begin to hold, since that server started or the question changed.
	TimesHeld int `json:"times_held,omitempty"`
	// RaisedAtMs is when its alarm was last raised, in Unix milliseconds. Only a no ends an alarm, which is then Cleared.
	RaisedAtMs int64 `json:"raised_at_ms,omitempty"`
	Cleared    bool  `json:"cleared,omitempty"`
}
