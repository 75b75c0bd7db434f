package budget

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// shapingLife is about how long a question's demand outlasts it.
const shapingLife = 30 * time.Second

// shaping is a client's questions that have lately shaped promises, by a hash. streaming adds up their costs.
type shaping struct {
	questions map[uint64]*question
	streaming float64
	nextLapse clock.Time
}

type question struct {
	streaming float64
	at        clock.Time
	// first is this server's first notice of it, or nil if it has only heard of it.
	first *notice
}

// MayShape reports whether a question may shape promises and be read ahead for. Nobody is billed for those,
// so the budget must be able to stream the sensors of all the client's questions that have lately done so.
// A new one waits until the other servers have heard of it, since they may have admitted others.
func (a *Account) MayShape(now clock.Time, text string, streaming float64) bool {
	if a == nil {
		return true
	}
	a.all.mutex.Lock()
	defer a.all.mutex.Unlock()
	a.lapse(now)
	key, last := xxhash.Sum64String(text), 0.0
	q := a.questions[key]
	if q != nil {
		last = q.streaming
	}
	if a.streaming-last+streaming > a.budget {
		return false
	}
	if q == nil || q.first == nil || now.Sub(q.at) > shapingLife/8 {
		told := a.announce(evidence.Spent{Question: key, Streaming: streaming})
		if q = a.noteQuestion(now, key, streaming); q.first == nil {
			q.first = told
		}
	}
	return q.first.heard || a.all.share(now) == 1
}

func (s *shaping) noteQuestion(now clock.Time, key uint64, streaming float64) *question {
	if s.questions == nil {
		s.questions, s.nextLapse = map[uint64]*question{}, now
	}
	q := s.questions[key]
	if q == nil {
		q = new(question)
		s.questions[key] = q
	}
	s.streaming += streaming - q.streaming
	q.streaming, q.at = streaming, now
	return q
}

func (s *shaping) lapse(now clock.Time) {
	if now < s.nextLapse {
		return
	}
	s.nextLapse, s.streaming = now.Add(time.Second), 0
	maps.DeleteFunc(s.questions, func(_ uint64, q *question) bool { return now.Sub(q.at) > shapingLife })
	for _, key := range slices.Sorted(maps.Keys(s.questions)) {
		s.streaming += s.questions[key].streaming
	}
}
