package httpapi

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstHistory = flag.Uint64("history", 1, "the first seed for the alert rules")
	histories    = flag.Uint64("histories", testtool.Sample(12), "how many seeds to run")
)

// alarmForms is the queries that the alarm may have, with their groups. The last is no decision.
var alarmForms = [][]string{{"17", "18"}, {"17", "18"}, {"17", "19"}, {""}, {"17"}}

// alarmSite is real schedulers in virtual time, with all that Prometheus has scraped from them.
type alarmSite struct {
	*rand.Rand
	// logs says that the site is at level 2. The log then has ledger, and proposed is on its way there.
	logs     bool
	ledger   alarms.Ledger
	proposed []*alarms.Amendment
	// logIsStuck keeps pass from committing that.
	logIsStuck bool
	// hearsField gives the servers a field process that tells its time throughout.
	hearsField bool
	// The site was last rebuilt at rebuiltAt. Its backup has the questions in unrestored.
	rebuiltAt  clock.Time
	unrestored []api.Standing
	// The question was last put with another query at rewrittenAt.
	rewrittenAt                clock.Time
	now                        clock.Time
	scrapeEvery, evaluateEvery time.Duration
	targetLabels               string
	servers                    []*alarmServer
	questions                  []api.Standing
	revision                   uint64
	form                       int
	verdicts                   map[string]api.Verdict
	relabelled                 map[string]bool
	groups                     map[string]*alarmGroup
	// desks draws the label that each edit gives the question.
	desks *rand.Rand
	// samples has each series' values, by the second.
	samples map[string][]string
}

type alarmServer struct {
	*standing.Scheduler
	id    int
	phase time.Duration
	// While it is away, its samples linger if it hangs.
	awayUntil    clock.Time
	hangs        bool
	series       []string
	heldAt, noAt map[string]clock.Time
	// had is the last query in which it showed each group.
	had map[string]string
}

// alarmGroup is the truth about one group.
type alarmGroup struct {
	// excusedAt is the last time that it said no, or was no part of the question, as it has not been since goneSince.
	excusedAt, goneSince clock.Time
	// A server that had shown these was then scraped. The hold was news at learnedAt.
	heldAt, clearedAt, learnedAt clock.Time
	// desk is the label that the question had when this alarm's count was last scraped.
	desk string
	// seenOn says that the rules have run between that hold and its end.
	seenOn bool
	// Only Prometheus knows of a hold from before a rebuild. It learns of its end by orphanUntil.
	orphanUntil clock.Time
	// shownAt is the last hold that any server showed.
	shownAt clock.Time
	// spells has excusedAt as it was at each reply, so it is the same throughout one hold.
	spells map[clock.Time]clock.Time
	// Every reply after notYesAt has said yes. due has the replies by which that had lasted for the question's wait.
	notYesAt clock.Time
	due      map[clock.Time]bool
}

func oneOf[T any](s *alarmSite, from ...T) T { return from[s.IntN(len(from))] }

func newAlarmSite(seed uint64) *alarmSite {
	s := &alarmSite{
		Rand: rand.New(rand.NewPCG(seed, 0)), verdicts: map[string]api.Verdict{}, relabelled: map[string]bool{},
		groups: map[string]*alarmGroup{"": {}, "17": {}, "18": {}, "19": {}}, samples: map[string][]string{},
		desks: rand.New(rand.NewPCG(seed, 1)),
	}
	s.scrapeEvery, s.evaluateEvery = oneOf(s, 5*time.Second, 15*time.Second, time.Minute), oneOf(s, 5*time.Second, 15*time.Second)
	s.logs, s.hearsField = s.IntN(4) > 0, s.IntN(2) == 0
	s.targetLabels = oneOf(s, "", `,group="production"`)
	for i := range oneOf(s, 1, 3, 3) {
		s.servers = append(s.servers, &alarmServer{
			id: i + 1, phase: time.Duration(s.Int64N(int64(s.scrapeEvery))).Truncate(time.Second),
			heldAt: map[string]clock.Time{}, noAt: map[string]clock.Time{}, had: map[string]string{},
		})
		s.restart(s.servers[i])
	}
	for name, g := range s.groups {
		s.verdicts[name], g.spells, g.due = api.No, map[clock.Time]clock.Time{}, map[clock.Time]bool{}
	}
	s.put(0)
	return s
}

func (s *alarmSite) restart(m *alarmServer) {
	next, wall := standing.NewScheduler(m.id, s.Uint64()), time.Unix(0, int64(s.now))
	if m.Scheduler != nil {
		next.Load(s.now, wall, m.Save(wall))
	}
	m.Scheduler = next
	maps.DeleteFunc(m.noAt, func(name string, _ clock.Time) bool { return m.heldAt[name] == 0 })
}

// rebuild empties every disk. The site is then ready for a while before its backup is restored.
func (s *alarmSite) rebuild() {
	s.rebuiltAt, s.unrestored, s.questions, s.ledger, s.proposed = s.now, s.questions, nil, nil, nil
	for _, m := range s.servers {
		m.Scheduler, m.heldAt, m.noAt, m.had = nil, map[string]clock.Time{}, map[string]clock.Time{}, map[string]string{}
		s.restart(m)
	}
	for _, g := range s.groups {
		if g.notYesAt = s.now; g.shownAt > 0 {
			g.orphanUntil = clock.Never
		}
	}
}

// put removes the question, given a form that it cannot have.
func (s *alarmSite) put(form int) {
	if form != s.form {
		s.rewrittenAt = s.now
	}
	if s.questions != nil && (form >= len(alarmForms)-1 || (alarmForms[form][0] == "") != (alarmForms[s.form][0] == "")) {
		s.endAlarms()
	}
	if s.form, s.questions = form, nil; form < len(alarmForms) {
		s.questions = []api.Standing{{Name: "over", Request: api.Request{Query: fmt.Sprint("form ", form), DeadlineMs: 200}, EveryMs: 300, ForMs: 500}}
		s.questions[0].Accuracy.Given = form == len(alarmForms)-1
		s.questions[0].ForMs += s.IntN(2)
		if desk := s.desks.IntN(3); desk > 0 {
			s.questions[0].Labels = map[string]string{"desk": fmt.Sprint(desk)}
		}
	}
	s.revision++
}

// endAlarms is the leader's part in an edit that leaves them no place: a removal, a figure, or another by.
func (s *alarmSite) endAlarms() {
	ended := s.leader().AlarmsAfter("over", &s.questions[0], nil, time.Duration(s.now).Milliseconds())
	if s.leader().TellAlarms(s.now, ended); s.logs {
		s.ledger = s.ledger.Amended(&alarms.Amendment{Counted: ended})
	}
}

func (s *alarmSite) disturb() {
	group, m := oneOf(s, "", "17", "17", "18", "19"), oneOf(s, s.servers...)
	switch n := s.IntN(100); {
	case s.unrestored != nil:
		if n < 5 {
			s.questions, s.unrestored = s.unrestored, nil
		}
	case n < 2 && s.leader() != nil:
		s.put(s.IntN(len(alarmForms) + 1))
	case n < 6:
		s.relabelled[oneOf(s, "18", "19")] = s.IntN(2) == 0
	case n < 12 && s.now >= m.awayUntil:
		s.leave(m, oneOf(s, time.Second, 8*time.Second, 90*time.Second))
	case n == 12 && s.IntN(20) == 0:
		s.rebuild()
	case n == 13 && s.IntN(20) == 0:
		outage := oneOf(s, 3*time.Minute, 11*time.Minute)
		for _, m := range s.servers {
			s.leave(m, outage+oneOf(s, 0, 20*time.Second))
		}
	default:
		s.verdicts[group] = oneOf(s, api.Yes, api.No, api.No, api.Unknown)
	}
}

func (s *alarmSite) leave(m *alarmServer, d time.Duration) {
	m.awayUntil, m.hangs = s.now.Add(d), s.IntN(2) == 0
	if s.IntN(2) == 0 {
		s.restart(m)
	}
}

// leader is nil without a majority.
func (s *alarmSite) leader() *alarmServer {
	present := slices.DeleteFunc(slices.Clone(s.servers), func(m *alarmServer) bool { return s.now < m.awayUntil })
	if 2*len(present) <= len(s.servers) {
		return nil
	}
	return present[0]
}

// commit loses what was proposed if there is no majority, and now and then anyway.
func (s *alarmSite) commit() {
	for _, a := range s.proposed {
		if s.leader() != nil && s.IntN(10) > 0 {
			s.ledger = s.ledger.Amended(a)
		}
	}
	s.proposed = nil
}

func (s *alarmSite) reply() *api.Reply {
	reply := &api.Reply{Status: api.Answer, InstantMs: time.Duration(s.now).Milliseconds()}
	for _, name := range alarmForms[s.form] {
		group := api.Group{Value: name, Status: api.Answer, Verdict: s.verdicts[name]}
		g := s.groups[name]
		if group.Verdict != api.Yes || s.relabelled[name] {
			g.notYesAt = s.now
		}
		g.due[s.now] = s.now.Sub(max(g.notYesAt, s.rewrittenAt)).Milliseconds() >= int64(s.questions[0].ForMs)
		switch g.spells[s.now] = g.excusedAt; {
		case s.relabelled[name]:
			if s.rewrittenAt > g.shownAt { // The new query decides nothing about it.
				g.excusedAt = s.now
			}
			continue
		case s.questions[0].Accuracy.Given:
			group.Verdict = ""
		case group.Verdict == api.Unknown:
			group.Status = api.Refusal
		case group.Verdict == api.No:
			g.excusedAt = s.now
		}
		if name == "" {
			reply.Status, reply.Verdict = group.Status, group.Verdict
		} else {
			reply.Groups = append(reply.Groups, group)
		}
	}
	return reply
}

func (s *alarmSite) tick(m *alarmServer) {
	others := slices.DeleteFunc([]int{1, 2, 3}[:len(s.servers)], func(id int) bool { return id == m.id })
	m.Use(func() (clock.Time, standing.Listing) {
		return s.now, standing.Listing{Revision: s.revision, Questions: s.questions, Alarms: s.ledger}
	})
	m.NoteClocks(func() (clock.Time, standing.Clocks) {
		clocks := standing.Clocks{Watch: clock.Watch{Vacant: true, Since: -clock.Never, Until: clock.Instant{At: -clock.Never}}}
		if s.hearsField {
			clocks.Field = []clock.Reading{{Process: 1, Trip: clock.Trip{Sent: s.now, Heard: s.now, Spoke: s.now, Back: s.now}}}
		}
		return s.now, clocks
	})
	work := m.Tick(s.now, standing.Condition{Ready: true, Sure: true, Others: others, LogsAlarms: s.logs})
	if work.Alarms != nil && s.logs && m == s.leader() {
		s.proposed = append(s.proposed, work.Alarms)
	}
	for _, round := range work.Rounds {
		m.Finish(s.now, round, s.reply(), func() {}, nil)
	}
	for _, to := range s.servers {
		if work.Alarms != nil && to != m && s.now >= to.awayUntil {
			to.HearAlarms(s.now, work.Alarms)
		}
		if post := work.Posts[to.id]; post != nil && s.now >= to.awayUntil {
			to.Receive(s.now, m.id, post)
			s.look(to)
		}
	}
	s.look(m)
}

// look notes what a server shows, and reports whether that is a recent reply.
func (s *alarmSite) look(m *alarmServer) bool {
	status, _ := m.Status(s.now, "over")
	if status.Reply == nil {
		s.lookForLateHolds(m)
		return false
	}
	asked := clock.Time(time.Duration(status.Reply.InstantMs) * time.Millisecond)
	for _, part := range status.Parts {
		if part.State == api.StateHolds {
			m.heldAt[part.Group], s.groups[part.Group].shownAt = asked, max(s.groups[part.Group].shownAt, asked)
		}
		if part.State == api.StateNo {
			m.noAt[part.Group] = asked
		}
		if !status.Accuracy.Given {
			m.had[part.Group] = status.Query
		}
	}
	for name, had := range m.had {
		if m.heldAt[name] > m.noAt[name] && had != status.Query {
			m.noAt[name] = m.heldAt[name] + 1
		}
	}
	return true
}

// lookForLateHolds notes a true hold that found its majority only after an outage, when it was too old for the list.
func (s *alarmSite) lookForLateHolds(m *alarmServer) {
	for name, asked := range s.countedHolds(m) {
		m.heldAt[name], s.groups[name].shownAt = max(m.heldAt[name], asked), max(s.groups[name].shownAt, asked)
	}
}

// countedHolds gives the beginning of each true hold that a server's counts tell of, whichever server showed it.
func (s *alarmSite) countedHolds(m *alarmServer) map[string]clock.Time {
	const unit = 100 * time.Millisecond
	began := map[string]clock.Time{}
	for _, alarm := range m.Alarms(s.now).News {
		from := clock.Time(time.Duration((alarm.Transitions-1)/2) * unit)
		for asked := from; asked < from.Add(unit); asked = asked.Add(standing.TickEvery) {
			if s.groups[alarm.Group].due[asked] {
				began[alarm.Group] = asked
			}
		}
	}
	return began
}

func (s *alarmSite) sample(m *alarmServer, began clock.Time, series, value string) {
	name, labels, _ := strings.Cut(strings.TrimSuffix(series, "}"), "{")
	if s.targetLabels != "" {
		labels = strings.Replace(labels, "group=", "exported_group=", 1)
	}
	series = fmt.Sprintf(`%s{job="bracket",instance="%d"%s,%s}`, name, m.id, s.targetLabels, labels)
	second := int(time.Duration(began).Seconds())
	s.samples[series] = append(s.samples[series], slices.Repeat([]string{"_"}, second+1-len(s.samples[series]))...)
	s.samples[series][second] = value
}

const slowestScrape = 3 * time.Second

// scrapeBegan keeps a slow scrape between two evaluations, since promtool shows a sample from the time that it bears.
func (s *alarmSite) scrapeBegan() clock.Time {
	if s.IntN(4) > 0 || s.now == 0 {
		return s.now
	}
	return s.now.Add(-min(slowestScrape, (time.Duration(s.now)-time.Second)%s.evaluateEvery))
}

func (s *alarmSite) scrape(t *testing.T, m *alarmServer) {
	away, began := s.now < m.awayUntil, s.scrapeBegan()
	if !away || !m.hangs {
		for _, series := range m.series {
			s.sample(m, began, series, "stale")
		}
		m.series = nil
	}
	if s.sample(m, began, "up", fmt.Sprint(oneIf(!away))); away {
		return
	}
	var page strings.Builder
	testtool.Must(t, writeQuestionMetrics(bufio.NewWriter(&page), m.Statuses(s.now), m.Alarms(s.now)))
	for line := range strings.Lines(page.String() + "bracket_ready 1") {
		if words := strings.Fields(line); words[0] != "#" {
			m.series = append(m.series, words[0])
			s.sample(m, began, words[0], words[1])
		}
	}
	for _, alarm := range m.Alarms(s.now).News {
		if s.questions != nil {
			s.groups[alarm.Group].desk = s.questions[0].Labels["desk"]
		}
	}
	current, counted := s.look(m), s.countedHolds(m)
	for name, g := range s.groups {
		held, no := m.heldAt[name], m.noAt[name]
		// Of a hold from before its return, it must first hear from the others.
		told := counted[name]
		if back := max(m.awayUntil, s.rebuiltAt); len(s.servers) == 1 || held > back || s.now.Sub(back) > 2*time.Second {
			told = max(told, held)
		}
		if told > g.heldAt {
			g.heldAt, g.learnedAt, g.seenOn = told, s.now, g.seenOn && g.spells[told] == g.spells[g.heldAt] && g.heldAt > s.rebuiltAt
		}
		if current && no > g.clearedAt {
			g.clearedAt = no
		}
		if held > s.rebuiltAt {
			g.orphanUntil = 0
		} else if strings.Contains(page.String(), saysNo(name)) && began.Sub(s.rebuiltAt) > 2*time.Minute {
			g.orphanUntil = min(g.orphanUntil, s.now.Add(time.Minute+s.evaluateEvery))
		}
	}
}

func saysNo(group string) string {
	return strings.Replace(fmt.Sprintf("bracket_question_yes{group=%q,question=\"over\"} 0\n", group), `group="",`, "", 1)
}

// verdict says whether the alert must fire now, or must not. Between an event and its scrape, it may do either.
func (s *alarmSite) verdict(g *alarmGroup) (fires, certain bool) {
	sinceLearned := s.now.Sub(g.learnedAt)
	told, longGone := g.seenOn || sinceLearned > 3*time.Minute, s.now.Sub(g.goneSince) > s.scrapeEvery+10*time.Second
	switch {
	case g.heldAt == 0:
		return false, true
	case g.heldAt > g.excusedAt:
		g.seenOn = true
		return true, true
	case sinceLearned < s.evaluateEvery:
		return true, true
	}
	// A later hold that no scrape has told of is no reason to fire.
	lastHeld := g.heldAt
	if g.spells[g.shownAt] == g.spells[g.heldAt] {
		lastHeld = max(lastHeld, g.shownAt)
	}
	return false, told && s.now > g.orphanUntil && (longGone || g.clearedAt > lastHeld)
}

// expectations lets a hold be told by an alert that was still firing when it began.
func (s *alarmSite) expectations() (tests []any) {
	for _, name := range slices.Sorted(maps.Keys(s.groups)) {
		g, alert := s.groups[name], fmt.Sprintf(`ALERTS{alertname="BracketQuestionHolds",group=%q}`, name)
		fires, certain := s.verdict(g)
		if fires && g.heldAt <= g.excusedAt {
			// An edit may have given it other labels meanwhile, but it never has two alerts at once.
			alert = fmt.Sprintf("group(last_over_time(%[1]s[%[2]dms])) unless max_over_time(count(%[1]s)[%[2]dms:1s]) > 1",
				alert, (s.now.Sub(g.heldAt) + s.evaluateEvery).Milliseconds())
		} else if fires {
			alert = fmt.Sprintf(`%[1]s and on () %[2]s,desk=%[3]q}`, alert, strings.TrimSuffix(alert, "}"), g.desk)
		}
		if certain {
			tests = append(tests, map[string]any{
				"expr": "count(" + alert + ") or vector(0)", "eval_time": time.Duration(s.now).String(),
				"exp_samples": []any{map[string]any{"labels": "{}", "value": oneIf(fires)}},
			})
		}
	}
	return tests
}

// play has spells of calm, in which an alert that is wrongly on or off stays so.
func (s *alarmSite) play(t *testing.T) (tests []any) {
	for odds := 0; s.now < clock.Time(20*time.Minute); s.now = s.now.Add(standing.TickEvery) {
		now := time.Duration(s.now)
		if now%(20*time.Second) == 0 && now >= time.Minute && (odds > 0 || s.IntN(4) == 0) {
			odds = oneOf(s, 0, 0, 10, 100)
		}
		if odds > 0 && s.IntN(odds) == 0 {
			s.disturb()
		}
		if now%(2*standing.TickEvery) == 0 {
			s.commit()
		}
		someAway := slices.ContainsFunc(s.servers, func(m *alarmServer) bool { return s.now < m.awayUntil })
		for name, g := range s.groups {
			if s.form < len(alarmForms)-1 && slices.Contains(alarmForms[s.form], name) {
				g.goneSince = clock.Never
			} else if g.excusedAt = s.now; someAway || g.goneSince == clock.Never {
				g.goneSince = s.now
			}
		}
		for _, m := range s.servers {
			if s.now >= m.awayUntil {
				s.tick(m)
			}
			if now%s.scrapeEvery == m.phase {
				s.scrape(t, m)
			}
		}
		if now%s.evaluateEvery == 0 {
			tests = append(tests, s.expectations()...)
		}
	}
	return tests
}

// rulesForPromtool has the slow group record only once a minute, since promtool takes no notice of a group's own interval.
func (s *alarmSite) rulesForPromtool() string {
	const group = "name: bracket-memory"
	before, slow, _ := strings.Cut(string(testtool.MustGet(os.ReadFile("../../../packaging/alerts.yml"))), group)
	exprs := regexp.MustCompile(`(expr: >-\n)((?: {10}.*\n)+)`)
	return before + group + exprs.ReplaceAllString(slow, fmt.Sprintf("$1          (\n$2          ) and on () vector(time()) %% 60 == %d\n", 15*s.IntN(4)))
}

// judgeHistory returns what promtool says, if the rules and the judge disagree.
func judgeHistory(t *testing.T, seed uint64) error {
	promtool, dir, s := testtool.Program(t, "promtool"), t.TempDir(), newAlarmSite(seed)
	file, rules := filepath.Join(dir, "history.json"), filepath.Join(dir, "rules.yml")
	testtool.Must(t, os.WriteFile(rules, []byte(s.rulesForPromtool()), 0o600))
	tests := s.play(t)
	var input []any
	for series, values := range s.samples {
		input = append(input, map[string]string{"series": series, "values": strings.Join(values, " ")})
	}
	testtool.Must(t, os.WriteFile(file, testtool.MustGet(json.Marshal(map[string]any{
		"rule_files": []string{rules}, "evaluation_interval": s.evaluateEvery.String(),
		"tests": []any{map[string]any{"interval": "1s", "input_series": input, "promql_expr_test": tests}},
	})), 0o600))
	if out, err := exec.CommandContext(t.Context(), promtool, "test", "rules", file).CombinedOutput(); err != nil {
		return fmt.Errorf("-history %d -histories 1: %w\n%.400s", seed, err, out)
	}
	return nil
}

// In this history only a no can end an alarm from before a rebuild.
func TestAlertFromBeforeARebuildEndsAtANo(t *testing.T) {
	t.Parallel()
	testtool.Must(t, judgeHistory(t, 35))
}

func TestAlertRulesFollowRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testtool.Must(t, judgeHistory(t, seed))
		})
	}
}
