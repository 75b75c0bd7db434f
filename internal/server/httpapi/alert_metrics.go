package httpapi

import (
	"bufio"
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/standing"
)

// These series are of alarms. They call a group or a sensor a part, since Prometheus renames a label that the target has too.

func writeAlarms(page *bufio.Writer, report standing.AlarmReport) {
	write := questionMetric(page, "transitions", "Rises whenever an alarm goes on or off, and is odd while it is on. It is given until ten minutes after the end.")
	for _, a := range report.News {
		write(label("part", a.Group), a.Question, float64(a.Transitions))
	}
	write = questionMetric(page, "ended", "1 for an alarm that ended over ten minutes ago, and under a day.")
	for _, a := range report.Ended {
		write(label("part", a.Group), a.Question, 1)
	}
	write = questionMetric(page, "removed", "1 for a decision that was removed in the last ten minutes.")
	for _, question := range report.Removed {
		write("", question, 1)
	}
}

// writeAlertLabels has a series for each alarm, since a rule can join only labels whose names it knows.
// One with no severity says that the alarm has no labels, which must replace any that it had.
func writeAlertLabels(page *bufio.Writer, report standing.AlarmReport) {
	write := questionMetric(page, "alert_labels", "Has the labels of an alarm's alert, with a severity if there are any. Of two series for one alarm, the greater is the later.")
	for _, a := range report.News {
		q, known := report.Editions[a.Question]
		if !known {
			continue
		}
		labels := label("part", a.Group)
		if q.Severity != "" || len(q.Labels) > 0 || q.Each {
			labels += label("severity", cmp.Or(q.Severity, standing.Severities[0]))
		}
		if q.Each {
			labels += label("sensor", a.Group)
		}
		write(labels+ownLabels(q.Standing), a.Question, float64(q.Revision))
	}
}

// writeUnknownLabels names groups as question_answered does, to which it is joined.
func writeUnknownLabels(page *bufio.Writer, statuses []api.StandingStatus) {
	write := questionMetric(page, "unknown_labels", "Has its question's labels, if any, for each group that cannot be told. It is 1 if the sensors that can be reached say yes, and otherwise 0.")
	for _, s := range statuses {
		if len(s.Labels) == 0 {
			continue
		}
		labels, bounds := ownLabels(&s.Standing), standing.Bounds(&s)
		for i, part := range s.Parts {
			if part.State == api.StateUnknown {
				if write(label("group", part.Group)+labels, s.Name, oneIf(reachable(&bounds[i]).Verdict == api.Yes)); s.Each {
					break
				}
			}
		}
	}
}

func ownLabels(q *api.Standing) string {
	var labels strings.Builder
	for _, name := range slices.Sorted(maps.Keys(q.Labels)) {
		labels.WriteString(label(name, q.Labels[name]))
	}
	return labels.String()
}

// alarmGauges are given only for the alarms that are on, and only where they are finite.
var alarmGauges = []struct {
	name, help string
	value      func(part api.Part, bounds api.Group) float64
}{
	{"acknowledged", "For an alarm that is on, 1 if somebody has acknowledged this hold, and otherwise 0.", func(p api.Part, _ api.Group) float64 { return oneIf(p.Acknowledged != nil) }},
	{"alarm_low", "The low end of the latest interval of an alarm that is on.", func(_ api.Part, g api.Group) float64 { return g.Low }},
	{"alarm_high", "The high end of the latest interval of an alarm that is on.", func(_ api.Part, g api.Group) float64 { return g.High }},
}

func writeAlarmsOn(page *bufio.Writer, statuses []api.StandingStatus) {
	isOn := func(p api.Part) bool { return p.Hold != 0 }
	for _, gauge := range alarmGauges {
		write := questionMetric(page, gauge.name, gauge.help)
		for _, s := range statuses {
			if !slices.ContainsFunc(s.Parts, isOn) {
				continue
			}
			for i, bounds := range standing.Bounds(&s) {
				if value := gauge.value(s.Parts[i], bounds); isOn(s.Parts[i]) && !math.IsInf(value, 0) {
					write(label("part", s.Parts[i].Name()), s.Name, value)
				}
			}
		}
	}
	write := questionMetric(page, "others_clear", "1 for a question with each, while no sensor can pass that has no series of its own.")
	for _, s := range statuses {
		if slices.ContainsFunc(s.Parts, func(p api.Part) bool { return p.Others != nil && p.State == api.StateNo }) {
			write("", s.Name, 1)
		}
	}
}
