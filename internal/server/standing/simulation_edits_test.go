package standing

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing/alarms"
)

// effect is what the manual says that an edit does to an alarm which is on.
type effect int

const (
	keeps effect = iota
	renews
	ends
)

func swap(text *string, a, b string) { *text = strings.NewReplacer(a, b, b, a).Replace(*text) }

// edits has some for each field of a question, by that field's name.
var edits = []struct {
	field string
	make  func(q *api.Standing) effect
}{
	{"Query", func(q *api.Standing) effect { swap(&q.Query, "oil", "gas"); return renews }},
	{"Query", func(q *api.Standing) effect { swap(&q.Query, "north", "south"); return renews }},
	{"Query", func(q *api.Standing) effect { swap(&q.Query, "> 95.1", "> 95.2"); return keeps }},
	{"Query", func(q *api.Standing) effect {
		if swap(&q.Query, "by (id)", "by (tag)"); q.Each {
			return keeps
		}
		return ends
	}},
	{"Each", func(q *api.Standing) effect {
		q.Each, q.Query = !q.Each, map[bool]string{true: groupsQuery, false: sensorsQuery}[q.Each]
		return ends
	}},
	{"Accuracy", func(q *api.Standing) effect { q.Accuracy.Given = !q.Accuracy.Given; return ends }},
	{"Severity", func(q *api.Standing) effect {
		if q.Severity = map[string]string{"": "info", "info": "warning"}[q.Severity]; q.Severity == "info" {
			return keeps
		}
		return renews
	}},
	{"ClearMargin", func(q *api.Standing) effect { q.ClearMargin = 2 - q.ClearMargin; return keeps }},
	{"EveryMs", func(q *api.Standing) effect { q.EveryMs++; return keeps }},
	{"ForMs", func(q *api.Standing) effect { q.ForMs = 1000 - q.ForMs; return keeps }},
	{"DeadlineMs", func(q *api.Standing) effect { q.DeadlineMs++; return keeps }},
	{"MaxAgeMs", func(q *api.Standing) effect { q.MaxAgeMs = 500 - q.MaxAgeMs; return keeps }},
	{"SkipOutOfService", func(q *api.Standing) effect { q.SkipOutOfService = !q.SkipOutOfService; return keeps }},
	{"Owner", func(q *api.Standing) effect { q.Owner += "x"; return keeps }},
	{"Labels", func(q *api.Standing) effect {
		q.Labels = map[string]string{"desk": q.Labels["desk"] + "x"}
		return keeps
	}},
}

const groupsQuery, sensorsQuery = `max(oil{site="north"}) > 95.1 by (id)`, `count(oil{site="north"} > 95.1) > 0`

func TestEachFieldOfAQuestionIsEdited(t *testing.T) {
	// These change only what a reply has, or are refused in a standing question.
	covered := []string{"Name", "Request", "Client", "List", "Show", "SampledAfter", "Explain", "Timed", "SpentMs", "AgeMs", "Hurry"}
	for _, edit := range edits {
		covered = append(covered, edit.field)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[api.Standing]()) {
		if !slices.Contains(covered, field.Name) {
			t.Errorf("no edit changes %s", field.Name)
		}
	}
}

// office is a shift's registry. Its log reaches each server only over the link from the leader, which edits and acknowledges.
type office struct {
	*shift
	leader  *machine
	log     []Listing
	applied map[int]int
	// parted, unless it is nil, loses its link to the leader for good, and its others for seconds at a time.
	parted *machine
	// acknowledged is the last hold of each alarm that somebody has seen.
	acknowledged map[[2]string]*seenHold
	// mayEndAt is when each alarm last had a reply that could end it.
	mayEndAt map[[2]string]time.Duration
	// renumbered counts the acknowledgements that had to settle a hold's number.
	renumbered int
}

type seenHold struct {
	number uint64
	// since is when the leader first showed it. voidFrom, unless zero, is the revision that ended or renewed it.
	since    time.Duration
	voidFrom uint64
}

func newOffice(w *world) *office {
	o := &office{shift: newShift(w), leader: w.machines[0], applied: map[int]int{}, acknowledged: map[[2]string]*seenHold{}, mayEndAt: map[[2]string]time.Duration{}}
	w.questions[0].Query, w.questions[1].Query = groupsQuery, sensorsQuery
	w.shift, o.office, o.log = o.shift, o, []Listing{{Revision: 1, Questions: w.questions}}
	return o
}

func (o *office) latest() Listing { return o.log[len(o.log)-1] }

// follows reports whether the leader has been able to reach a server for some time.
func (o *office) follows(m *machine, since time.Duration) bool {
	w, from := o.w, o.leader.id
	return max(o.leader.stoppedUntil, o.leader.readyFrom, m.stoppedUntil, w.links[from][m.id].cutUntil, w.links[m.id][from].cutUntil) <= w.now-since
}

func (o *office) commits() bool {
	following := slices.DeleteFunc(slices.Clone(o.w.machines), func(m *machine) bool { return !o.follows(m, time.Second) })
	return 2*len(following) > len(o.w.machines)
}

// apply reports whether the server takes itself to be up to date. It notices a lost leader late.
func (o *office) apply(m *machine) (sure bool) {
	use := func() { m.Use(func() (clock.Time, Listing) { return o.w.clock(m), o.log[o.applied[m.id]] }) }
	for o.applied[m.id] < len(o.log)-1 && (m == o.leader || o.follows(m, 0) && o.w.IntN(3) > 0) {
		if o.applied[m.id]++; len(o.log[o.applied[m.id]].Questions) < len(o.log[o.applied[m.id]-1].Questions) {
			use()
		}
	}
	use()
	return o.follows(m, 0) || o.w.now%time.Second < 200*time.Millisecond && m != o.parted
}

func (o *office) propose(from *machine, told *alarms.Amendment) {
	if next := o.latest(); from == o.leader && o.commits() && len(told.Counted) > 0 {
		next.Alarms = next.Alarms.Amended(told)
		o.log = append(o.log, next)
	}
}

// change takes nil for a removal.
func (o *office) change(name string, wanted *api.Standing, does effect) {
	next := o.latest()
	var had *api.Standing
	if i := slices.IndexFunc(next.Questions, func(q api.Standing) bool { return q.Name == name }); i >= 0 {
		had = &next.Questions[i]
	}
	next.Alarms = next.Alarms.Amended(&alarms.Amendment{Counted: o.leader.AlarmsAfter(name, had, wanted, o.w.now.Milliseconds())})
	if next.Questions = slices.DeleteFunc(slices.Clone(next.Questions), func(q api.Standing) bool { return q.Name == name }); wanted != nil {
		next.Questions = append(next.Questions, *wanted)
	}
	next.Revision++
	o.log = append(o.log, next)
	for key, seen := range o.acknowledged {
		if key[0] == name && does != keeps && seen.voidFrom == 0 {
			if seen.voidFrom = next.Revision; o.leader.book.Find(name, key[1]).Transitions > seen.number { // Word of its end is on its way.
				seen.voidFrom = math.MaxUint64
			}
		}
	}
	o.apply(o.leader)
}

func (o *office) edit() {
	q := pick(o.w, o.latest().Questions...)
	switch {
	case o.w.IntN(8) == 0:
		o.change(q.Name, nil, ends)
		o.change(q.Name, &q, ends)
	case q.Accuracy.Given:
		q.Accuracy.Given = false
		o.change(q.Name, &q, ends)
	default:
		does := pick(o.w, edits...).make(&q)
		o.change(q.Name, &q, does)
	}
}

// noteRound takes a question as it is asked.
func (o *office) noteRound(q *api.Standing) {
	for id, value := range o.values {
		if value == cool || value == warm && q.ClearMargin == 0 {
			o.mayEndAt[[2]string{q.Name, id}] = o.w.now
		}
	}
}

// acknowledge takes each hold that the leader shows.
func (o *office) acknowledge() {
	for _, status := range o.leader.Statuses(o.w.clock(o.leader)) {
		for _, part := range status.Parts {
			key := [2]string{status.Name, part.Name()}
			if seen := o.acknowledged[key]; !status.Accuracy.Given && part.State == api.StateHolds && part.Hold != 0 && part.Name() != "" && (seen == nil || part.Hold > seen.number) {
				_, final := o.leader.RivalsOf(key[0], key[1], part.Hold)
				if o.acknowledged[key] = (&seenHold{number: final.Transitions, since: o.w.now}); final.Transitions > part.Hold {
					o.propose(o.leader, &alarms.Amendment{Counted: []alarms.Alarm{final}})
					o.apply(o.leader)
					o.renumbered++
				}
			}
		}
	}
}

// judge wants an acknowledged hold to keep its number until the manual says otherwise, and not after that.
func (o *office) judge(m *machine) {
	w, revision := o.w, o.log[o.applied[m.id]].Revision
	for key, seen := range o.acknowledged {
		count := m.book.Find(key[0], key[1]).Transitions
		began := milliseconds(int(alarms.Alarm{Transitions: seen.number}.RaisedAtMs()))
		if seen.voidFrom == 0 && count > seen.number && o.mayEndAt[key] < began-time.Second {
			w.fail("at %v server %d has %d for %v, whose hold %d was seen at %v and has had no cause to end", w.now, m.id, count, key, seen.number, seen.since)
		}
		if seen.voidFrom != 0 && revision >= seen.voidFrom && count == seen.number {
			w.fail("at %v server %d still has the hold %d of %v, after revision %d", w.now, m.id, count, key, seen.voidFrom)
		}
	}
}

// checkEnd wants every server to have the leader's holds, and one with old questions to show none of their states.
func (o *office) checkEnd() {
	w := o.w
	for _, m := range w.machines {
		for _, q := range o.latest().Questions {
			for _, id := range plant {
				want, got := o.leader.book.Find(q.Name, id), m.book.Find(q.Name, id)
				if got.IsOn() && got.Transitions != want.Transitions || m != o.parted && want.IsOn() != got.IsOn() ||
					want.IsOn() && (q.Accuracy.Given || o.values[id] == cool) || !want.IsOn() && !q.Accuracy.Given && o.values[id] == hot {
					w.fail("server %d ends with %+v, and the leader with %+v, which reads %v", m.id, got, want, o.values[id])
				}
			}
		}
		for _, status := range m.Statuses(w.clock(m)) {
			if status.Reply != nil && !slices.ContainsFunc(o.latest().Questions, status.Equal) {
				w.fail("server %d ends by showing an old edition of %s", m.id, status.Name)
			}
		}
	}
}

func (o *office) step() {
	w := o.w
	if w.now < settledAt && w.IntN(200) == 0 {
		o.values[pick(w, plant...)] = pick(w, hot, hot, hot, warm, warm, warm, cool, dead)
	}
	if w.now > 5*time.Second && w.now < settledAt && o.commits() && w.IntN(400) == 0 {
		o.edit()
	}
	if o.parted != nil && w.now > faultsEnd/2 {
		for _, other := range o.parted.others {
			if other == o.leader.id || w.now%(10*time.Second) > 3*time.Second && w.now < faultsEnd {
				cut := link{cutUntil: w.now + 2*step, loses: true}
				w.links[other][o.parted.id], w.links[o.parted.id][other] = cut, cut
			}
		}
	}
	for _, m := range w.machines {
		if w.now >= m.stoppedUntil && w.now%TickEvery == m.phase {
			o.apply(m)
			if o.judge(m); m == o.leader && o.commits() {
				o.acknowledge()
			}
		}
	}
}

func playOffice(seed uint64) *office {
	o := runOffice(seed)
	o.checkEnd()
	return o
}

func runOffice(seed uint64) *office {
	w := newWorld(seed, troubles{harsh: seed%2 == 0})
	o := newOffice(w)
	if len(w.machines) >= 3 && seed%3 > 0 {
		o.parted = w.machines[1]
	}
	o.runUntil(faultsEnd + 18*time.Second)
	return o
}

func (o *office) runUntil(end time.Duration) {
	for w := o.w; w.now < end && w.mistake == nil; w.step() {
		o.step()
	}
}

func TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning(t *testing.T) {
	t.Parallel()
	renumbered := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		o := playOffice(seed)
		if renumbered += o.renumbered; o.w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, o.w.lists, o.w.mistake)
		}
	}
	if renumbered > 1+int(*seeds/200) {
		t.Errorf("%d holds had two numbers, which is no longer rare", renumbered)
	}
}

func TestAnAcknowledgementOutlastsTheSecondNumberOfTwoAskers(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{503, 2188, 2703, 4023} {
		if err := playOffice(seed).w.mistake; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In each of these a follower counts a hold just before it applies the edit that makes the question a figure, and no server is sure of its log.
var holdsThatCrossAnEdit = []uint64{2165, 5503, 9617}

func TestKnownBugHoldThatCrossesTheEndOfItsQuestionLastsWhileThereIsNoLeader(t *testing.T) {
	t.Parallel()
	for _, seed := range holdsThatCrossAnEdit {
		if err := playOffice(seed).w.mistake; err == nil || !strings.Contains(err.Error(), "ends with") {
			t.Errorf("seed %d gives %v: if the bug is fixed, remove this test and its known issue", seed, err)
		}
	}
}

func TestHoldThatCrossesTheEndOfItsQuestionEndsOnceThereIsALeader(t *testing.T) {
	t.Parallel()
	for _, seed := range holdsThatCrossAnEdit {
		o := runOffice(seed)
		o.w.unsure = false
		o.runUntil(o.w.now + 3*time.Second)
		if o.checkEnd(); o.w.mistake != nil {
			t.Errorf("seed %d: %v", seed, o.w.mistake)
		}
	}
}

// These are the seeds that have shown what is wrong with ending such a hold sooner.
func TestServerThatLagsEndsNoHoldOfALaterEdition(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{16, 55, 2629} {
		if err := playOffice(seed).w.mistake; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
