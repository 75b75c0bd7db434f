package peer

import (
	"errors"
	"slices"
	"time"
)

// addresses are where one server may be. They are dialled in turn, and one that answers is kept to.
type addresses struct {
	all       []string
	next      int
	reached   string
	reachedAt time.Time
	learnt    bool // from the server itself
}

// SetAddresses says where a server may be, likeliest first. Given none, it keeps those that it has.
func (m *Mesh) SetAddresses(server int, all ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	a := m.addresses[server]
	if len(all) == 0 || a != nil && !a.learnt && slices.Equal(a.all, all) {
		return
	}
	m.addresses[server] = &addresses{all: slices.Clone(all)}
	if a != nil && slices.Contains(all, a.reached) {
		m.addresses[server].reached = a.reached
	}
}

// learnAddress takes a caller's word for where it is, if nobody else has said.
func (m *Mesh) learnAddress(server int, address string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.addresses[server]; address != "" && (a == nil || a.learnt && a.all[0] != address) {
		m.addresses[server] = &addresses{all: []string{address}, learnt: true}
	}
}

func (m *Mesh) allAddresses(server int) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.addresses[server]; a != nil {
		return a.all
	}
	return nil
}

// Reached returns the address at which a server last answered, or "".
func (m *Mesh) Reached(server int) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.addresses[server]; a != nil {
		return a.reached
	}
	return ""
}

func (m *Mesh) nextAddress(server int) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if a := m.addresses[server]; a != nil {
		return a.all[a.next]
	}
	return ""
}

func (m *Mesh) tried(server int, address string, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	a := m.addresses[server]
	if a == nil {
		return
	}
	switch i := slices.Index(a.all, address); {
	case i >= 0 && err == nil:
		a.next, a.reached, a.reachedAt = i, address, time.Now()
	case errors.Is(err, errNoAnswerYet) && address == a.reached && time.Since(a.reachedAt) < 2*longestTrip:
		// It is only far away, and a replaced machine that is nearer must not win.
	case i == a.next: // Several streams may fail on one address, and must pass over only that one.
		a.next = (i + 1) % len(a.all)
	}
}
