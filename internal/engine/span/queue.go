package span

import (
	"math"
	"sync"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// A round should wait for about queueTime in its replicas, which is well before they would be passed over.
	queueTime = 30 * time.Millisecond
	// leastRoom is the work that may be unread however little has been read lately.
	leastRoom = 20 * time.Millisecond
	// firstGuess is the time that a sensor is taken to need until some round has been measured.
	firstGuess = 100 * time.Nanosecond
	// Each first round of a lane leaves guessKept of what earlier ones have taught.
	guessKept = 0.9
)

// Queue bounds the work that a server's rounds have waiting in the partitions. Rounds that only wait for the field do not count.
// A replica cannot choose rounds to drop, since the others would choose differently, and no round would be whole. So the excess must not open.
//
// Work is the time that the replicas have measured. There is room for as much as they have read in the last queueTime,
// so the bound doubles with each round trip while they keep up, and shrinks as soon as they do not.
// Only the work that would be ahead of a round counts against it, if time is shared fairly between owners, their names and their rounds.
// So a flood fills the queue for itself alone, and small rounds pass large ones.
//
// All of a server's coordinators share one. The zero value is ready, and it is safe for concurrent use.
type Queue struct {
	mutex sync.Mutex
	// unread has the owners, and each of those its names.
	unread account
	// read is the work of the rounds that have been read, as it had faded by readAt.
	read   float64
	readAt clock.Time
	// guesses is what new lanes of each aggregate have needed lately.
	guesses map[query.Aggregate]guess
}

type guess struct{ work, sensors float64 }

// account is some unread rounds.
type account struct {
	work   time.Duration
	rounds int
	parts  map[string]*account
}

// slot is a round's place in the queue.
type slot struct {
	caller        deal.Caller
	work          time.Duration
	entered, left bool
}

// add counts a round in, or with -1 out, here and in the parts along a path.
func (a *account) add(rounds int, work time.Duration, path ...string) {
	if a.rounds, a.work = a.rounds+rounds, a.work+time.Duration(rounds)*work; len(path) == 0 {
		return
	}
	part := a.parts[path[0]]
	if part == nil {
		if part = new(account); a.parts == nil {
			a.parts = map[string]*account{}
		}
		a.parts[path[0]] = part
	}
	if part.add(rounds, work, path[1:]...); part.rounds == 0 {
		delete(a.parts, path[0])
	}
}

// doneBy is how much of its work would be done by the time that a new round's was, with that. Meanwhile no other part gets more than the round's own.
func (a *account) doneBy(work time.Duration, path ...string) time.Duration {
	if len(path) == 0 {
		return work + min(a.work, time.Duration(a.rounds)*work)
	}
	own, others, rest := work, len(a.parts), a.work
	if part := a.parts[path[0]]; part != nil {
		own, others, rest = part.doneBy(work, path[1:]...), others-1, rest-part.work
	}
	return own + min(rest, time.Duration(others)*own)
}

// workOf is what a lane's next round is likely to take.
func (q *Queue) workOf(l *lane) time.Duration {
	if l.measured {
		return l.work
	}
	if g := q.guesses[l.Question.Aggregate]; g.sensors > 0 {
		return time.Duration(g.work / g.sensors * float64(l.sensors))
	}
	return firstGuess * time.Duration(l.sensors)
}

// fade forgets what was read more than a round should wait ago. One may be unread for transit however idle the partitions are.
func (q *Queue) fade(now clock.Time, transit time.Duration) {
	if q.read == 0 || now > q.readAt {
		q.read, q.readAt = q.read*math.Exp(-float64(now.Sub(q.readAt).Abs())/float64(transit+queueTime)), now
	}
}

// room reports whether a caller may open a round of a lane now, and about how long one would take to be read once it had.
func (q *Queue) room(now clock.Time, caller deal.Caller, l *lane, transit time.Duration) (has bool, takes time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.fade(now, transit)
	work, bound := q.workOf(l), leastRoom+transit+time.Duration(q.read)
	ahead := q.unread.doneBy(work, caller.Client, caller.Name) - work
	return ahead <= bound, work + min(ahead, queueTime)
}

// enter counts a round as unread, unless it has been counted.
func (q *Queue) enter(r *round, caller deal.Caller) {
	if r.slot.entered {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	r.slot = slot{caller: caller, work: q.workOf(r.lane), entered: true}
	q.unread.add(1, r.slot.work, caller.Client, caller.Name)
}

// follow frees a round's place once it has been read or has ended, and learns what it took.
func (q *Queue) follow(now clock.Time, r *round, transit time.Duration) {
	s, ended := &r.slot, len(r.waiters) == 0
	if !s.entered || !ended && (s.left || r.any((*share).unread)) {
		return
	}
	read, took := r.shares != nil && !r.any((*share).unread), r.took()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !s.left {
		if q.fade(now, transit); read {
			q.read += float64(s.work)
		}
		q.unread.add(-1, s.work, s.caller.Client, s.caller.Name)
		s.left = true
	}
	// Until a round has been read and has ended, it may take more.
	if read && ended || took > q.workOf(r.lane) {
		q.learn(r.lane, took, ended)
	}
}

func (q *Queue) learn(l *lane, took time.Duration, ended bool) {
	if q.guesses == nil {
		q.guesses = map[query.Aggregate]guess{}
	}
	if g := q.guesses[l.Question.Aggregate]; !l.measured {
		q.guesses[l.Question.Aggregate] = guess{g.work*guessKept + float64(took), g.sensors*guessKept + float64(l.sensors)}
	}
	l.work, l.measured = took, l.measured || ended
}

// took is the time that the round has had on the server which has given it most.
func (r *round) took() (most time.Duration) {
	var byServer [256]time.Duration
	for i := range r.shares {
		if s := &r.shares[i]; s.report != nil {
			own := &byServer[uint8(s.source.server)]
			*own += max(s.report.Took, s.report.Strain)
			most = max(most, *own)
		}
	}
	return most
}
