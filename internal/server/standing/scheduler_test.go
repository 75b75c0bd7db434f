package standing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// room is three schedulers in virtual time. Their clocks differ by hours.
type room struct {
	t             *testing.T
	now           clock.Time
	questions     []api.Standing
	schedulers    map[int]*Scheduler
	unready       map[int]bool
	starts        uint64
	groupsVersion uint64
	restoredAt    uint64
	reply         *api.Reply
	// plain names a question that is always answered yes.
	plain  string
	rounds map[int]int
	lost   [4]time.Duration
	// old has the questions of servers whose logs are behind.
	old map[int][]api.Standing
	// revision is that of the other servers, and oldRevision theirs.
	revision, oldRevision uint64
	// cut, unless it is nil, picks the links whose posts wait in delayed until it no longer does.
	cut     func(from, to int) bool
	delayed map[[2]int][]*Update
	// perByte is how long a server takes to read a post, and busyUntil when it will have read the last from each other.
	perByte   time.Duration
	busyUntil [4][4]clock.Time
}

var (
	yes    = &api.Reply{Status: api.Answer, Verdict: api.Yes}
	no     = &api.Reply{Status: api.Answer, Verdict: api.No}
	unsure = &api.Reply{Status: api.Refusal, Verdict: api.Unknown}
)

func listing(now clock.Time, questions []api.Standing) func() (clock.Time, Listing) {
	return func() (clock.Time, Listing) { return now, Listing{Questions: questions} }
}

func newRoom(t *testing.T, questions int) *room {
	r := &room{t: t, schedulers: map[int]*Scheduler{}, unready: map[int]bool{}, reply: yes, delayed: map[[2]int][]*Update{}}
	for i := range questions {
		request := api.Request{Query: fmt.Sprint("sum(load) > ", i), DeadlineMs: 200}
		r.questions = append(r.questions, api.Standing{Name: fmt.Sprintf("q%03d", i), Request: request, EveryMs: 1000, ForMs: 5000})
	}
	for server := 1; server <= 3; server++ {
		r.start(server)
	}
	return r
}

func (r *room) start(server int) {
	r.starts += 1000
	r.schedulers[server] = NewScheduler(server, r.starts)
}

func (r *room) clock(server int) clock.Time {
	return r.now.Add(time.Duration(server)*time.Hour - r.lost[server])
}

// run calls each of the checks after every tick.
func (r *room) run(d time.Duration, checks ...func()) {
	r.rounds = map[int]int{}
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(TickEvery) {
		for server := 1; server <= 3; server++ {
			if r.schedulers[server] != nil {
				r.tick(server)
			}
		}
		for _, check := range checks {
			check()
		}
	}
}

func (r *room) list(server int) {
	r.schedulers[server].Use(func() (clock.Time, Listing) {
		if old, lags := r.old[server]; lags {
			return r.clock(server), Listing{Revision: r.oldRevision, Questions: old}
		}
		return r.clock(server), Listing{Revision: max(1, r.restoredAt, r.revision), Questions: r.questions, GroupsVersion: r.groupsVersion, RestoredAt: r.restoredAt}
	})
}

func (r *room) tick(server int) {
	b := r.schedulers[server]
	r.list(server)
	work := b.Tick(r.clock(server), Condition{Ready: !r.unready[server], Sure: r.old[server] == nil || r.oldRevision == 0, Others: []int{server%3 + 1, (server+1)%3 + 1}})
	posts := work.Posts
	for _, round := range work.Rounds {
		r.rounds[server]++
		reply := r.reply
		if round.Question.Name == r.plain {
			reply = yes
		}
		b.Finish(r.clock(server), round, reply, func() {}, errors.New("no sensor matches"))
	}
	for to := 1; to <= 3; to++ {
		link := [2]int{server, to}
		if posts[to] != nil && r.schedulers[to] != nil {
			r.delayed[link] = append(r.delayed[link], posts[to])
		}
		if r.schedulers[to] != nil && (r.cut == nil || !r.cut(server, to)) {
			for busy := &r.busyUntil[server][to]; len(r.delayed[link]) > 0 && *busy <= r.now; r.delayed[link] = r.delayed[link][1:] {
				post := r.delayed[link][0]
				r.schedulers[to].Receive(r.clock(to), server, post)
				for i := range post.Results {
					*busy = max(*busy, r.now.Add(-TickEvery)).Add(time.Duration(post.Results[i].bytes()) * r.perByte)
				}
			}
		}
	}
}

func (r *room) want(state api.State, servers ...int) {
	r.t.Helper()
	for _, server := range servers {
		statuses := r.schedulers[server].Statuses(r.clock(server))
		if len(statuses) != len(r.questions) {
			r.t.Fatalf("server %d has %d questions", server, len(statuses))
		}
		for _, s := range statuses {
			if s.Parts[0].State != state {
				r.t.Fatalf("at %v server %d has %+v, want %s", time.Duration(r.now), server, s, state)
			}
		}
	}
}

func TestEachQuestionIsAskedByOneServerAndShownOnAll(t *testing.T) {
	r := newRoom(t, 300)
	r.run(2 * time.Second)
	r.want(api.StatePending, 1, 2, 3)
	r.run(10 * time.Second)
	r.want(api.StateHolds, 1, 2, 3)
	if total := r.rounds[1] + r.rounds[2] + r.rounds[3]; total != 3000 || min(r.rounds[1], r.rounds[2], r.rounds[3]) < 750 {
		t.Errorf("300 questions in 10 s took these rounds: %v", r.rounds)
	}
}

func TestAnAlarmHoldsThroughTheLossAndReturnOfEachServer(t *testing.T) {
	r := newRoom(t, 30)
	r.run(8 * time.Second)
	for server := 1; server <= 3; server++ {
		others := func() { r.want(api.StateHolds, server%3+1, (server+1)%3+1) }
		for _, away := range []time.Duration{0, 10 * time.Second} {
			delete(r.schedulers, server)
			r.run(away, others)
			r.start(server)
			r.run(2*postEvery, others)
			r.run(5*time.Second, others, func() { r.want(api.StateHolds, server) })
		}
	}
}

func TestCannotTellIsNeitherYesNorNoAndEndsARun(t *testing.T) {
	for name, spoil := range map[string]func(r *room){
		"a refusal": func(r *room) { r.reply = unsure },
		"a mistake": func(r *room) { r.reply = nil },
		"no quorum": func(r *room) { r.unready = map[int]bool{1: true, 2: true, 3: true} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoom(t, 10)
			r.run(8 * time.Second)
			spoil(r)
			r.run(4 * time.Second)
			r.want(api.StateUnknown, 1, 2, 3)
			r.reply, r.unready = yes, nil
			r.run(4 * time.Second)
			r.want(api.StatePending, 1, 2, 3)
			r.reply = no
			r.run(2 * time.Second)
			r.want(api.StateNo, 1, 2, 3)
		})
	}
}

func TestAChangedQuestionStartsAfresh(t *testing.T) {
	r := newRoom(t, 1)
	r.run(8 * time.Second)
	changed := r.questions[0]
	changed.Query = "sum(load) > 7"
	r.questions = []api.Standing{changed}
	r.run(time.Second)
	r.want(api.StatePending, 1, 2, 3)
}

func TestEachGroupHasItsOwnRun(t *testing.T) {
	r := newRoom(t, 1)
	group := func(name string, like *api.Reply) api.Group {
		return api.Group{Value: name, Status: like.Status, Verdict: like.Verdict}
	}
	r.reply = &api.Reply{Groups: []api.Group{group("a", yes), group("b", no), group("c", yes)}}
	r.run(8 * time.Second)
	r.reply = &api.Reply{Groups: []api.Group{group("a", yes), group("b", yes), group("c", unsure)}}
	r.run(2 * time.Second)
	s, _ := r.schedulers[1].Status(r.clock(1), "q000")
	if got := fmt.Sprint(s.Parts[0].State, " ", s.Parts[1].State, " ", s.Parts[2].State); got != "holds pending unknown" {
		t.Errorf("the groups are %s", got)
	}
}

func TestAnAlarmHoldsThroughThePauseOfEachServer(t *testing.T) {
	r := newRoom(t, 30)
	r.run(8 * time.Second)
	for server := 1; server <= 3; server++ {
		others := func() { r.want(api.StateHolds, server%3+1, (server+1)%3+1) }
		paused := r.schedulers[server]
		delete(r.schedulers, server)
		r.run(6*time.Second, others)
		r.schedulers[server] = paused
		r.tick(server) // before it has read what the others sent
		r.run(2*time.Second, others)
	}
}

func TestNoEndsARunAlthoughItsServerIsLostBeforeItsNextRegularPost(t *testing.T) {
	for phase := time.Duration(0); phase < postEvery; phase += TickEvery {
		r := newRoom(t, 1)
		r.run(8*time.Second + phase)
		s, _ := r.schedulers[1].Status(r.clock(1), "q000")
		asker := r.schedulers[s.Server]
		asker.Finish(r.clock(s.Server), Round{s.Standing, clock.Never, asker.entries[0], r.clock(s.Server), asker.start, 0, nil}, no, func() {}, nil)
		r.tick(s.Server)
		delete(r.schedulers, s.Server)
		r.run(2 * time.Second)
		r.want(api.StatePending, s.Server%3+1, (s.Server+1)%3+1)
	}
}

func TestALackOfQuorumAtOneServerEndsNoRun(t *testing.T) {
	r := newRoom(t, 30)
	r.run(8 * time.Second)
	holds := func() { r.want(api.StateHolds, 1, 2, 3) }
	r.reply = &api.Reply{Status: api.Refusal, Reason: api.NoQuorum, Verdict: api.Unknown}
	r.run(400*time.Millisecond, holds)
	r.reply = yes
	r.run(2*time.Second, holds)
}

func TestAGroupThatLosesItsSensorsWhileItHoldsIsUnknownUntilItSaysNo(t *testing.T) {
	r := newRoom(t, 1)
	r.questions[0].ForMs = 0
	for _, step := range []struct {
		verdicts map[string]api.Verdict
		want     string
	}{
		{map[string]api.Verdict{"a": api.Yes, "b": api.No, "c": api.No}, "a=holds b=no c=no "},
		{nil, "=unknown a=unknown "},
		{map[string]api.Verdict{"c": api.No}, "c=no a=unknown "},
		{map[string]api.Verdict{"a": api.No, "c": api.No}, "a=no c=no "},
		{map[string]api.Verdict{"c": api.No}, "c=no "},
	} {
		r.reply = nil
		for _, name := range slices.Sorted(maps.Keys(step.verdicts)) {
			r.reply = cmp.Or(r.reply, new(api.Reply))
			r.reply.Groups = append(r.reply.Groups, api.Group{Value: name, Status: api.Answer, Verdict: step.verdicts[name]})
		}
		r.run(2 * time.Second)
		for server, b := range r.schedulers {
			var got strings.Builder
			for _, part := range b.Statuses(r.clock(server))[0].Parts {
				fmt.Fprintf(&got, "%s=%s ", part.Group, part.State)
			}
			if got.String() != step.want {
				t.Errorf("server %d shows %s, want %s", server, &got, step.want)
			}
		}
	}
}

func TestGroupsThatAnInventoryAddsAreKeptOnlyUpToABound(t *testing.T) {
	r := newRoom(t, 30)
	r.reply = &api.Reply{Groups: slices.Repeat([]api.Group{{Status: api.Answer, Verdict: api.No}}, maxKept/20)}
	r.run(5 * time.Second)
	kept, told := 0, 0
	for _, s := range r.schedulers[1].Statuses(r.clock(1)) {
		if s.Reply != nil {
			kept++
		} else if s.Problem == errTooManyGroups.Error() {
			told++
		}
	}
	if kept != 20 || told != 10 {
		t.Errorf("%d questions have their groups, and %d say why not", kept, told)
	}
}

func TestEveryServerCountsEachHoldOnce(t *testing.T) {
	r := newRoom(t, 1)
	for _, reply := range []*api.Reply{yes, no, yes, no} {
		r.reply = reply
		r.run(8 * time.Second)
	}
	for server, b := range r.schedulers {
		if part := b.Statuses(r.clock(server))[0].Parts[0]; part.State != api.StateNo || part.TimesHeld != 2 {
			t.Errorf("server %d has %+v", server, part)
		}
	}
}

func TestAnswerNeedsNoMajorityAndPassesACutLink(t *testing.T) {
	r := newRoom(t, 30)
	for i := range r.questions {
		r.questions[i].Accuracy, r.questions[i].ForMs = api.WithinPercent(1), 0
	}
	r.reply = &api.Reply{Status: api.Answer}
	r.run(2 * time.Second)
	r.cut = func(from, to int) bool { return from+to == 4 }
	r.run(10*time.Second, func() { r.want(api.StateAnswered, 1, 2, 3) })
}

func TestAnAlarmHoldsWhenAPausedServerFinishesAnOldRound(t *testing.T) {
	r := newRoom(t, 1)
	r.run(8 * time.Second)
	s, _ := r.schedulers[1].Status(r.clock(1), "q000")
	paused := r.schedulers[s.Server]
	round := Round{s.Standing, clock.Never, paused.entries[0], r.clock(s.Server), paused.start, paused.resumedAt, nil}
	delete(r.schedulers, s.Server)
	r.run(3 * time.Second)
	r.schedulers[s.Server] = paused
	r.tick(s.Server)
	paused.Finish(r.clock(s.Server), round, yes, func() {}, nil)
	r.run(2*time.Second, r.never(api.StatePending))
}
