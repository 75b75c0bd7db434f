package check

import "testing"

// Sensor c reads 30, give or take 2. The other two add up to 61.
func TestReplyMustAllowForADeadband(t *testing.T) {
	for _, c := range []struct {
		low, high float64
		offends   bool
	}{{89, 93, false}, {91, 91, true}, {89, 92.9, true}} {
		run := smallRun(t, asked(20100, "sum(load)", 4, c.low, c.high))
		run.Inventory.List()[2].Source, run.Truth[2].Values = "feed://c?deadband=2", []float64{30}
		if r := Judge(run); len(r.Offences) > 0 != c.offends {
			t.Errorf("%+v: got %v", c, r)
		}
	}
}
