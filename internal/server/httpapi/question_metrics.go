package httpapi

import (
	"bufio"
	"math"
	"strconv"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
)

// questionGauges are written line by line. Prometheus's library would first gather every series, at a kilobyte each.
var questionGauges = []struct {
	name, help   string
	onlyDecision bool
	value        func(part api.Part, group *api.Group) float64
}{
	{"low", "The low end of the latest reply, or -Inf if there is no recent one.", false, func(_ api.Part, g *api.Group) float64 { return g.Low }},
	{"high", "The high end of the latest reply, or +Inf if there is no recent one.", false, func(_ api.Part, g *api.Group) float64 { return g.High }},
	{"answered", "1 if the latest reply is a recent answer, and 0 for cannot tell.", false, func(p api.Part, _ *api.Group) float64 { return oneIf(p.State != api.StateUnknown) }},
	{"yes", "A decision's latest verdict: 1 for yes, 0 for no, and NaN for cannot tell.", true, func(p api.Part, _ *api.Group) float64 { return ifKnown(p.State, p.State != api.StateNo) }},
	{"holds", "1 once a decision has been yes for for_ms, NaN for cannot tell, and otherwise 0.", true, func(p api.Part, _ *api.Group) float64 { return ifKnown(p.State, p.State == api.StateHolds) }},
	{"holds_total", "How often this server has seen a decision begin to hold.", true, func(p api.Part, _ *api.Group) float64 { return float64(p.TimesHeld) }},
	{"reachable_low", "The low end for the sensors that did not block the latest reply, or -Inf if that is not known.", false, func(_ api.Part, g *api.Group) float64 { return reachable(g).Low }},
	{"reachable_high", "The high end for the sensors that did not block the latest reply, or +Inf if that is not known.", false, func(_ api.Part, g *api.Group) float64 { return reachable(g).High }},
	{"reachable_yes", "A decision's latest verdict for the sensors that did not block it: 1 for yes, 0 for no, and NaN for cannot tell.", true, reachableYes},
	{"unreachable", "How many sensors were unreachable in the latest reply, or NaN if there is no recent one.", false, unreachable},
}

// reachable is the whole of a group that was answered, since nothing blocked that. One series then serves a wall at all times.
func reachable(g *api.Group) api.Reachable {
	switch {
	case g.Status == api.Answer:
		return api.Reachable{Low: g.Low, High: g.High, Verdict: g.Verdict}
	case g.Reachable != nil:
		return *g.Reachable
	}
	return api.Reachable{Low: math.Inf(-1), High: math.Inf(1)}
}

func reachableYes(_ api.Part, g *api.Group) float64 {
	if verdict := reachable(g).Verdict; verdict == api.Yes || verdict == api.No {
		return oneIf(verdict == api.Yes)
	}
	return math.NaN()
}

func unreachable(_ api.Part, g *api.Group) float64 {
	if g.Sensors == 0 {
		return math.NaN()
	}
	return float64(g.Unreachable)
}

func ifKnown(state api.State, condition bool) float64 {
	if state == api.StateUnknown {
		return math.NaN()
	}
	return oneIf(condition)
}

var labelEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

// questionMetric returns a function that writes one series. It gives groupLabel only to a group that has a name.
func questionMetric(page *bufio.Writer, name, groupLabel, help string) func(question, group string, value float64) {
	name, kind := "bracket_question_"+name, "gauge"
	if strings.HasSuffix(name, "_total") {
		kind = "counter"
	}
	header := "# HELP " + name + " " + help + "\n# TYPE " + name + " " + kind + "\n"
	return func(question, group string, value float64) {
		labels := `question="` + question + `"`
		if group != "" {
			labels = groupLabel + `="` + labelEscapes.Replace(group) + `",` + labels
		}
		// Some stores drop NaN, and would go on showing the last number. In a series of its own, it ends that one.
		if math.IsNaN(value) {
			labels += `,unknown="true"`
		}
		_, _ = page.WriteString(header + name + "{" + labels + "} " + strconv.FormatFloat(value, 'g', -1, 64) + "\n") // Flush gives the error.
		header = ""
	}
}

func writeQuestionMetrics(page *bufio.Writer, now clock.Time, questions *standing.Scheduler) error {
	statuses := questions.Statuses(now)
	writeAlarms(page, questions.Alarms(now))
	return writeQuestionGauges(page, statuses)
}

// writeAlarms calls a group a part, since Prometheus renames a label that the target has too.
func writeAlarms(page *bufio.Writer, report standing.AlarmReport) {
	write := questionMetric(page, "transitions", "part", "Rises whenever an alarm goes on or off, and is odd while it is on. It is given until ten minutes after the end.")
	for _, a := range report.News {
		write(a.Question, a.Group, float64(a.Transitions))
	}
	write = questionMetric(page, "ended", "part", "1 for an alarm that ended over ten minutes ago, and under a day.")
	for _, a := range report.Ended {
		write(a.Question, a.Group, 1)
	}
	write = questionMetric(page, "removed", "", "1 for a decision that was removed in the last ten minutes.")
	for _, question := range report.Removed {
		write(question, "", 1)
	}
}

func writeQuestionGauges(page *bufio.Writer, statuses []api.StandingStatus) error {
	unbounded := standing.Groups(nil)
	for _, gauge := range questionGauges {
		write := questionMetric(page, gauge.name, "group", gauge.help)
		for _, s := range statuses {
			if gauge.onlyDecision && s.Accuracy.Given { // Every other question needs one.
				continue
			}
			groups := standing.Groups(s.Reply)
			for i, part := range s.Parts {
				group := &unbounded[0]
				if i < len(groups) {
					group = &groups[i]
				}
				write(s.Name, part.Group, gauge.value(part, group))
			}
		}
	}
	return page.Flush()
}
