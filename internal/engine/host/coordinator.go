package host

import (
	"sync"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/span"
)

// maxLetters bounds what waits for a coordinator that is stuck.
const maxLetters = 1 << 16

// coordinator is a span.Coordinator with a queue of inputs. Only its own loop calls turn.
type coordinator struct {
	rounds *span.Coordinator
	server *frontServer

	mutex sync.Mutex
	// The turn in hand works on one list while the other fills.
	letters, spare []letter
}

// letter is a query, or else a message from a replica on some server.
type letter struct {
	query   *span.Query
	message *deal.Message
	from    int
}

func newCoordinator(f *Front, id uint64) *coordinator {
	c := &coordinator{server: &frontServer{front: f}}
	c.rounds = span.New(id, f.Self, c.server, &f.queue)
	c.rounds.Witness, c.rounds.Voices = f.Witness, &f.voices
	return c
}

func (c *coordinator) put(l letter) (queued, first bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if queued = len(c.letters) < maxLetters; queued {
		c.letters = append(c.letters, l)
	}
	return queued, len(c.letters) == 1
}

func (c *coordinator) turn() (busy bool) {
	c.mutex.Lock()
	letters := c.letters
	c.letters, c.spare = c.spare[:0], letters
	c.mutex.Unlock()
	f := c.server.front
	site, now := f.site.Load(), f.Now()
	if site == nil {
		return false
	}
	c.server.startFinding(site.Vantage)
	for _, l := range letters {
		if l.query != nil {
			c.rounds.Ask(l.query)
		} else {
			c.rounds.Take(now, l.from, l.message)
		}
	}
	clear(letters)
	c.rounds.Tick(now, site.Vantage)
	f.deliver(c.server.outcomes)
	c.server.outcomes = nil
	return c.rounds.Busy()
}
