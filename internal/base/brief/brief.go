// Package brief has a lock for work that takes a microsecond, and that goroutines on full cores contend for.
package brief

import (
	"sync"
	"sync/atomic"
)

// A goroutine looks so many times for a free lock before it sleeps. That takes about as long as the lock is held.
const spins = 2000

const (
	free = iota
	held
	awaited
)

// Mutex is never handed to a goroutine that is not running. The zero value is free. It promises no order, so it must be free for much of the time.
//
// A sync.Mutex is handed on once some goroutine has waited for a millisecond. On full cores they all have, so each use
// then costs two changes of goroutine and a turn in the scheduler's queue, for as long as the load lasts.
type Mutex struct {
	state    atomic.Int32
	sleeping sync.Mutex
	woken    sync.Cond
}

// Lock waits until it has the lock.
func (m *Mutex) Lock() {
	for !m.state.CompareAndSwap(free, held) {
		if !m.comesFree() {
			m.sleep()
			return
		}
	}
}

func (m *Mutex) comesFree() bool {
	for range spins {
		if m.state.Load() == free {
			return true
		}
	}
	return false
}

// sleep returns with the lock.
func (m *Mutex) sleep() {
	m.sleeping.Lock()
	defer m.sleeping.Unlock()
	if m.woken.L == nil {
		m.woken.L = &m.sleeping
	}
	for m.state.Swap(awaited) != free {
		m.woken.Wait()
	}
}

// Unlock lets one sleeper try again.
func (m *Mutex) Unlock() {
	if m.state.Swap(free) == awaited {
		m.sleeping.Lock()
		m.woken.Signal()
		m.sleeping.Unlock()
	}
}
