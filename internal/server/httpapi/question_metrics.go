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
	{"yes", "A decision's latest verdict: 1 for yes, 0 for no, and NaN for cannot tell.", true, func(p api.Part, _ *api.Group) float64 { return ifKnown(p.State, p.State != api.StateNo) }},
	{"holds", "1 once a decision has been yes for for_ms, NaN for cannot tell, and otherwise 0.", true, func(p api.Part, _ *api.Group) float64 { return ifKnown(p.State, p.State == api.StateHolds) }},
	{"holds_total", "How often this server has seen a decision begin to hold. It shows one that held only between two scrapes.", true, func(p api.Part, _ *api.Group) float64 { return float64(p.TimesHeld) }},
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

// writeQuestionGauges gives the label group only to a group that has a name.
func writeQuestionGauges(page *bufio.Writer, statuses []api.StandingStatus) error {
	unbounded := standing.Groups(nil)
	for _, gauge := range questionGauges {
		name := "bracket_question_" + gauge.name
		kind := "gauge"
		if strings.HasSuffix(name, "_total") {
			kind = "counter"
		}
		header := "# HELP " + name + " " + gauge.help + "\n# TYPE " + name + " " + kind + "\n"
		for _, s := range statuses {
			if gauge.onlyDecision && s.Accuracy.Given { // Every other question needs one.
				continue
			}
			groups := standing.Groups(s.Reply)
			for i, part := range s.Parts {
				group, labels := &unbounded[0], `question="`+s.Name+`"`
				if i < len(groups) {
					group = &groups[i]
				}
				if part.Group != "" {
					labels = `group="` + labelEscapes.Replace(part.Group) + `",` + labels
				}
				if _, err := page.WriteString(header + name + "{" + labels + "} " + strconv.FormatFloat(gauge.value(part, group), 'g', -1, 64) + "\n"); err != nil {
					return err
				}
				header = ""
			}
		}
	}
	return page.Flush()
}
