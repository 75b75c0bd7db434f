package clock

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestWallClockOutlastsBootsWithABatteryOrOnceItIsSet(t *testing.T) {
	const hardware = "sys/class/rtc/rtc0/since_epoch"
	for name, c := range map[string]struct {
		files fstest.MapFS
		want  bool
	}{
		"no hardware clock":   {nil, false},
		"one with no battery": {fstest.MapFS{hardware: {Data: []byte("41\n")}}, false},
		"one in local time":   {fstest.MapFS{hardware: {Data: []byte("1799996400\n")}}, true},
		"set by NTP":          {fstest.MapFS{"run/systemd/timesync/synchronized": {}}, true},
	} {
		if got := WallOutlastsBoots(c.files, time.Unix(1_800_000_000, 0)); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
