package query

import (
	"strings"
	"testing"
)

func TestADecisionIsRestatedInsideItsLimit(t *testing.T) {
	for _, c := range []struct {
		text  string
		limit Comparison
		want  string
	}{
		{`max(v{a="> 1"})>=0.3`, Comparison{Operator: AtLeast, Limit: 0.3}, `max(v{a="> 1"}) > 0.2`},
		{"sum(a) - sum(b) < 0.9 * low by (f)", Comparison{Operator: Below, Limit: -7}, "sum(a) - sum(b) < -6.9 by (f)"},
	} {
		if got := Redecided(c.text, new(c.limit.Inside(0.1))); got != c.want {
			t.Errorf("%s became %s", c.text, got)
		}
	}
}

func TestPassingCountsTheSensorsThatAreNotClearOfAMargin(t *testing.T) {
	for text, want := range map[string]string{
		"count(oil > 95) > 0":                   "count(oil > 93)",
		`COUNT( v{a=")"} <= 207 or >= 253 )>=1`: `COUNT( v{a=")"} > 251 or < 209)`,
		"count(load / rating > 3) > 0":          "count(load / rating > 1)",
		"count(load > 0.9 * rating) > 0":        "divide the reading",
		"count(v < 10 or > 13) > 0":             "could ever end",
		"count(oil > 95) by (feeder) > 0":       "no by clause",
		"count(oil > 95) > 1":                   "whether any sensor",
		"count(oil > 95) >= 0":                  "whether any sensor",
		"count(oil > 95)":                       "whether any sensor",
		"max(oil) > 0":                          "whether any sensor",
	} {
		if got, err := Passing(text, 2); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s: %q, %v", text, got, err)
		}
	}
}
