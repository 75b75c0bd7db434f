package httpapi

import (
	"slices"

	"halden.example/bracket/api"
)

// briefly leaves out the parts that need nobody's attention, with their groups. The first always stays, so that a question shows its kind.
func briefly(s api.StandingStatus) api.StandingStatus {
	kept, all := map[string]bool{}, s.Parts
	s.Parts = nil
	for i, p := range all {
		if quiet := (p.State == api.StateNo || p.State == api.StateAnswered) && (p.RaisedAtMs == 0 || p.Cleared) && p.Acknowledged == nil; i == 0 || !quiet {
			s.Parts, kept[p.Group] = append(s.Parts, p), true
		}
	}
	if s.Reply != nil && len(s.Parts) < len(all) {
		s.Reply = new(*s.Reply)
		s.Reply.Groups = slices.DeleteFunc(slices.Clone(s.Reply.Groups), func(g api.Group) bool { return !kept[g.Value] })
	}
	return s
}
