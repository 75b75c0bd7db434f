package httpapi

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
)

// Healing is how a divided site stands in replacing its lost copies.
type Healing struct {
	// Enabled is false below level 2.
	Enabled bool           `json:"enabled"`
	Hold    *registry.Hold `json:"hold,omitempty"`
	Absent  []AbsentServer `json:"absent"`
	// Moving has the moves that are under way, with no time. Moves has the latest that have finished, oldest first.
	Moving []placement.Move `json:"moving"`
	Moves  []placement.Move `json:"moves"`
}

// AbsentServer is one whose partitions go to the others.
type AbsentServer struct {
	Server int `json:"server"`
	// Partitions counts those that it is still meant to hold.
	Partitions int `json:"partitions"`
	// ReturnsInMs is how long it must still be well, or zero while it is away.
	ReturnsInMs int64 `json:"returns_in_ms"`
}

// healing is nil while the site is in one piece, unless that has a hold.
func (h *Handler) healing(state *registry.State) *Healing {
	table := state.Placement
	healing := &Healing{
		Enabled: state.LevelInForce() >= wire.Level2, Absent: []AbsentServer{}, Moving: []placement.Move{}, Moves: append([]placement.Move{}, table.History.Latest...),
	}
	if state.Hold.Left(time.Now()) > 0 {
		healing.Hold = &state.Hold
	} else if !state.Site.IsSplit() {
		return nil
	}
	for _, server := range table.Absent {
		healing.Absent = append(healing.Absent, AbsentServer{server, table.SeatsOn(server), h.Returning(server).Milliseconds()})
	}
	for i := range table.Partitions {
		if r := &table.Partitions[i]; r.Newcomer() != 0 || r.IsVoid() {
			move := placement.Move{Partition: uint64(i + 1), To: []int{}, Rebuilt: r.IsVoid()}
			if move.From = r.Servers(); !move.Rebuilt {
				move.From, move.To = slices.DeleteFunc(move.From, func(server int) bool { return server == r.Newcomer() }), []int{r.Newcomer()}
			}
			healing.Moving = append(healing.Moving, move)
		}
	}
	return healing
}

func collectHealing(healing *Healing, state *registry.State, gauge, counter func(name, help string, value float64)) {
	healing = cmp.Or(healing, new(Healing))
	gauge("servers_absent", "Servers whose partitions go to the others, because they were away for a minute and have not been well for ten.", float64(len(healing.Absent)))
	gauge("partitions_moving", "Partitions that are being copied to another server, or rebuilt.", float64(len(healing.Moving)))
	gauge("healing_hold_seconds", "How long an operator's hold on healing has left.", state.Hold.Left(time.Now()).Seconds())
	counter("partition_moves_total", "Finished changes of a partition's servers.", float64(state.Placement.History.Moves))
	counter("partition_rebuilds_total", "Those of them that began from no evidence, since most of the partition's servers were lost.", float64(state.Placement.History.Rebuilds))
}
