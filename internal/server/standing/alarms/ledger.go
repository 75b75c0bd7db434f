// Package alarms counts the transitions of alarms. An alarm is one group of a standing decision.
// It is on from a hold until a no, the question's removal, or another query that lacks its group.
//
// Two counts of one alarm merge to the greater. So any server may count a transition and tell it any number of times,
// in any order, and monitoring needs no clock to know which server has the latest word.
package alarms

import (
	"cmp"
	"slices"
	"strings"
)

//go:generate go tool msgp -file ledger.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Alarm Amendment
//msgp:ignore Ledger

// Alarm belongs to its question's name, so it outlasts the question's edits.
type Alarm struct {
	Question, Group string
	// Transitions is odd while the alarm is on, and then names that hold.
	Transitions uint64
	// Query is the hash of the last that had this group.
	Query uint64
	// Old marks an end that is no longer news, in a Ledger or an Amendment.
	Old bool
}

// IsOn reports whether the last transition was a hold.
func (a Alarm) IsOn() bool { return a.Transitions%2 == 1 }

func compare(a, b Alarm) int {
	return cmp.Or(strings.Compare(a.Question, b.Question), strings.Compare(a.Group, b.Group))
}

// Amendment is what a server tells the others, and the leader the log.
type Amendment struct {
	Counted []Alarm
	// Forgotten is alarms that ended long ago.
	Forgotten []Alarm
	// Doubted is alarms that are on at a server which lacks the latest log. Whoever has a later count is to tell it.
	Doubted []Alarm
	// Aged is ends that are no longer news, so that a server which reads them from the log does not take them for new ones.
	Aged []Alarm
}

// ChangesLog reports whether it has anything for the log.
func (a *Amendment) ChangesLog() bool { return len(a.Counted)+len(a.Forgotten)+len(a.Aged) > 0 }

// Ledger is the alarms in the log, sorted by question and group. It is never changed.
type Ledger []Alarm

// Transitions is zero for an alarm that the log lacks.
func (l Ledger) Transitions(question, group string) uint64 {
	if i, found := slices.BinarySearchFunc(l, Alarm{Question: question, Group: group}, compare); found {
		return l[i].Transitions
	}
	return 0
}

// Amended lowers no count, and forgets no alarm that has held again.
func (l Ledger) Amended(a *Amendment) Ledger {
	counted := slices.SortedFunc(slices.Values(a.Counted), compare)
	next := make(Ledger, 0, len(l)+len(counted))
	for _, alarm := range counted {
		i, found := slices.BinarySearchFunc(l, alarm, compare)
		if found {
			i++
		}
		next, l = append(next, l[:i]...), l[i:]
		if last := len(next) - 1; last < 0 || compare(next[last], alarm) != 0 {
			next = append(next, alarm)
		} else if alarm.Transitions >= next[last].Transitions {
			next[last] = alarm
		}
	}
	next = append(next, l...)
	for _, alarm := range a.Aged {
		if i, found := slices.BinarySearchFunc(next, alarm, compare); found && next[i].Transitions == alarm.Transitions {
			next[i].Old = true
		}
	}
	for _, alarm := range a.Forgotten {
		if i, found := slices.BinarySearchFunc(next, alarm, compare); found && next[i].Transitions <= alarm.Transitions {
			next[i].Transitions = 0
		}
	}
	return slices.DeleteFunc(next, func(alarm Alarm) bool { return alarm.Transitions == 0 })
}

// changes calls note with each alarm that differs in next. One that next lacks has no transitions.
func (l Ledger) changes(next Ledger, note func(Alarm)) {
	for len(l) > 0 || len(next) > 0 {
		switch {
		case len(l) == 0 || len(next) > 0 && compare(next[0], l[0]) < 0:
			note(next[0])
			next = next[1:]
		case len(next) == 0 || compare(next[0], l[0]) > 0:
			note(Alarm{Question: l[0].Question, Group: l[0].Group})
			l = l[1:]
		default:
			if next[0] != l[0] {
				note(next[0])
			}
			l, next = l[1:], next[1:]
		}
	}
}
