package shaped

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// askedSpread notes a min and a max, each with half the width.
func (p *Policy) askedSpread(now clock.Time, asked evidence.Asked) {
	asked.Width /= 2
	k := keyOf(asked.Question, asked.Question.Sets[asked.Set], asked.Width)
	for _, kind := range [...]query.Aggregate{query.Min, query.Max} {
		k.kind, k.ranks = kind, false
		p.note(now, k, &asked)
	}
}
