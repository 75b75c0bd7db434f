package registry

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/trail"
)

// Acknowledgement says who has seen one hold of one alarm.
type Acknowledgement struct {
	// Part is the group or the sensor.
	Question, Part string
	// Hold is the alarm's count of transitions. The next hold has another.
	Hold uint64
	api.Acknowledged
}

func compareAlarms(a, b Acknowledgement) int {
	return cmp.Or(strings.Compare(a.Question, b.Question), strings.Compare(a.Part, b.Part))
}

// Acknowledged is nil unless somebody has acknowledged that very hold.
func (s *State) Acknowledged(question, part string, hold uint64) *api.Acknowledged {
	i, found := slices.BinarySearchFunc(s.Acknowledgements, Acknowledgement{Question: question, Part: part}, compareAlarms)
	if !found || s.Acknowledgements[i].Hold != hold {
		return nil
	}
	return &s.Acknowledgements[i].Acknowledged
}

// ShowAcknowledgements adds them to a question's parts. The question has the latest, if all its alarms that are on have one.
func (s *State) ShowAcknowledgements(status *api.StandingStatus) {
	var latest *api.Acknowledged
	all := true
	for i := range status.Parts {
		if part := &status.Parts[i]; part.Hold != 0 {
			if part.Acknowledged = s.Acknowledged(status.Name, part.Name(), part.Hold); part.Acknowledged == nil {
				all = false
			} else if latest == nil || part.Acknowledged.AtMs > latest.AtMs {
				latest = part.Acknowledged
			}
		}
	}
	if all {
		status.Acknowledged = latest
	}
}

// acknowledgementsAfter keeps the latest of each alarm, and none of a question that is removed.
func (s *State) acknowledgementsAfter(c *Change) []Acknowledgement {
	if len(c.Acknowledge) == 0 && c.RemoveQuestion == "" {
		return s.Acknowledgements
	}
	next := slices.Concat(c.Acknowledge, s.Acknowledgements)
	slices.SortStableFunc(next, compareAlarms)
	next = slices.CompactFunc(next, func(a, b Acknowledgement) bool { return compareAlarms(a, b) == 0 })
	return slices.DeleteFunc(next, func(a Acknowledgement) bool { return a.Question == c.RemoveQuestion })
}

// acknowledgementsInForce leaves out those whose holds the log knows to be over.
func (s *State) acknowledgementsInForce() []Acknowledgement {
	isOver := func(a Acknowledgement) bool { return s.Alarms.Transitions(a.Question, a.Part) > a.Hold }
	if !slices.ContainsFunc(s.Acknowledgements, isOver) {
		return s.Acknowledgements
	}
	return slices.DeleteFunc(slices.Clone(s.Acknowledgements), isOver)
}

// describeAcknowledgements tells only of new ones, since none is ever withdrawn.
func (s *State) describeAcknowledgements(d *trail.Draft, next []Acknowledgement) {
	for _, a := range next {
		if s.Acknowledged(a.Question, a.Part, a.Hold) == nil {
			d.Set(trail.Question, a.Question, "acknowledged", "", strings.TrimSpace(a.Part+" hold "+strconv.FormatUint(a.Hold, 10)))
		}
	}
}
