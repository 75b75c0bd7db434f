package lineage

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// SeekMemory is how long a seek shows that its sender is there.
	SeekMemory = 300 * time.Millisecond
	// DiskMemory is how long a message shows that its sender's disk is there. It spans several of a leader's calls.
	DiskMemory = 3 * SeekMemory
)

// Heard has the last word of every other process, in the order of their servers.
type Heard []*Word

// Word is the last that one process has said of its disk. What that makes it to this server depends on this server's own log, so View works that out.
type Word struct {
	Server int
	// Stray marks a second process with that number. Other servers may talk to that one, and if each has a copy of one disk,
	// each could be part of a majority.
	Stray bool
	Disk  Summary
	At    clock.Time
	// Leads says that the word was a leader's call, and Listed that its group lists this server.
	Leads, Listed bool
	// Seek is its last, and is zero unless it has Sought.
	Seek     Seek
	Sought   bool
	SoughtAt clock.Time
	// A stray has sent messages from Since until Until, with no long gap between.
	Since, Until clock.Time
	// UsesVote says that a stray leads, or led and has changes that this server lacks. It is forgotten once this server has a leader.
	UsesVote bool
}

// Of returns a process's entry, which is blank if it has said nothing.
func (h *Heard) Of(server int, stray bool) *Word {
	for _, w := range *h {
		if w.Server == server && w.Stray == stray {
			return w
		}
	}
	w := &Word{Server: server, Stray: stray}
	*h = append(*h, w)
	slices.SortStableFunc(*h, func(a, b *Word) int { return cmp.Compare(a.Server, b.Server) })
	return w
}

// First returns the first server with a word that passes the test, or zero.
func (h Heard) First(test func(*Word) bool) int {
	if i := slices.IndexFunc(h, test); i >= 0 {
		return h[i].Server
	}
	return 0
}

// All returns every such server.
func (h Heard) All(test func(*Word) bool) (servers []int) {
	for _, w := range h {
		if test(w) {
			servers = append(servers, w.Server)
		}
	}
	return slices.Compact(servers)
}

// KeepSeek takes the seek that the word came in.
func (w *Word) KeepSeek(s Seek) { w.Seek, w.Sought, w.SoughtAt = s, true, w.At }

// ForgetSeek makes the process count as missing.
func (w *Word) ForgetSeek() { w.Seek, w.Sought = Seek{}, false }

// Seeks reports whether the process can take part in a founding, as far as is remembered.
func (w *Word) Seeks() bool { return !w.Stray && w.Sought }

// Lasts tells a stray from the last words of a process that has restarted.
func (w *Word) Lasts() bool { return w.Until.Sub(w.Since) > DiskMemory }

// LeadsElsewhere reports whether a server's vote is in use, by a process that this server does not reach.
func (h Heard) LeadsElsewhere(now clock.Time, server int) bool {
	return slices.ContainsFunc(h, func(w *Word) bool {
		return w.Server == server && w.UsesVote && (w.Lasts() || now.Sub(w.Until) < DiskMemory)
	})
}
