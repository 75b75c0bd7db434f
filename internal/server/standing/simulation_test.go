package standing

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", testtool.Sample(50), "how many seeds to run")
)

const (
	step      = 5 * time.Millisecond
	faultsEnd = 40 * time.Second
	maxServer = 9
	// steady is the group that says yes throughout. The other, fickle, says no in single rounds.
	steady, fickle = "steady", "fickle"
)

// world is several servers' schedulers, with slow rounds and links, in virtual time.
type world struct {
	*rand.Rand
	*judge
	now       time.Duration
	questions []api.Standing
	machines  []*machine // Server n is machines[n-1].
	links     [maxServer + 1][maxServer + 1]link
	// trip is the longest that a post takes on a sound link.
	trip   time.Duration
	noOdds int
	unsure bool
	troubles
	nextFaultAt time.Duration
	// parted, unless it is nil, has been cut off for changeSides.
	parted *machine
	// lists is every list of members so far.
	lists                   [][]int
	changedAt, nextChangeAt time.Duration
	// stood, unless it is nil, has had its clock stopped, and has heard from no witness since.
	stood *machine
	// fieldRandom is apart from Rand, so that the field does not change the faults that a seed draws.
	fieldRandom *rand.Rand
	// shift, unless it is nil, makes the replies and judges them.
	shift *shift
}

// troubles is what a world has beside cuts, pauses and restarts.
type troubles struct {
	// harsh lets faults overlap without limit. Otherwise one server and one link at most are at fault, and never cost the majority.
	harsh bool
	// members come and go, and clocks drift and stop.
	members, clocks bool
	// strangers has most stops followed by meetStrangers.
	strangers bool
	// handovers keeps to one server or two, stops clocks around each change, and has the field fail then too.
	handovers bool
	// briefStops adds many stops that are too short for a witness to be sure of.
	briefStops bool
}

type machine struct {
	*Scheduler
	others                             []int
	id                                 int
	offset, phase                      time.Duration
	stoppedUntil, readyFrom, soundFrom time.Duration
	running                            []running
	// list is an index of world.lists.
	list       int
	newcomer   bool
	timesAlone int
	// Its clock gains this fraction.
	drift float64
	// lost is what it has lost in stops, the last of which ends at wakesAt if it is alone.
	lost, noticed, wakesAt time.Duration
	// heard is when it last had a prompt post from each start of a server.
	heard map[uint64]time.Duration
	node
	// stopsAt is when its clock is to stop, in a world with handovers.
	stopsAt time.Duration
}

type running struct {
	Round
	reply  *api.Reply
	endsAt time.Duration
}

// link is one direction. While it is cut, it either loses posts or keeps them for later.
type link struct {
	cutUntil time.Duration
	loses    bool
	posts    []inFlight
}

type inFlight struct {
	*Update
	sentAt, dueAt time.Duration
}

func newWorld(seed uint64, with troubles) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), judge: newJudge(), troubles: with, nextChangeAt: 10 * time.Second, nextFaultAt: 10 * time.Second}
	w.fieldRandom = rand.New(rand.NewPCG(seed, 1))
	w.trip, w.noOdds, w.unsure = pick(w, step, 4*step, 12*step), pick(w, 3, 10, 40), w.IntN(4) == 0
	for i := range 3 {
		request := api.Request{Query: fmt.Sprint("sum(load) by (feeder) > ", w.Int()), DeadlineMs: 200}
		w.questions = append(w.questions, api.Standing{Name: fmt.Sprint("q", i), Request: request, EveryMs: pick(w, 100, 300, 1000, 3000), ForMs: 2000})
	}
	servers := pick(w, 3, 3, 3, 4, 5)
	if w.harsh || w.members {
		servers = pick(w, 1, 2, 3, 3, 3, 4, 5)
	}
	if w.handovers {
		servers = pick(w, 1, 2)
	}
	w.lists = [][]int{[]int{1, 2, 3, 4, 5}[:servers]}
	for range servers {
		w.addMachine()
	}
	if w.clocks {
		w.drift = maxDrift
	}
	return w
}

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(d/step)+1)) * step
}

func (w *world) restart(m *machine) {
	if old := m.Scheduler; w.shift != nil {
		defer func() { w.shift.carryOver(old, m.Scheduler, w.clock(m)) }()
	}
	m.newcomer, m.node = false, node{process: 1, watch: clock.Watch{Vacant: true}}
	m.Scheduler, m.running, m.offset, m.phase = NewScheduler(m.id, w.Uint64()), nil, w.upTo(time.Hour), w.upTo(TickEvery-step)
	if m.lost, m.noticed = 0, 0; w.members || w.clocks {
		m.portion = pick(w, 1, portion)
	}
	m.readyFrom, m.heard = max(w.now, m.stoppedUntil)+w.upTo(time.Second), map[uint64]time.Duration{}
}

func (w *world) clock(m *machine) clock.Time {
	return clock.Time(w.now + m.offset + time.Duration(m.drift*float64(w.now)))
}

// strike begins a fault at one server or on its links, if it is time for one.
func (w *world) strike(m *machine) {
	if w.now < w.nextFaultAt || w.now > faultsEnd || !w.harsh && len(w.newestList()) < 3 {
		return
	}
	until, loses := w.now+w.upTo(pick(w, 300*time.Millisecond, 2*time.Second, 6*time.Second)), w.IntN(2) == 0
	cut := func(from, to int) { w.links[from][to].cutUntil, w.links[from][to].loses = until, loses }
	other := pick(w, w.machines...).id
	if parted := w.parted; parted != nil && parted != m {
		w.parted = nil
		w.changeSides(m, parted, until)
		return
	}
	m.soundFrom = until + 3*time.Second
	kind := w.IntN(7)
	if w.clocks && w.IntN(3) == 0 {
		kind = 7
	}
	switch kind {
	case 0:
		cut(m.id, other)
	case 1:
		cut(other, m.id)
	case 2:
		w.restart(m)
		fallthrough
	case 3:
		cut(m.id, other)
		cut(other, m.id)
	case 4:
		for _, other := range m.others {
			cut(m.id, other)
			cut(other, m.id)
		}
		if w.harsh && w.IntN(2) == 0 {
			w.parted, w.nextFaultAt = m, w.now+w.upTo(time.Second)+step
			return
		}
	case 5:
		w.pause(m, until)
	case 6:
		w.pause(m, until)
		w.restart(m)
	case 7:
		earlier := w.stood
		if w.stopClock(m, until); w.strangers && w.stood != earlier && w.IntN(4) > 0 {
			w.meetStrangers(m)
		}
	}
	if w.nextFaultAt = until + 3*time.Second; w.harsh {
		w.nextFaultAt = w.now + pick(w, 0, w.upTo(time.Second), w.upTo(8*time.Second))
	}
}

// changeSides restarts a server beside one that has missed the last results, and keeps the rest from that one.
func (w *world) changeSides(m, parted *machine, until time.Duration) {
	w.restart(m)
	for _, other := range parted.others {
		w.links[other][parted.id].cutUntil = until
		w.links[other][m.id].cutUntil = pick(w, 0, until)
	}
	w.links[m.id][parted.id], w.links[parted.id][m.id] = link{}, link{}
	w.nextFaultAt = until
}

func (w *world) step() {
	if w.now += step; w.members {
		w.changeMembers()
	}
	for _, m := range w.machines {
		if w.now == m.stopsAt {
			w.stopAtHandover(m)
		}
		if w.now < m.stoppedUntil {
			continue
		}
		w.hearField(m)
		ticks := w.now%TickEvery == m.phase
		if ticks {
			w.tick(m)
		}
		events := w.deliver(m) + w.finishRounds(m)
		if w.clocks && events > 0 {
			w.checkAges(m)
		}
		// Most faults come just as a no is first shown, which is when it can be lost.
		if w.shift == nil && (ticks || events > 0) && w.see(w.now, m.Scheduler, m.Statuses(w.clock(m))) && w.IntN(2) == 0 || w.IntN(1000) == 0 {
			w.strike(m)
			w.strike(pick(w, w.machines...))
		}
	}
}

// tick lets a server that is cut off go on answering, which is worse than the truth.
func (w *world) tick(m *machine) {
	replayed := true
	if w.shift != nil {
		replayed = w.shift.list(m)
	} else {
		m.Use(listing(w.clock(m), w.questions))
	}
	w.noteClocks(m)
	listed := slices.Contains(w.lists[m.list], m.id)
	c := Condition{Ready: listed && w.now >= m.readyFrom, Sure: listed && !w.unsure, Others: m.others, Newcomer: m.newcomer, TimesAlone: m.timesAlone}
	c.Sure, c.LogsAlarms = c.Sure && replayed, w.shift != nil
	work := m.Tick(w.clock(m), c)
	if work.Alarms != nil && w.shift != nil {
		w.shift.tell(m, work.Alarms)
	}
	if work.AskField {
		w.askField(m)
	}
	for _, record := range work.Records {
		record()
	}
	for _, round := range work.Rounds {
		var reply *api.Reply
		if w.shift != nil {
			reply = w.shift.ask(&round)
		} else {
			reply = w.ask(w.now, m.Scheduler, round.Question.Name, w.IntN(w.noOdds) == 0)
		}
		ends := w.now + w.upTo(pick(w, 4*step, 40*step))
		m.running, w.roundOf(reply).endsAt = append(m.running, running{round, reply, ends}), ends
	}
	for _, to := range m.others {
		if l := &w.links[m.id][to]; work.Posts[to] != nil {
			l.posts = append(l.posts, inFlight{work.Posts[to], w.now, w.now + w.upTo(w.trip)})
		}
	}
}

func (w *world) deliver(m *machine) (posts int) {
	for from := 1; from <= len(w.machines); from++ {
		l := &w.links[from][m.id]
		if w.now < l.cutUntil && l.loses {
			l.posts = nil
		}
		for ; len(l.posts) > 0 && w.now >= max(l.cutUntil, l.posts[0].dueAt); l.posts = l.posts[1:] {
			w.receive(m, from, l.posts[0])
			posts++
		}
	}
	return posts
}

func (w *world) finishRounds(m *machine) (rounds int) {
	m.running = slices.DeleteFunc(m.running, func(r running) bool {
		if w.now >= r.endsAt {
			w.checkClock(m, r.Round)
			if round := w.roundOf(r.reply); !round.no && round.at%(2*step) == 0 {
				r.Instant = w.clock(m) // A pause came before its evidence.
			} else {
				r.Instant = w.clock(m).Add(-time.Duration((1 - maxDrift) * float64(max(0, w.now-round.endsAt-m.lost))))
			}
			m.Finish(w.clock(m), r.Round, r.reply, func() { w.record(w.now, r.reply) }, nil)
			rounds++
		}
		return w.now >= r.endsAt
	})
	return rounds
}

// wantAlarms looks at each server that has been running, and hearing another both ways, for a second.
func (w *world) wantAlarms() {
	since := w.now - time.Second
	for _, m := range w.machines {
		linked := slices.ContainsFunc(m.others, func(other int) bool {
			return max(w.links[m.id][other].cutUntil, w.links[other][m.id].cutUntil) < since && slices.Contains(w.newestList(), other)
		})
		if max(m.stoppedUntil, m.readyFrom) >= since || !linked && len(m.others) > 0 || !slices.Contains(w.newestList(), m.id) {
			continue
		}
		for _, s := range m.Statuses(w.clock(m)) {
			holds := func(group string) bool {
				return slices.ContainsFunc(s.Parts, func(p api.Part) bool { return p.Group == group && p.State == api.StateHolds })
			}
			if !holds(steady) || !holds(fickle) && w.now-w.lastNoAt[s.Name] > milliseconds(s.ForMs+2*s.EveryMs)+grace {
				w.fail("at %v server %d has dropped the alarm of %s: %+v", w.now, m.id, s.Name, s.Parts)
			}
		}
	}
}

// judge knows only what users can see, and when each round was truly asked.
type judge struct {
	rounds []*asking // by the reply's id
	// last is the round that each start of a server last showed, by question.
	last     map[uint64]map[string]*asking
	lastNoAt map[string]time.Duration
	mistake  error
	// Both are zero while clocks are true. A run may be long by the drift, and rounds may be out of order by a stop too short for any witness to see.
	drift  float64
	unseen time.Duration
}

type asking struct {
	question         string
	by, firstShownAt *Scheduler
	at, endsAt       time.Duration
	no               bool
	shown, recorded  bool
	// run is the longest that any server has shown for the fickle group.
	run time.Duration
}

func newJudge() *judge {
	return &judge{last: map[uint64]map[string]*asking{}, lastNoAt: map[string]time.Duration{}}
}

func (j *judge) fail(format string, args ...any) {
	j.mistake = cmp.Or(j.mistake, fmt.Errorf(format, args...))
}

func (j *judge) ask(now time.Duration, by *Scheduler, question string, no bool) *api.Reply {
	j.rounds = append(j.rounds, &asking{question: question, by: by, at: now, no: no})
	groups := []api.Group{{Value: fickle, Status: api.Answer, Verdict: api.Yes}, {Value: steady, Status: api.Answer, Verdict: api.Yes}}
	if no {
		groups[0].Verdict, j.lastNoAt[question] = api.No, now
	}
	return &api.Reply{ID: strconv.Itoa(len(j.rounds) - 1), Status: api.Answer, Groups: groups}
}

func (j *judge) roundOf(reply *api.Reply) *asking {
	id, _ := strconv.Atoi(reply.ID)
	return j.rounds[id]
}

// see reports whether a no is shown for the first time.
func (j *judge) see(now time.Duration, at *Scheduler, statuses []api.StandingStatus) (newNo bool) {
	if j.last[at.start] == nil {
		j.last[at.start] = map[string]*asking{}
	}
	for _, s := range statuses {
		if s.Reply == nil {
			continue
		}
		r, run := j.roundOf(s.Reply), milliseconds(int(s.Parts[0].YesMs))
		if last := j.last[at.start][s.Name]; last != nil && last.at > r.at+j.unseen {
			j.fail("at %v server %d goes back from the round of %v to that of %v", now, at.self, last.at, r.at)
		}
		j.checkGaps(now, r, run, &s.Standing)
		if j.last[at.start][s.Name] = r; !r.shown || run > r.run {
			newNo = newNo || r.no
			r.shown, r.run, r.firstShownAt = true, max(r.run, run), cmp.Or(r.firstShownAt, at)
			j.compare(now, r)
		}
	}
	return newNo
}

func (j *judge) record(now time.Duration, reply *api.Reply) {
	r := j.roundOf(reply)
	r.recorded = true
	j.compare(now, r)
}

// compare holds a round against all others, whichever was shown first and wherever.
func (j *judge) compare(now time.Duration, r *asking) {
	for _, other := range j.rounds {
		no, yes := r, other
		if other.no {
			no, yes = other, r
		}
		began := yes.at - yes.run + time.Duration(j.drift*float64(yes.run))
		if no.no && (no.shown || no.recorded) && no.question == yes.question && began < no.endsAt && yes.run > 0 && no.at+j.unseen < yes.at {
			j.fail("at %v a run of yes spans a no: %+v and %+v", now, *yes, *no)
		}
	}
}

func (w *world) runs(start *Scheduler) bool {
	return w.machines[start.self-1].Scheduler == start && slices.Contains(w.newestList(), start.self)
}

func (w *world) play() error {
	for w.now < faultsEnd+18*time.Second && w.mistake == nil {
		if w.briefStops && w.now > 10*time.Second && w.now < faultsEnd && w.IntN(50) == 0 {
			w.stopClock(w.machines[pick(w, w.newestList()...)-1], w.now+w.upTo(2*w.trip+2*TickEvery))
		}
		if w.step(); !w.harsh && w.now > 9*time.Second && w.now%TickEvery == 0 {
			w.wantAlarms()
		}
	}
	w.wantAlarms()
	for _, r := range w.rounds {
		if r.shown && !r.recorded && r.at < w.now-time.Second && w.runs(r.by) && w.runs(r.firstShownAt) {
			w.fail("a reply was shown, and never recorded: %+v", *r)
		}
	}
	return w.mistake
}

func playSeeds(t *testing.T, with troubles) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, with)
		if err := w.play(); err != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, err)
		}
	}
}

func TestNoRunSpansANoUnderAnyFaults(t *testing.T) { playSeeds(t, troubles{harsh: true}) }

func TestNoAlarmDropsWhileAMajorityIsSound(t *testing.T) { playSeeds(t, troubles{}) }
