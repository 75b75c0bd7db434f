package span

import (
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/query"
)

// selections keeps what a refusal says of the sensors of a partition that has not reported. Finding that takes a pass over them,
// which all questions about one selection must share, or a coordinator that is behind falls further behind by refusing new ones.
type selections struct {
	named map[selection][]query.Member
	out   map[selection]map[string]bool
}

type selection struct {
	set       *query.Set
	version   uint64
	stretched *query.Stretched
}

func newSelections() *selections {
	return &selections{named: map[selection][]query.Member{}, out: map[selection]map[string]bool{}}
}

// nameable is as many of a group's members as a reply could name, by their sensors or their stations.
func (s *selections) nameable(q *query.Question, group int, stretched *query.Stretched) []query.Member {
	key := selection{q.Sets[group], q.InventoryVersion, stretched}
	members, found := s.named[key]
	if found {
		return members
	}
	var blame tally.Blame
	for m := range q.MembersAtLimits(group, stretched) {
		if blame.HasRoom() || m.Station != members[len(members)-1].Station && !blame.Lists(m.Station) {
			members = append(members, m)
			if blame.Add(&tally.Blocker{Sensor: m.ID, Station: m.Station}); blame.Full() {
				break
			}
		}
	}
	s.named[key] = members
	return members
}

// outOfService is q.OutOfService.
func (s *selections) outOfService(q *query.Question) []map[string]bool {
	all := make([]map[string]bool, len(q.Sets))
	for i, set := range q.Sets {
		var found bool
		if all[i], found = s.out[selection{set: set, version: q.InventoryVersion}]; !found {
			all = q.OutOfService()
			for i, set := range q.Sets {
				s.out[selection{set: set, version: q.InventoryVersion}] = all[i]
			}
			break
		}
	}
	return all
}
