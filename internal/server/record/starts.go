package record

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"halden.example/bracket/internal/base/durable"
)

const startsFile, mostStarts = "starts", 64

// Starts remembers when each server has started. A folder that was put back to an older copy looks whole,
// so only another server can tell it of the starts whose replies it lacks. It is safe for concurrent use.
type Starts struct {
	log   *Log
	self  int
	ownMs int64
	// Settle says that the others have been heard, or will not be. Searches wait for that.
	Settle func()

	mu       sync.Mutex
	byServer map[int][]int64 // in Unix milliseconds, sorted
	changed  bool
}

// Starts adds this start to those that the folder holds. Call it once, before any search.
func (l *Log) Starts(self int) *Starts {
	l.settled = make(chan struct{})
	s := &Starts{log: l, self: self, ownMs: l.start.wallMs, Settle: sync.OnceFunc(func() { close(l.settled) })}
	text, _ := os.ReadFile(s.path()) // With none, it learns them from the others.
	if json.Unmarshal(text, &s.byServer) != nil || s.byServer == nil {
		s.byServer = map[int][]int64{}
	}
	s.add(self, []int64{s.ownMs})
	return s
}

func (s *Starts) path() string { return filepath.Join(s.log.dir, startsFile) }

// Of gives a server's latest starts.
func (s *Starts) Of(server int) []int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byServer[server]
}

// Hear takes what another server knows of one server's starts. Each of its own that the folder has missed is a gap until the next.
func (s *Starts) Hear(server int, startsMs []int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.byServer[server]
	for _, ms := range s.add(server, startsMs) {
		if server != s.self || ms < s.log.beganMs.Load() {
			continue
		}
		untilMs := s.ownMs
		if next, _ := slices.BinarySearch(known, ms); next < len(known) {
			untilMs = known[next]
		}
		s.log.miss(between(ms, untilMs))
	}
}

// add returns those that were new.
func (s *Starts) add(server int, startsMs []int64) []int64 {
	known := s.byServer[server]
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, startsMs))))
	all = all[max(0, len(all)-mostStarts):]
	added := slices.DeleteFunc(slices.Clone(all), func(ms int64) bool { return slices.Contains(known, ms) })
	s.byServer[server], s.changed = all, s.changed || len(added) > 0
	return added
}

// Save writes what has been learnt, once the gaps that follow from it are on the disk.
func (s *Starts) Save() {
	s.log.writing <- struct{}{}
	defer func() { <-s.log.writing }()
	s.mu.Lock()
	text, _ := json.Marshal(s.byServer) // Numbers cannot fail.
	due := s.changed && !s.log.hasUnsavedGap()
	s.changed = s.changed && !due
	s.mu.Unlock()
	if !due {
		return
	}
	if err := durable.WriteFile(s.path(), text); err != nil {
		warnOf(err)
		s.mu.Lock()
		s.changed = true
		s.mu.Unlock()
	}
}
