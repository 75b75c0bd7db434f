package api

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Accuracy is the greatest width allowed: a number in the quantity's unit, or a percentage such as "2%".
// The zero value means that none was given.
type Accuracy struct {
	Given   bool
	Value   float64
	Percent bool
}

// Within is an absolute accuracy.
func Within(width float64) Accuracy { return Accuracy{Given: true, Value: width} }

// WithinPercent is a relative accuracy.
func WithinPercent(percent float64) Accuracy {
	return Accuracy{Given: true, Value: percent, Percent: true}
}

// Allows returns the greatest width allowed for the interval [low, high].
// A percentage is taken of the value nearest to zero, so it holds wherever the truth lies.
func (a Accuracy) Allows(low, high float64) float64 {
	if !a.Percent {
		return a.Value
	}
	return a.Value / 100 * max(0, low, -high)
}

// UnmarshalText reads "25" or "2%".
func (a *Accuracy) UnmarshalText(text []byte) error {
	number, percent := strings.CutSuffix(strings.TrimSpace(string(text)), "%")
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err != nil || value < 0 || math.IsNaN(value) || math.IsInf(value, 0) {
		return &Error{Code: "bad_accuracy", Message: fmt.Sprintf(
			`accuracy must be a finite number, zero or more, or a percentage such as "2%%", not %.40s`, text)}
	}
	*a = Accuracy{Given: true, Value: value, Percent: percent}
	return nil
}

func (a Accuracy) String() string {
	text := strconv.FormatFloat(a.Value, 'g', -1, 64)
	if a.Percent {
		return text + "%"
	}
	return text
}

// MarshalJSON writes a number, or a string for a percentage.
func (a Accuracy) MarshalJSON() ([]byte, error) {
	if a.Percent {
		return json.Marshal(a.String())
	}
	return json.Marshal(a.Value)
}

// UnmarshalJSON reads what MarshalJSON writes.
func (a *Accuracy) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	return a.UnmarshalText([]byte(strings.Trim(string(data), `"`)))
}
