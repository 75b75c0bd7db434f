package registry

import (
	"fmt"

	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/engine/placement"
)

// placementFormat is the first byte of an entry that proposes the next placement. Like an amendment, that is no new revision.
const placementFormat = 0xc0 | format

// EncodePlacement gives the log entry for Registry.Apply.
func EncodePlacement(t *placement.Table) []byte {
	entry, err := gobs.Encode(placementFormat, t, 0)
	if err != nil {
		panic(fmt.Sprintf("registry: encode in memory: %v", err))
	}
	return entry
}

func (s *State) placed(data []byte) (State, error) {
	next, proposed := *s, new(placement.Table)
	err := gobs.Decode(data, proposed)
	next.Placement = s.Placement.After(proposed)
	return next, err
}
