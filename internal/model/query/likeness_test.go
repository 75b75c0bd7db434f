package query

import "testing"

func TestWhichEditsKeepAQuerysGroupsAndItsMeasure(t *testing.T) {
	const first = `sum(load{site="a",phase="1"}) by (feeder) > 400`
	for text, want := range map[string][2]bool{
		`sum( load{phase="1", site="a"} ) >= 500 by (feeder)`:          {true, true},
		`sum(Load{Site="a",PHASE="1"}) by (Feeder) > 400`:              {true, true},
		`sum(load{site="A",phase="1"}) by (feeder) > 400`:              {true, false},
		`sum(load{site="a",phase="1"}) by (feeder) > capacity`:         {true, true},
		`sum(load{site="a",phase="1"}) by (region) > 400`:              {false, true},
		`sum(load{site="a",phase="1"}) > 400`:                          {false, true},
		`sum(load{site="a",phase="1"}) by (feeder) < 400`:              {true, false},
		`max(load{site="a",phase="1"}) by (feeder) > 400`:              {true, false},
		`sum(solar{site="a",phase="1"}) by (feeder) > 400`:             {true, false},
		`sum(load{site="b",phase="1"}) by (feeder) > 400`:              {true, false},
		`sum(load{site="a",phase="1"} / rating) by (feeder) > 400`:     {true, false},
		`sum(load{site="a",phase="1"}) - sum(solar) by (feeder) > 400`: {true, false},
	} {
		if got := [2]bool{SameGroups(first, text), SameMeasure(first, text)}; got != want {
			t.Errorf("%s: %v", text, got)
		}
	}
	if !SameMeasure("count(oil > 95) > 0", "count(oil > 90) > 0") || SameMeasure("count(oil > 95) > 0", "count(oil < 95) > 0") {
		t.Error("a count's test is not taken as a limit is")
	}
}
