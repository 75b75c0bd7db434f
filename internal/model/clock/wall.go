package clock

import (
	"io/fs"
	"strconv"
	"strings"
	"time"
)

// WallOutlastsBoots reports whether the wall clock has counted the time for which this machine was off. root is the machine's files.
// Without a battery it goes on from about the last shutdown, until NTP sets it. The service may not ask the kernel whether that has happened.
func WallOutlastsBoots(root fs.FS, wall time.Time) bool {
	if _, err := fs.Stat(root, "run/systemd/timesync/synchronized"); err == nil {
		return true
	}
	text, _ := fs.ReadFile(root, "sys/class/rtc/rtc0/since_epoch")
	hardware, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	// One that has lost its power is years behind. A sound one may keep local time.
	return err == nil && wall.Sub(time.Unix(hardware, 0)).Abs() < 24*time.Hour
}

// Told is what another machine's wall clock read, at some moment from Asked to Heard. Wall is zero if it did not say.
type Told struct {
	Wall         time.Time
	Asked, Heard Time
}

// Ahead is how far that clock is now ahead of our wall clock. Any drift since it was heard counts against a lead.
func (t Told) Ahead(now Time, wall time.Time) time.Duration {
	since := now.Sub(t.Heard)
	ahead := t.Wall.Add(since).Sub(wall)
	return min(ahead, max(0, ahead-drift(since)))
}
