package stutter

import (
	"hash/crc32"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// An engine whose load is over busyLoad percent loses questions to the others.
	busyLoad = 40
	// From fullLoad on it has little time to spare, and from fullLoad+fullSpan on none.
	fullLoad, fullSpan = 85, 15
	// What a server told of its load counts for loadLife.
	loadLife = 3 * time.Second
	// A peak falls by one point in each peakFall. Otherwise a heavy question would come back as soon as its leaving had shown.
	peakFall = 200 * time.Millisecond
)

// Leaves reports whether a question should go from an engine to another, given their loads in percent.
// Each question moves at a difference of its own, which is the same for all who ask it.
// So only as many go as even the load out, and the others keep their rounds together.
func Leaves(question string, load, other int) bool {
	return load > busyLoad && load-other > lot(question, busyLoad)
}

// full reports whether an engine has no time to spare for this question. More are turned away as its load grows.
func full(question string, load int) bool { return load > fullLoad+lot(question, fullSpan) }

func lot(question string, outOf uint32) int { return int(crc32.ChecksumIEEE([]byte(question)) % outOf) }

// Load is what a server's health checks have told of its busiest engine. The zero value has been told nothing, as by an older server.
type Load struct {
	latest, peak      int
	peakAt, goodUntil clock.Time
}

// Note takes the percentage of the time that the engine has lately been at work.
func (l *Load) Note(now clock.Time, percent int) {
	if percent >= l.peakOfLate(now) {
		l.peak, l.peakAt = percent, now
	}
	l.latest, l.goodUntil = percent, now.Add(loadLife)
}

func (l *Load) known(now clock.Time) bool { return l.goodUntil != 0 && now < l.goodUntil }

func (l *Load) peakOfLate(now clock.Time) int {
	if !l.known(now) {
		return 0
	}
	return max(l.latest, l.peak-int(now.Sub(l.peakAt)/peakFall))
}
