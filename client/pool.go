package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// pool is one way to each of the servers.
type pool struct {
	servers []*server
	turn    atomic.Uint32
	races   listeners
	ranking sync.Mutex
	// interims says that its servers send interim refusals.
	interims bool
	outage
}

func newPool(urls []string, carry func(*server) carrier) *pool {
	p := new(pool)
	for _, url := range urls {
		s := &server{url: url, wake: newSignal(), pool: p}
		s.carrier = carry(s)
		_, p.interims = s.carrier.(*detour)
		p.servers = append(p.servers, s)
	}
	p.turn.Store(rand.Uint32()) // Short-lived clients must not all start on the first server.
	return p
}

// homeOf gives a question the same ready server in every client, so that its queries share rounds and probes there.
// It is rendezvous hashing: a sick server's questions are spread over the rest, and no others move. Near servers come first, and then steady ones.
func (p *pool) homeOf(query string) int {
	home, highest := -1, uint64(0)
	for i, s := range p.servers {
		if rank := s.rank(query); rank >= highest && s.health() == ready {
			home, highest = i, rank
		}
	}
	if home < 0 {
		return p.nextTurn()
	}
	return home
}

func (s *server) rank(query string) uint64 {
	rank := rankFor(query, s.url) >> 2
	if s.near {
		rank |= 1 << 63
	}
	if !s.avoided.Load() {
		rank |= 1 << 62
	}
	return rank
}

// rankFor uses a hash that Python has too.
func rankFor(query, url string) uint64 {
	sum := sha256.Sum256([]byte(url + query))
	return binary.BigEndian.Uint64(sum[:])
}

// nextTurn goes round the ready servers, so that a sick server's share does not all fall on its neighbour.
func (p *pool) nextTurn() (i int) {
	for range p.servers {
		i = int(p.turn.Add(1) % uint32(len(p.servers)))
		if p.servers[i].health() == ready {
			break
		}
	}
	return i
}

// faults says why no server replied.
func (p *pool) faults() error {
	var faults []error
	for _, s := range p.servers {
		if fault := s.fault.Load(); fault != nil && s.health() != ready {
			faults = append(faults, *fault)
		}
	}
	if len(faults) == 0 {
		faults = append(faults, errSilent)
	}
	return errors.Join(faults...)
}
