// Package standing repeats the registry's standing questions, and keeps their latest results on every server.
//
// One server asks each question, and posts the result to the others. That is the ready server which ranks first by a
// hash of the query, so nothing is elected. While servers disagree about who is ready, a question is asked twice or
// late, and every result is still true. A result is not shown if it is too old, or if this server has been away and may have
// missed a later one: the question's state is then unknown.
//
// A decision's result is shown only once a majority holds it, and each holder first cuts its runs of yes to fit the result
// that it held before. Any two majorities share a server, so no run that is shown spans a no that is shown.
package standing

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

const (
	// TickEvery is how often to call Tick.
	TickEvery = 25 * time.Millisecond
	postEvery = 100 * time.Millisecond
	// lostAfter is the silence after which a server's questions go to the others.
	lostAfter = 500 * time.Millisecond
	// settleFor lets a server hear the others' results before it takes any question, so that no run of yes is lost.
	settleFor = 500 * time.Millisecond
	// A longer gap between ticks than pausedAfter makes the others seem lost to this server, or it to them.
	pausedAfter = lostAfter - 2*postEvery
	grace       = api.StandingGrace
)

// One question may be added with MaxGroups, up to MaxGroupsInAll, and as many each second.
// A later inventory may give them more, and the results of twice that many are kept.
const (
	MaxGroups      = 1000
	MaxGroupsInAll = 100_000
	maxKept        = 2 * MaxGroupsInAll
)

var errTooManyGroups = fmt.Errorf("the standing questions have come to have over %d groups in all: remove some", maxKept)

// Round is one asking of a question. Its outcome goes to Scheduler.Finish.
type Round struct {
	Question api.Standing
	// Instant is the latest that the reply can speak of. The caller sets it before Finish, if it can tell.
	Instant clock.Time
	entry   *entry
	asked   clock.Time
	// start and resumedAt are as they were then. An absence that begins during a round casts no doubt on what came before.
	start     uint64
	resumedAt clock.Time
	// weighing is nil unless the question has each or a margin.
	*weighing
}

// Condition is what a server knows of itself at a tick.
type Condition struct {
	// Ready says that it can answer queries, and Sure that its registry is up to date.
	Ready, Sure bool
	// Others is the other members that have a vote.
	Others []int
	// Newcomer says that no earlier start of this server has had one.
	Newcomer bool
	// TimesAlone counts the lists of members in which only this server had one. Such a list may not last until a tick.
	TimesAlone int
	// LogsAlarms says that the site's level lets the log take alarms.
	LogsAlarms bool
}

// Work is what a tick leaves to its caller.
type Work struct {
	Rounds []Round
	// Posts is by server.
	Posts map[int]*Update
	// Records were given to Finish, and are to be called now.
	Records []func()
	// AskField says to ask the processes in Clocks.Field for their time.
	AskField bool
	// Alarms, unless nil, is for the other servers' HearAlarms, and for the log.
	Alarms *alarms.Amendment
}

// Scheduler is one server's view of the standing questions. It is told the time, and is safe for concurrent use.
type Scheduler struct {
	self, portion int

	mu sync.Mutex
	// start names one unbroken stretch of this server's clock.
	start         uint64
	edition, list uint64
	// revision and groupsVersion are those of its registry.
	revision, groupsVersion uint64
	// lastReadded is the greatest removedAt of its entries.
	lastReadded uint64
	lag
	questions []api.Standing
	entries   []*entry // in the order of questions
	byName    map[string]*entry
	byDigest  map[uint64]*entry
	// wasSure says that this start has been Sure, and listWasSure that it had been before it fetched questions.
	// No earlier start can then have known a question that comes later.
	wasSure, listWasSure bool
	// servers includes this one. It is sorted, and nil until this server knows the others.
	servers []int
	peers   map[int]*peer
	briefing
	// asking is the servers that share the questions, and heardAsking those that said so themselves. Both are sorted.
	asking, heardAsking                     []int
	readySince, askFrom, tickedAt, postedAt clock.Time
	// It was last ready at readyAt. It came back at backAt from its last absence, and at resumedAt from the last that outlasted grace.
	readyAt, backAt, resumedAt clock.Time
	// wokeAt is its first tick after the last pause that outlasted lostAfter.
	wokeAt clock.Time
	// sharedAt is when it last had a share of the questions.
	sharedAt clock.Time
	// losses is the time that its clock may have lost.
	witnesses  *clock.Witnesses
	losses     clock.Losses
	timesAlone int
	handover
	// groups is the number in all entries' latest results.
	groups int
	// records is for the next Work, and handedOut went with the last.
	records, handedOut []unrecorded
	counting
}

// NewScheduler takes a random number.
func NewScheduler(self int, start uint64) *Scheduler {
	return &Scheduler{
		self: self, portion: portion, start: start, peers: map[int]*peer{}, briefing: newBriefing(), witnesses: clock.NewWitnesses(),
		readySince: clock.Never, readyAt: -clock.Never, postedAt: -clock.Never, sharedAt: -clock.Never,
		counting: newCounting(),
		handover: handover{covered: clock.Instant{At: -clock.Never}, watch: clock.Watch{Vacant: true}, field: map[uint64]*fieldClock{}},
	}
}

// Tick begins the rounds that are due. A server that has no questions is silent. The others send it everything once it speaks.
func (b *Scheduler) Tick(now clock.Time, c Condition) (work Work) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.tickedAt) > pausedAfter {
		b.readySince = clock.Never
	}
	b.wokeAt, b.wasSure = b.awakeSince(now), b.wasSure || c.Sure
	if b.tickedAt, b.readySince = now, min(b.readySince, now); !c.Ready {
		b.readySince = clock.Never
	}
	if c.Ready || c.Sure { // The others may need a new server's vote before it can answer queries.
		b.noteAlone(now, c)
		b.noteMembers(c)
	}
	if c.Ready {
		b.noteReady(now)
	}
	b.noteLag(now)
	b.tendAlarms(now, c, &work)
	b.checkBriefing(now, c)
	b.share(now)
	for _, e := range b.entries {
		if e.own && now >= b.askFrom && !e.begun && !e.awaitsHolders(now, b.asking) && (e.due(now) || e.wantsFresh || e.newestAt < b.backAt || b.hasOldLimits(e, e.latest)) {
			e.begun, e.begunAt = true, now
			work.Rounds = append(work.Rounds, Round{e.asked(), clock.Never, e, now, b.start, b.resumedAt, b.beginWeighing(e)})
		}
	}
	if len(b.entries) > 0 && now.Sub(b.postedAt) >= postEvery {
		b.postedAt, work.Posts = now, b.updates(now, c)
	}
	work.Records, work.AskField = b.handOutRecords(), b.asksField(now)
	return work
}

// awakeSince allows for a pause that no tick has followed yet.
func (b *Scheduler) awakeSince(now clock.Time) clock.Time {
	if now.Sub(b.tickedAt) > lostAfter {
		return now
	}
	return b.wokeAt
}

// noteReady has the others send everything again after an absence.
func (b *Scheduler) noteReady(now clock.Time) {
	if away := now.Sub(b.readyAt); away > lostAfter {
		if b.edition, b.backAt = b.edition+1, now; away > grace {
			b.resumedAt = now
		}
		b.postSoon()
	}
	b.readyAt = now
}

// current reports whether an entry's result may be shown.
func (b *Scheduler) current(now clock.Time, e *entry) bool {
	return !b.lags && e.fresh(now, e.shown) && now.Sub(b.readyAt) <= lostAfter && e.newestAt >= b.backAt && (b.gap == nil || !b.gap.amongStrangers)
}

// Finish takes a round's reply with the function that records it or, if there is no reply, the reason.
// A lack of quorum is this server's trouble and no result, so the question stays due for whichever server can ask it.
func (b *Scheduler) Finish(now clock.Time, r Round, reply *api.Reply, record func(), problem error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.finish(now, r, reply, record, problem)
}

func (b *Scheduler) finish(ended clock.Time, r Round, reply *api.Reply, record func(), problem error) {
	if b.mustWait(r, reply) {
		b.gap.finished = append(b.gap.finished, func() { b.finish(ended, r, reply, record, problem) })
		return
	}
	e := r.entry
	e.begun = false
	made := &result{Outcome{Server: b.self, Start: b.start, Asked: int64(r.asked), Reply: reply}, r.asked.Add(-b.losses.Since(r.asked)), r.asked}
	if r.weighing != nil {
		made.Cleared, made.Findings, made.Beyond = r.cleared, r.findings, r.beyond
	}
	if reply != nil && !made.saysNo() {
		b.records = append(b.records, unrecorded{made.Asked, record})
	}
	if b.byName[e.question.Name] != e || r.start != b.start || reply != nil && reply.Reason == api.NoQuorum || !made.isAfter(e.latest) {
		return
	}
	if e.wantsFresh = b.goesBack(r, made); e.wantsFresh {
		return
	}
	if made.groups() > 0 && b.groups-e.latest.groups()+made.groups() > maxKept {
		made.Reply, problem = nil, errTooManyGroups
	}
	if made.Reply == nil {
		made.Problem, made.Cleared, made.Findings, made.Beyond = problem.Error(), nil, nil, Names{}
	} else if made.saysNo() {
		e.unrecorded = appendRecent(e.unrecorded, unrecorded{made.Asked, record})
	}
	took := ended.Sub(r.asked)
	made.Window = min(took, e.deadline())
	// The findings of a question with each speak of another instant than its reply.
	if r.Instant >= r.asked && r.Instant < ended && !e.question.Each { // A pause after that instant must not make a no seem to have lasted.
		made.Window = min(made.Window, r.Instant.Sub(r.asked))
	}
	made.Clear = made.Window // Each holder cuts that, as it does the runs.
	made.countOn(e, e.isFollowedAt(r.asked) && e.newestAt >= r.resumedAt, took)
	made.claimOff(e)
	b.numberHolds(e, made, b.wallMs(&r, reply))
	b.take(e, made, b.self)
}

// Statuses gives every question, in the order of their names. It lets go of the lock after each, or long lists would hold up the posts.
func (b *Scheduler) Statuses(now clock.Time) []api.StandingStatus {
	b.mu.Lock()
	entries := b.entries
	b.mu.Unlock()
	all := make([]api.StandingStatus, len(entries))
	for i, e := range entries {
		b.mu.Lock()
		all[i] = b.status(now, cmp.Or(b.byName[e.question.Name], e))
		b.mu.Unlock()
	}
	return all
}

// Status gives one question, if there is one of that name.
func (b *Scheduler) Status(now clock.Time, name string) (api.StandingStatus, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if e := b.byName[name]; e != nil {
		return b.status(now, e), true
	}
	return api.StandingStatus{}, false
}

func milliseconds(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }
