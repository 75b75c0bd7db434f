package api

import "testing"

func TestWhatCountsAsAChange(t *testing.T) {
	value := func(low, high float64) *Reply { return &Reply{Status: Answer, Low: low, High: high} }
	decision := func(v Verdict, low float64) *Reply {
		return &Reply{Status: Answer, Verdict: v, Low: low, High: low + 1}
	}
	groups := func(a, b Verdict) *Reply {
		return &Reply{Groups: []Group{{Value: "a", Verdict: a}, {Value: "b", Verdict: b}}}
	}
	listed := func(high float64, feeder string) *Reply {
		return &Reply{Certain: []string{"a"}, Listed: []Listed{{ID: "a", High: high, Labels: map[string]string{"feeder": feeder}}}}
	}
	for name, c := range map[string]struct {
		last, next *Reply
		changed    bool
	}{
		"the first reply":   {nil, value(1, 2), true},
		"inside the last":   {value(1, 4), value(2, 3), false},
		"partly outside":    {value(1, 4), value(3, 5), true},
		"now a refusal":     {value(1, 4), &Reply{Status: Refusal, Low: 2, High: 3}, true},
		"the same verdict":  {decision(Yes, 10), decision(Yes, 20), false},
		"another verdict":   {decision(Yes, 10), decision(No, 10), true},
		"the same groups":   {groups(Yes, No), groups(Yes, No), false},
		"one group changed": {groups(Yes, No), groups(Yes, Unknown), true},
		"one is skipped":    {decision(No, 1), &Reply{Status: Answer, Verdict: No, Skipped: []string{"a"}}, true},
		"another unit":      {value(1, 4), &Reply{Status: Answer, Low: 2, High: 3, Unit: "MW"}, true},
		"the same list":     {listed(3, "1"), listed(2, "1"), false},
		"a listed value":    {listed(3, "1"), listed(4, "1"), true},
		"a listed label":    {listed(3, "1"), listed(3, "9"), true},
		"another blocker":   {&Reply{Blockers: []string{"a"}}, &Reply{Blockers: []string{"a", "b"}}, true},
		"one is lost":       {&Reply{Verdict: No}, &Reply{Verdict: No, Unreachable: 1}, true},
		"one is retired":    {&Reply{Verdict: No, Sensors: 3}, &Reply{Verdict: No, Sensors: 2}, true},
		"other sensors":     {&Reply{Certain: []string{"a"}}, &Reply{Certain: []string{"b"}}, true},
	} {
		if c.last.Covers(c.next) == c.changed {
			t.Errorf("%s: want changed to be %v", name, c.changed)
		}
	}
}
