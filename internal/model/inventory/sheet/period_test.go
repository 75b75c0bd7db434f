package sheet

import (
	"strings"
	"testing"
	"time"
)

func TestOnlyALinkedSensorsPeriodIsRounded(t *testing.T) {
	const fraction = 166667 * time.Microsecond
	old := mustRead(t, "id,quantity,min,max,period_ms,source\na,q,0,9.5,166.667,sensor://d/a\nb,q,0,9,166.667,feed://b\n")
	for patch, want := range map[string][2]time.Duration{
		"id,max\nb,8\n":               {167 * time.Millisecond, fraction},
		"id,period_ms\na,333.3\n":     {333 * time.Millisecond, fraction},
		"id,source\nb,sensor://d/b\n": {167 * time.Millisecond, 167 * time.Millisecond},
	} {
		_, next, err := readPatch(old, strings.NewReader(patch))
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range next.List() {
			if s.Period != want[s.ID[0]-'a'] {
				t.Errorf("after %q, %s has a period of %v", patch, s.ID, s.Period)
			}
		}
	}
}
