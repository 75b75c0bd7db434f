package fieldlink

import (
	"os"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// greeting is the hub's preamble. A hardware clock can be slow to read, so it is not asked again once the time is known.
func (h *Hub) greeting() preamble {
	p, wall := preambleAt(h.Level.Levels()), time.Now()
	if h.knowsTime.Load() || clock.WallOutlastsBoots(os.DirFS("/"), wall) {
		h.knowsTime.Store(true)
		p.WallMs = wall.UnixMilli()
	}
	return p
}

// told is for a preamble that has just come, on a connection that was dialled at asked.
func (p preamble) told(asked clock.Time) clock.Told {
	if p.WallMs == 0 {
		return clock.Told{}
	}
	return clock.Told{Wall: time.UnixMilli(p.WallMs), Asked: asked, Heard: clock.Now()}
}
