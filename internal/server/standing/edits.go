package standing

import (
	"cmp"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/standing/alarms"
)

// Severities are those that an alarm may have, highest first. The first is the default.
var Severities = []string{"critical", "warning", "info"}

// SharesAlarms reports whether a name stands for the same alarm in two editions of a question. Either is nil if there is no such question.
func SharesAlarms(before, after *api.Standing) bool {
	return before != nil && after != nil && !before.Accuracy.Given && !after.Accuracy.Given &&
		before.Each == after.Each && query.SameGroups(before.Query, after.Query)
}

func needsAnotherLook(before, after *api.Standing) bool {
	rank := func(q *api.Standing) int { return slices.Index(Severities, cmp.Or(q.Severity, Severities[0])) }
	return rank(after) < rank(before) || !query.SameMeasure(before.Query, after.Query)
}

// AlarmsAfter gives what a change of a question does to the alarms of its name, for the log entry of that change.
// Those that it has no place for end. If it changes what they mean, they stay on as new holds, which nobody has acknowledged.
func (b *Scheduler) AlarmsAfter(name string, before, after *api.Standing, wallMs int64) (counted []alarms.Alarm) {
	kept := SharesAlarms(before, after)
	if kept && !needsAnotherLook(before, after) {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	number := alarms.CountAt(wallMs)
	for alarm := range b.book.Of(name) {
		if alarm.IsOn() {
			counted, number = append(counted, alarm), max(number, alarm.Transitions+2)
		}
	}
	for i := range counted {
		if counted[i].Transitions++; kept {
			counted[i].Transitions = number
		}
	}
	return counted
}
