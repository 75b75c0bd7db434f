package source

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestFedSources(t *testing.T) {
	for text, want := range map[string]Feeding{
		"feed://t1": {Heartbeat: 3 * time.Second}, "FEED://Yard/T1:oil?deadband=0.5&heartbeat_ms=900000": {Deadband: 0.5, Heartbeat: 15 * time.Minute},
		"sensor://pole-7/oil?signals=free&deadband=1": {Deadband: 1, Heartbeat: 3 * time.Second, OwnClock: true}, "sensor://pole-7": {}, "sensor://a/b?signals=yes": {},
		"iec104://rtu/1/1": {}, "feed": {}, "": {},
	} {
		if got := FeedingOf(wire.Spec{Source: text, Period: time.Second}); got != want {
			t.Errorf("%s gave %+v", text, got)
		}
	}
	if got := FedOf("feed://A%3Fb?scale=2").Address(); got != "feed://A?b" {
		t.Errorf("got %s", got)
	}
	for text, want := range map[string]string{
		"feed://": "1 to 200 bytes", "feed://a b": "no spaces", "feed://a&deadband=2": "begin the options with ?", "feed://a?dead=2": "unknown option",
		"feed://a?deadband=-1": "from 0", "feed://a?deadband=NaN": "from 0", "feed://a?deadband=2%25": "sensor's unit", "feed://a?heartbeat_ms=0": "from 1",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %s", text, err, want)
		}
	}
}
