package inventory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// MaxStationSensors is the most sensors that one station may have.
const MaxStationSensors = 1000

const (
	// MaxSensors is the most that a site may have, and MaxPartitionSensors the most that one partition has been run with.
	MaxSensors          = 10_000_000
	MaxPartitionSensors = 1_000_000
	// MaxLabels counts the columns of numbers too.
	MaxLabels    = 64
	maxNameBytes = 200
	maxNoteBytes = 1000
	// maxMagnitude is about where a float64 stops holding every whole number. No sum of such limits can overflow.
	maxMagnitude = 1e15
	maxCost      = 1e9
	minPeriod    = 50 * time.Millisecond
	maxDuration  = time.Hour
)

// check enforces the rules that concern one sensor alone. Stored inventories must pass it, so new rules belong in review.
func (s *Sensor) check() error {
	err := cmp.Or(
		checkName(FieldID, s.ID),
		checkName(FieldStation, s.Station),
		checkName(FieldQuantity, s.Quantity),
		checkText(FieldUnit, s.Unit, maxNameBytes, ""),
		checkText(FieldSource, s.Source, maxNoteBytes, ""),
		checkNote(FieldAssume, s.Assume),
		checkNote(FieldOutOfService, s.OutOfService),
		checkRange(FieldMin, s.Limits.Lo, -maxMagnitude, maxMagnitude),
		checkRange(FieldMax, s.Limits.Hi, -maxMagnitude, maxMagnitude),
		checkRange(FieldPeriod, milliseconds(s.Period), milliseconds(minPeriod), milliseconds(maxDuration)),
		checkRange(FieldLatency, milliseconds(s.Latency), 0, milliseconds(maxDuration)),
		checkRange(FieldCost, s.Cost, 1, maxCost),
		s.checkRead(),
	)
	switch {
	case err != nil:
		return err
	case s.Limits.Lo > s.Limits.Hi:
		return fmt.Errorf("min %v is above max %v", s.Limits.Lo, s.Limits.Hi)
	case math.IsInf(s.MaxRate, 1):
		return nil
	}
	return checkRange(FieldMaxRate, s.MaxRate, 0, maxMagnitude)
}

// CheckLabelNames refuses names that are too many, repeated or not text.
func CheckLabelNames(names []string) error {
	if len(names) > MaxLabels {
		return fmt.Errorf("there are %d labels; the most is %d", len(names), MaxLabels)
	}
	for i, name := range names {
		if err := checkName("a label's name", name); err != nil {
			return err
		}
		if name == FieldID || name == FieldStation || slices.Contains(names[:i], name) {
			return fmt.Errorf("there are two columns named %s", name)
		}
	}
	return nil
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func checkRange(what string, v, least, most float64) error {
	if least <= v && v <= most {
		return nil
	}
	return fmt.Errorf("%s is %.10g; it must be from %.10g to %.10g", what, v, least, most)
}

// CheckStationName refuses one that no inventory can have.
func CheckStationName(name string) error { return checkName(FieldStation, name) }

func checkName(what, text string) error {
	if text == "" {
		return fmt.Errorf("%s is empty", what)
	}
	return checkText(what, text, maxNameBytes, "")
}

// checkNote is for free text, which may run over several lines.
func checkNote(what, text string) error { return checkText(what, text, maxNoteBytes, "\n\t") }

func checkText(what, text string, maxBytes int, allowedControls string) error {
	switch {
	case len(text) > maxBytes:
		return fmt.Errorf("%s is %d bytes long; the most is %d", what, len(text), maxBytes)
	case IsPlain(text):
		return nil
	case !utf8.ValidString(text):
		return fmt.Errorf(`%s %q is not UTF-8; save the file as "CSV UTF-8"`, what, text)
	case strings.TrimSpace(text) != text:
		return fmt.Errorf("%s %q begins or ends with a space", what, text)
	}
	for _, r := range text {
		if unicode.IsControl(r) && !strings.ContainsRune(allowedControls, r) {
			return fmt.Errorf("%s %q contains a control character", what, text)
		}
	}
	return nil
}
