package registry

import (
	"fmt"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/server/trail"
)

// These are the first byte of an entry that proposes the next placement: alone, or from level 2 with its audit entry.
// Like an amendment, that is no new revision.
const placementFormat, auditedPlacementFormat = 0xc0 | format, 0xc8 | format

type auditedPlacement struct {
	Table *placement.Table
	Audit *trail.Addition
}

// EncodePlacement gives the log entry for Registry.Apply, of a table that is to follow this state's.
func (s *State) EncodePlacement(t *placement.Table) []byte {
	first, value := byte(placementFormat), any(t)
	if draft := describePlacement(s.Placement, t); draft != nil && s.KeepsTrail() {
		head := trail.Head{ID: trail.ID(1 + rand.Uint64N(1<<64-1)), AtMs: time.Now().UnixMilli(), By: "the leader", Operation: "placement"}
		first, value = auditedPlacementFormat, auditedPlacement{t, draft.Finish(head)}
	}
	entry, err := gobs.Encode(first, value, 0)
	if err != nil {
		panic(fmt.Sprintf("registry: encode in memory: %v", err))
	}
	return entry
}

func (s *State) placed(entry []byte) (next State, err error) {
	next, proposed := *s, auditedPlacement{Table: new(placement.Table)}
	if entry[0] == placementFormat {
		err = gobs.Decode(entry[1:], proposed.Table)
	} else {
		err = gobs.Decode(entry[1:], &proposed)
	}
	if next.Placement = s.Placement.After(proposed.Table); err == nil && next.Placement != s.Placement && proposed.Audit != nil {
		err = next.record(&Change{Audit: proposed.Audit})
	}
	return next, err
}
