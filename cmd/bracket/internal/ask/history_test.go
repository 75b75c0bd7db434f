package ask

import (
	"testing"
	"time"
)

func TestATimeOfDayIsTheLastOneThatHasPassed(t *testing.T) {
	now := time.Date(2027, 1, 6, 8, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"03:12":                "2027-01-06T03:12:00+01:00",
		"23:59:30":             "2027-01-05T23:59:30+01:00",
		"2026-12-24 18:00":     "2026-12-24T18:00:00+01:00",
		"2026-12-24T18:00:00Z": "2026-12-24T18:00:00Z",
	} {
		if got, err := parseTime(text, now); err != nil || got.Format(time.RFC3339) != want {
			t.Errorf("%s is %v, %v", text, got, err)
		}
	}
	if _, err := parseTime("last night", now); err == nil {
		t.Error("last night is a time")
	}
}
