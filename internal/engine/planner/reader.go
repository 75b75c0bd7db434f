package planner

import (
	"maps"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// reader turns the evidence about a round's instant into its groups' tallies. It sends no probe and no reply.
type reader struct {
	*shared
	layouts map[string]*layout
	// largeLayouts is how many of those had manyParts when the idle ones were last forgotten.
	largeLayouts int
	// needs is the last that was noted of each sample group.
	needs []evidence.Need
	// stillNeeded is the last still at which each was needed.
	stillNeeded                 []clock.Time
	sampleGroups, earlierGroups []sampleGroupSummary
	subtotals                   subtotals
	// lastParts has each sample group's last that was laid out.
	lastParts        []lastPart
	troubledStations troubled
	// indexes counts from zero, as far as any layout has parts.
	indexes []int32
	terms   [maxPart]interval.Interval
	readerRoom
}

// readerRoom is lists that each read uses again.
type readerRoom struct {
	unread, unrecalledParts []int32
	visited                 []partMembers
	ranking                 ranking
	sorter                  *tally.Sorter
}

// startAfresh is for a new store.
func (rd *reader) startAfresh(sampleGroups int) {
	rd.needs, rd.sampleGroups = make([]evidence.Need, sampleGroups), make([]sampleGroupSummary, sampleGroups)
	rd.stillNeeded, rd.subtotals, rd.earlierGroups = make([]clock.Time, sampleGroups), subtotals{}, nil
	rd.lastParts, rd.troubledStations = make([]lastPart, sampleGroups), troubled{}
}

func (rd *reader) forgetIdle(now clock.Time) {
	maps.DeleteFunc(rd.layouts, func(_ string, l *layout) bool {
		maps.DeleteFunc(l.memories, func(_ string, m *memory) bool { return now.Sub(m.used) > memoryLife })
		return now.Sub(l.used) > rd.lifeOf(len(l.parts))
	})
	rd.largeLayouts = 0
	for _, l := range rd.layouts {
		if len(l.parts) > manyParts {
			rd.largeLayouts++
		}
	}
}
