package httpapi

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/server/registry"
)

const (
	// capacity is the total weight of the queries that a server holds at once. A small one weighs 1.
	capacity = 1 << 15
	// workPerWeight makes a large reply, which holds much memory, weigh more.
	workPerWeight = 64 * time.Microsecond
)

// admission bounds the queries in hand. Low priorities meet the bound first.
type admission struct{ held atomic.Int64 }

func (a *admission) enter(weight int64, priority registry.Priority) bool {
	// Low, normal and high priority may use 2, 3 and 4 quarters of the capacity.
	quarters := int64(3 + priority.Rank())
	if a.held.Add(bounded(weight)) > capacity*quarters/4 {
		a.leave(weight)
		return false
	}
	return true
}

func (a *admission) leave(weight int64) { a.held.Add(-bounded(weight)) }

// bounded lets even the largest query into an idle server.
func bounded(weight int64) int64 { return min(weight, capacity/4) }
