package deal

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/query"
)

// ListAtLimits gives a group the lists that a request asks for, with every sensor of one set at its stretched limits.
func (g *Group) ListAtLimits(request *api.Request, a tally.Arithmetic, set int, stretched *query.Stretched, why api.Why) {
	if !request.Explain && !request.List {
		return
	}
	for m := range a.Question.MembersAtLimits(set, stretched) {
		if request.Explain {
			g.Explained = append(g.Explained, Explanation{Sensor: m.ID, Station: m.Station, Low: m.Limits.Lo, High: m.Limits.Hi, Why: why})
		}
		if request.List {
			g.Contenders = append(g.Contenders, a.Contender(m.Sensor, m.ID, m.Limits))
		}
	}
}
