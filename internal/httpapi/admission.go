package httpapi

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/registry"
)

// capacity is the total weight of the queries that a server holds at once.
const capacity = 1 << 15

// admission refuses a query at once when holding it would do harm or no good. Low priorities meet each limit first.
type admission struct{ held atomic.Int64 }

// enter admits a query that has the time left to wait for an engine under that strain.
func (a *admission) enter(weight int64, priority registry.Priority, strain, left time.Duration) bool {
	// Low, normal and high priority may use 2, 3 and 4 quarters of the capacity and of their time.
	quarters := int64(3 + priority.Rank())
	if strain > left*time.Duration(quarters)/4 {
		return false
	}
	if a.held.Add(bounded(weight)) > capacity*quarters/4 {
		a.leave(weight)
		return false
	}
	return true
}

func (a *admission) leave(weight int64) { a.held.Add(-bounded(weight)) }

// bounded lets even the largest query into an idle server.
func bounded(weight int64) int64 { return min(weight, capacity/4) }
