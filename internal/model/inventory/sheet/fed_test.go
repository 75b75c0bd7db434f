package sheet

import (
	"strings"
	"testing"
)

func TestFedRowsThatCannotBeMeantAreRefused(t *testing.T) {
	for csv, want := range map[string]string{
		"id,quantity,min,max,Dead band,source\na,q,0,9,2,feed://a":                  "put it in the source as deadband=",
		"id,quantity,min,max,heartbeat_ms,source\na,q,0,9,500,feed://a":             "put it in the source as heartbeat_ms=",
		"id,quantity,min,max,source\na,q,0,9,feed://a\nb,q,0,9,feed://a?deadband=1": `key a of the feed is read by sensor "a" too`,
	} {
		if _, err := Read(strings.NewReader(csv)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", csv, err, want)
		}
	}
}
