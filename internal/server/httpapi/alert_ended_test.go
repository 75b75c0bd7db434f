package httpapi

import (
	"bufio"
	"strings"
	"testing"

	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/testkit/testtool"
)

// The test with a real Prometheus cannot wait ten minutes for this series, and that of the rules is given it by hand.
func TestOldEndOfAnAlarmHasTheSeriesThatTheRulesRead(t *testing.T) {
	var page strings.Builder
	buffered := bufio.NewWriter(&page)
	writeAlarms(buffered, standing.AlarmReport{Ended: []alarms.Alarm{{Question: "over", Group: "18", Transitions: 6}}})
	if testtool.Must(t, buffered.Flush()); !strings.Contains(page.String(), "\nbracket_question_ended{part=\"18\",question=\"over\"} 1\n") {
		t.Errorf("got %s", page.String())
	}
}
