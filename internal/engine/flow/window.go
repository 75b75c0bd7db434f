package flow

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A whole site may risk leastWindow probes, or one part in wary of that once a link has been full.
	leastWindow, wary = 2000.0, 8
	// Each entry that comes with no wait allows windowGrowth probes, and a late one only the next.
	windowGrowth, windowHalfLife = 3, time.Second
	// Small plans may overdraw the window to wholeShare of its size, so that large ones never keep them out.
	wholeShare = 1.5
)

// window bounds a wave of probes by what the links have lately carried. A queue shows only once the wave has left, so no rate could.
// Its counts fade, so lost probes and slow sensors do not clog it.
type window struct {
	least                  float64
	asked, prompt, delayed float64
	// wasFull says that a link has been, and that the links have not proved wide since.
	wasFull bool
}

func (w *window) came(entries int, wait time.Duration) {
	if wait > shortQueue {
		w.delayed += float64(entries)
	} else if w.prompt += float64(entries); w.provesWide() {
		w.wasFull = false
	}
}

func (w *window) fade(took time.Duration) {
	kept := clock.Faded(1.0, took, windowHalfLife)
	w.asked, w.prompt, w.delayed = kept*w.asked, kept*w.prompt, kept*w.delayed
}

func (w *window) provesWide() bool { return w.prompt >= w.least }

// room is how many probes one large plan may send. That is only a part of what is free, since other servers may be planning too.
func (w *window) room() float64 { return min(w.size()/windowGrowth, w.size()+w.delayed-w.asked) }

// isOverdrawn reports whether small plans must wait too.
func (w *window) isOverdrawn() bool { return w.wasFull && w.asked >= wholeShare*w.size()+w.delayed }

func (w *window) size() float64 {
	if w.wasFull {
		return max(w.least/wary, windowGrowth*w.prompt)
	}
	return max(w.least, windowGrowth*w.prompt)
}

// isUntried reports whether a wave has been asked for that the links have yet to show their room for.
func (w *window) isUntried() bool {
	return !w.provesWide() && w.asked > max(w.least/windowGrowth, w.prompt)
}
