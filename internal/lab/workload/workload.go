// Package workload is a grid, what its sensors measure, what clients ask and what breaks.
// A workload is read from a folder or generated from a seed.
package workload

import (
	"time"

	"halden.example/bracket/internal/model/inventory"
)

// WarmUp is the start of a run, whose cost and answer rate are reported apart.
const WarmUp = 30 * time.Second

// Workload loads each of its large parts only on request, since no process needs them all.
// Times are measured from the workload's start.
type Workload struct {
	Inventory *inventory.Inventory
	// Truth returns a series for each of Inventory.Sensors. If keep is not nil,
	// only the stations that it keeps are filled in.
	Truth func(keep func(station int) bool) ([]Series, error)
	// Queries returns the load in time order.
	Queries func() ([]Query, error)
	// Faults returns what breaks in time order.
	Faults func() ([]Fault, error)
}
