package httpapi

import (
	"bufio"
	"math"
	"strconv"
	"strings"

	"halden.example/bracket/api"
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
	{"yes", "1 while a decision is pending or holds, 0 for no, and NaN for cannot tell.", true, func(p api.Part, _ *api.Group) float64 { return ifKnown(p.State, p.State != api.StateNo) }},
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

// label is nothing for an empty value, and otherwise ends with a comma.
func label(name, value string) string {
	if value == "" {
		return ""
	}
	return name + `="` + labelEscapes.Replace(value) + `",`
}

// questionMetric returns a function that writes one series, with any labels before the question's.
func questionMetric(page *bufio.Writer, name, help string) func(labels, question string, value float64) {
	name, kind := "bracket_question_"+name, "gauge"
	if strings.HasSuffix(name, "_total") {
		kind = "counter"
	}
	header := "# HELP " + name + " " + help + "\n# TYPE " + name + " " + kind + "\n"
	return func(labels, question string, value float64) {
		labels += `question="` + question + `"`
		// Some stores drop NaN, and would go on showing the last number. In a series of its own, it ends that one.
		if math.IsNaN(value) {
			labels += `,unknown="true"`
		}
		_, _ = page.WriteString(header + name + "{" + labels + "} " + strconv.FormatFloat(value, 'g', -1, 64) + "\n") // Flush gives the error.
		header = ""
	}
}

// scrapeQuestions gives only counts and labels as true unless this server has kept up, since the greatest of those wins.
// One that knows of newer questions leaves the rest to the servers that have them.
func (h *Handler) scrapeQuestions(page *bufio.Writer, keptUp bool) error {
	statuses, report := h.questionStatuses(), h.alarmReport()
	if h.Standing.Lags() {
		statuses, keptUp = nil, false
	}
	if !keptUp {
		report = standing.AlarmReport{News: report.News, Editions: report.Editions}
		for i := range statuses {
			statuses[i].Reply = nil
			for j, part := range statuses[i].Parts {
				statuses[i].Parts[j] = api.Part{Group: part.Group, Sensor: part.Sensor, State: api.StateUnknown, TimesHeld: part.TimesHeld}
			}
		}
	}
	return writeQuestionMetrics(page, statuses, report)
}

func writeQuestionMetrics(page *bufio.Writer, statuses []api.StandingStatus, report standing.AlarmReport) error {
	writeAlarms(page, report)
	writeAlertLabels(page, report)
	writeUnknownLabels(page, statuses)
	writeAlarmsOn(page, statuses)
	return writeQuestionGauges(page, statuses)
}

func writeQuestionGauges(page *bufio.Writer, statuses []api.StandingStatus) error {
	unbounded := standing.Groups(nil)
	for _, gauge := range questionGauges {
		write := questionMetric(page, gauge.name, gauge.help)
		for _, s := range statuses {
			// Every other question needs an accuracy. No part of one sensor is reachable.
			if gauge.onlyDecision && s.Accuracy.Given || s.Each && strings.Contains(gauge.name, "reachable") {
				continue
			}
			groups := standing.Groups(s.Reply)
			if s.Each {
				groups = standing.Bounds(&s)
			}
			for i, part := range s.Parts {
				group := &unbounded[0]
				if i < len(groups) {
					group = &groups[i]
				}
				write(label("group", part.Group)+label("sensor", part.Sensor), s.Name, gauge.value(part, group))
			}
		}
	}
	return page.Flush()
}
