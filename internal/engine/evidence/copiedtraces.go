package evidence

import (
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// ImportTraces must follow Import, which skips a station whose snapshot has come first. That snapshot tells nothing of a silent sensor's past.
func (s *Store) ImportTraces(at Moment, x *Extract) {
	traces := slices.Clone(x.Traces)
	for i := range traces {
		traces[i].SilentFor = 0
	}
	s.Adopt(at, wire.SitePartition, traces) // Those of a copy name no partition.
}

// YieldLast lets a peer's traces replace the last readings that this store has kept from before it missed some frames.
func (s *Store) YieldLast(traces []Trace) {
	for i := range traces {
		if index, found := traces[i].In(s.Inventory); found && s.Sensors[index].side == unknown && traces[i].last() != anywhere {
			s.Sensors[index].lastAdopted = true
		}
	}
}
