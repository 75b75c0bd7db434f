package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// syncGap is the longest pause in the snapshots with which stations greet a new engine, and firstSync the longest wait for the first.
	syncGap, firstSync = 30 * time.Millisecond, 200 * time.Millisecond
	// Snapshots count as pouring in while all would have come within slowestSync.
	slowestSync = 3 * time.Second
)

// synced notes a station's first snapshot.
func (e *Engine) synced(now clock.Time) {
	e.unsynced--
	e.syncDue = min(now.Add(syncGap), max(now, e.syncDue).Add(slowestSync/time.Duration(len(e.links))))
}

// syncing reports whether stations are still greeting this engine. A round would be tallied in vain, and delay them.
func (e *Engine) syncing(now clock.Time) bool { return e.unsynced > 0 && now < e.syncDue }
