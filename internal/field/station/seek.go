package station

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// A host that runs out of patience asks its own server, and if that brings no reply all the others.
// From then on it asks one at a time, lastSeek apart.
const lastSeek = 800 * time.Millisecond

func (h *Host) sendSeek(server int) {
	up := &wire.Up{Seek: true}
	if !h.ungreeted {
		up.Session, up.Key = h.session, h.key
	}
	if server == h.server {
		up.Way, up.Heard = h.moves, h.heard
	}
	h.Uplink.Send(server, up)
}

func (h *Host) seek(now clock.Time) {
	servers := 1
	if h.seeks == 1 && !h.ungreeted { // One that wants a session would be given several.
		servers = max(1, h.Servers-1)
	}
	for range servers {
		h.sendSeek((h.server + h.seeks) % h.Servers)
		h.seeks++
	}
	h.seekLater(now)
}

// seekLater adds jitter, so that hosts which lost a server together do not return together.
func (h *Host) seekLater(now clock.Time) {
	gap := h.waits.patience()
	if h.seeks > h.Servers {
		gap = lastSeek
	} else if h.seeks > 0 && !h.ungreeted {
		gap = h.waits.reply()
		if h.seeks == 1 {
			gap = h.waits.headStart()
		}
	}
	h.seekAt = now.Add(gap + time.Duration(h.random.Int64N(1+int64(gap/4))))
}
