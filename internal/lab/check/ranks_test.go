package check

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// At 2.6 s, a reads 12, b 48 and c 30.
func TestRanksAreJudged(t *testing.T) {
	listing := func(listed ...api.Listed) func(*Record) { return func(r *Record) { r.Reply.Listed = listed } }
	a, b, c := api.Listed{ID: "a", Low: 12, High: 12}, api.Listed{ID: "b", Low: 47, High: 48}, api.Listed{ID: "c", Low: 30, High: 30}
	for name, test := range map[string]struct {
		Record
		wrong int
	}{
		"the top two":                    {asked(2600, "topk(2, load)", 1, 30, 30, listing(b, c)), 0},
		"all there are":                  {asked(2600, "bottomk(5, load)", 1, 47, 48, listing(a, c, b)), 0},
		"beaten within the accuracy":     {asked(2600, "topk(2, load)", 18, 12, 30, listing(b, a)), 0},
		"beaten by more":                 {asked(2600, "topk(2, load)", 17, 30, 30, listing(b, a)), 1},
		"undercut by more":               {asked(2600, "bottomk(1, load)", 17, 12, 12, listing(c)), 1},
		"the bounds of the first":        {asked(2600, "topk(2, load)", 1, 47, 48, listing(b, c)), 1},
		"too few":                        {asked(2600, "topk(2, load)", 1, 30, 30, listing(b)), 1},
		"one twice":                      {asked(2600, "topk(2, load)", 1, 30, 30, listing(b, b)), 1},
		"out of order":                   {asked(2600, "topk(2, load)", 1, 30, 30, listing(c, b)), 1},
		"listed too wide":                {asked(2600, "topk(2, load)", 0.5, 30, 30, listing(b, c)), 1},
		"listed falsely":                 {asked(2600, "topk(1, load)", 1, 48, 48, listing(api.Listed{ID: "b", Low: 46, High: 47})), 1},
		"an interpolated quantile":       {asked(2600, "quantile(0.75, load)", 0, 39, 39), 0},
		"a spread":                       {asked(2600, "spread(load)", 1, 35.5, 36), 0},
		"the spread of two":              {asked(2600, "spread(load)", 1, 18, 18), 1},
		"a spread's verdict by rounding": {asked(2600, "spread(load) > 36", 0, math.Nextafter(36, 37), 37, verdict(api.Yes)), 1},
		"the nearest value":              {asked(2600, "quantile(0.75, load)", 0, 48, 48), 1},
		"a verdict on its limit":         {asked(2600, "quantile(0.1, load) > 15.6", 0, 15.6, 15.6, verdict(api.No)), 0},
		"a verdict that rounding gave":   {asked(2600, "quantile(0.1, load) > 15.6", 0, math.Nextafter(15.6, 16), 16, verdict(api.Yes)), 1},
	} {
		if r := Judge(smallRun(t, test.Record)); r.Wrong != test.wrong || r.Broken() != test.wrong {
			t.Errorf("%s: %v", name, r)
		}
	}
	// Once a is unreachable, the bounds of the second hold wherever it is. But it may be the first.
	for query, dropped := range map[string]int{"topk(2, load)": 1, "quantile(0.5, load)": 0, "quantile(0.6, load)": 1, "spread(load)": 1} {
		run := smallRun(t, asked(10_600, query, 10, 30, 40))
		switch query[0] {
		case 's':
			run.Records[0].Reply.Low, run.Records[0].Reply.High = 10, 20
		case 't':
			listing(api.Listed{ID: "b", Low: 40, High: 40}, c)(&run.Records[0])
		}
		run.Faults = []workload.Fault{{Kind: workload.Cut, Stations: []string{"s1"}, For: time.Minute}}
		if r := Judge(run); r.Dropped != dropped || r.Broken() != dropped {
			t.Errorf("%s: %v", query, r)
		}
	}
}
