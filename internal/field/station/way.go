package station

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// A host stays on a relay for firstReturn before it tries its home. Each try doubles that, up to lastReturn,
// since a link that is still poor may answer one seek well.
const firstReturn, lastReturn = 4 * time.Second, 10 * time.Minute

// way is the link that a host talks on, and what it needs to change links without snapshots.
type way struct {
	server int
	moves  uint32
	// heard is the highest number of the session's orders, and recent its frames of the last wire.ResendFor.
	heard  uint64
	recent []sentFrames
	// home is the server that last greeted or summoned the host. It is next tried at homeAt, and must have answered by homeBy.
	home           int
	homeAt, homeBy clock.Time
	homeGap        time.Duration
}

type sentFrames struct {
	at     clock.Time
	frames []wire.Frame
}

func (h *Host) sendFrames(now clock.Time, frames []wire.Frame) {
	h.Uplink.Send(h.server, &wire.Up{Session: h.session, Key: h.key, Frames: frames, Way: h.moves, Heard: h.heard})
	h.waits.begin(now)
}

func (w *way) keep(now clock.Time, frames []wire.Frame) {
	for len(w.recent) > 0 && now.Sub(w.recent[0].at) > wire.ResendFor {
		w.recent[0], w.recent = sentFrames{}, w.recent[1:]
	}
	w.recent = append(w.recent, sentFrames{now, frames})
}

// mayResume reports whether the silence is so short that the lost frames are still kept. A gap would cost a snapshot anyway.
func (h *Host) mayResume(now clock.Time) bool { return now.Sub(h.waits.since) < wire.ResendFor/2 }

// sought reports whether the host is waiting for this server to answer a seek.
func (h *Host) sought(now clock.Time, server int) bool {
	return h.seeks > 0 || server == h.home && now <= h.homeBy
}

func (w *way) setHome(server int) { w.home, w.homeGap = server, firstReturn }

// mayDecline reports whether a message is a greeting that lets the host keep its session, and it can.
func (h *Host) mayDecline(now clock.Time, down *wire.Down) bool {
	return down.Keep != 0 && down.Keep <= h.session && h.session < down.Session && !h.ungreeted && h.mayResume(now)
}

func (h *Host) move(now clock.Time, server int) {
	h.server, h.sendAt, h.homeAt = server, now, clock.Never
	h.moves++
	if server != h.home {
		h.homeAt = now.Add(h.homeGap)
	}
}

// resume carries the session on by another link. Each side sends again what the other may have missed.
func (h *Host) resume(now clock.Time, server int) {
	h.move(now, server)
	h.sendSeek(server)
	h.waits.end(now, false)
	h.resend(now)
	h.seeks = 0
	h.seekLater(now)
}

// resend sends the unacknowledged frames in as few messages as it can.
func (h *Host) resend(now clock.Time) {
	var frames []wire.Frame
	entries := 0
	for _, sent := range h.recent {
		for _, f := range sent.frames {
			index := h.byName[f.Station]
			if !h.stations[index].awaits(f.Seq) {
				continue
			}
			local, sampling := h.Driver.Clocks(index, now)
			h.stations[index].stamp(&f, local, sampling)
			if frames, entries = append(frames, f), entries+f.Entries(); entries >= wire.BatchEntries {
				h.sendFrames(now, frames)
				frames, entries = nil, 0
			}
		}
	}
	if len(frames) > 0 {
		h.sendFrames(now, frames)
	}
}

// seekHome tries the link that the host has left, if that is due, and returns when it next is.
func (h *Host) seekHome(now clock.Time) clock.Time {
	if now >= h.homeAt {
		h.sendSeek(h.home)
		h.homeGap = min(2*h.homeGap, lastReturn)
		h.homeAt, h.homeBy = now.Add(h.homeGap), now.Add(h.waits.reply())
	}
	return h.homeAt
}
