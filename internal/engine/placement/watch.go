package placement

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// No more than longestGap counts between two looks, so that a pause of this server is not held against another.
	longestGap = 250 * time.Millisecond
	// A server that is away for less than hiccup still counts as having been well.
	hiccup = time.Second
)

// Watch times how long each server, its log and each link has been away, or well. Every server keeps one, so that a new leader need not start again.
type Watch struct {
	servers, logs map[int]spell
	links         map[link]spell
	// placed is the revision of the table that each server has.
	placed map[int]uint64
	voters []int
}

// NewWatch has seen nothing.
func NewWatch() *Watch {
	return &Watch{servers: map[int]spell{}, logs: map[int]spell{}, links: map[link]spell{}, placed: map[int]uint64{}}
}

type link [2]int

func linkOf(a, b int) link { return link{min(a, b), max(a, b)} }

type spell struct {
	at         clock.Time
	away, well time.Duration
	// isAway is the latest word, while away lasts until the next that says well.
	isAway bool
}

func note[K comparable](spells map[K]spell, of K, now clock.Time, well, away bool) {
	s, known := spells[of]
	switch gap := min(now.Sub(s.at), longestGap); {
	case !known:
	case away:
		if s.away += gap; s.away >= hiccup {
			s.well = 0
		}
	case well:
		s.away, s.well = 0, s.well+gap
	}
	s.at, s.isAway = now, away
	spells[of] = s
}

// SetVoters forgets the past of each server that has just been added, since that was another machine's.
func (w *Watch) SetVoters(voters []int) {
	for _, server := range voters {
		if !slices.Contains(w.voters, server) {
			delete(w.servers, server)
			delete(w.logs, server)
			maps.DeleteFunc(w.links, func(l link, _ spell) bool { return slices.Contains(l[:], server) })
		}
	}
	w.voters = voters
}

// Note takes what a majority says of a server now. If it agrees on neither, the time counts for nothing.
func (w *Watch) Note(now clock.Time, server int, well, away bool) {
	note(w.servers, server, now, well, away)
}

// NoteLink follows Note for both ends. The silence of a server that is away says nothing of its links.
func (w *Watch) NoteLink(now clock.Time, a, b int, well, cut bool) {
	note(w.links, linkOf(a, b), now, well, cut && !w.servers[a].isAway && !w.servers[b].isAway)
}

// NoteLog takes the revision of the table that a server says it has, and the newest.
func (w *Watch) NoteLog(now clock.Time, server int, placed, newest uint64) {
	w.placed[server] = placed
	note(w.logs, server, now, placed >= newest, placed < newest)
}
