package dnp3

import (
	"sync"

	"halden.example/bracket/internal/model/inventory/source"
)

// associations counts the prepared requests of each. Their links are kept up whether or not they have been read yet.
type associations struct {
	mu       sync.Mutex
	requests map[source.Association]int
}

func (all *associations) add(a source.Association, requests int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.requests[a] += requests; all.requests[a] == 0 {
		delete(all.requests, a)
	}
}

func (all *associations) has(a source.Association) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.requests[a] > 0
}
