package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/api"
)

const (
	// returnMargin is the most that is kept back from a deadline for a timer that fires late.
	// It is small, so that a server which is a little behind with its own refusal still comes first.
	returnMargin = 5 * time.Millisecond
	// hopelessMargin is kept back instead while no ready server has the query, and half of it once a server has failed
	// the query. Many queries then end on their timers, and among thousands some timers are much later than usual.
	hopelessMargin = 50 * time.Millisecond
	// recoveryMargin is kept back from when all servers are down until recoveryTime after one is back.
	// Connecting anew for thousands of queries holds up this process's timers.
	recoveryMargin, recoveryTime = 200 * time.Millisecond, 2 * time.Second
	// retryPause is the least time between two rounds of the servers.
	retryPause = 20 * time.Millisecond
	// After an outage of longOutage, thousands of queries may be waiting. Each then waits up to a further
	// quarter of its time, and at most maxStagger, so that they do not swamp the first server back, or this process.
	longOutage, maxStagger = 500 * time.Millisecond, time.Second
)

// standing is where one server stands in one race.
type standing uint8

const (
	untried standing = iota
	running
	failed     // may be tried again after a pause
	overloaded // asking again would only add to the load
)

type outcome struct {
	server int
	reply  *api.Reply
	err    error
}

// race is one query's tour of the servers. It keeps one request running on the healthiest server to be had.
type race struct {
	client   *Client
	request  api.Request
	deadline time.Time
	first    int
	standing []standing
	outcomes chan outcome
	best     *api.Reply // the tightest refusal so far
	// troubled is set once a server has failed the query, or none was ready for it.
	troubled, staggered bool
}

func newRace(c *Client, request api.Request, deadline time.Time) *race {
	return &race{
		client: c, request: request, deadline: deadline, first: c.nextTurn(),
		standing: make([]standing, len(c.servers)),
		outcomes: make(chan outcome, len(c.servers)),
	}
}

// recovering reports whether every server is down, or lately was.
func (c *Client) recovering() bool {
	now := int64(time.Since(processStart))
	if !slices.ContainsFunc(c.servers, func(s *server) bool { return s.health() != down }) {
		c.recoveredAt.Store(now + int64(recoveryTime))
	}
	return now < c.recoveredAt.Load()
}

var processStart = time.Now()

// nextTurn goes round the ready servers, so that a sick server's share does not all fall on its neighbour.
func (c *Client) nextTurn() (i int) {
	for range c.servers {
		i = int(c.turn.Add(1) % uint32(len(c.servers)))
		if c.servers[i].health() == ready {
			break
		}
	}
	return i
}

// run returns neither a reply nor an error if no server replied.
func (r *race) run(ctx context.Context) (*api.Reply, error) {
	// Requests that lose the race end with it.
	attempts, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	left := time.Until(r.deadline)
	margin, recovering := min(hopelessMargin, left/4), r.client.recovering()
	if recovering {
		margin = min(recoveryMargin, left*2/5)
	}
	expiry := time.NewTimer(left - margin)
	defer expiry.Stop()
	closing := false
	var pause <-chan time.Time
	for {
		changed := r.client.changes.next()
		if stagger := r.stagger(left); stagger > 0 {
			changed, pause = nil, time.After(stagger)
		} else if !r.advance(attempts) {
			if closing {
				return r.lastLook()
			}
			if !slices.Contains(r.standing, running) && slices.Contains(r.standing, overloaded) {
				return r.best, nil
			}
			if r.troubled = true; pause == nil {
				pause = time.After(max(retryPause, min(time.Until(r.deadline)/8, 10*retryPause)))
			}
		}
		select {
		case o := <-r.outcomes:
			if r.settles(o) {
				return o.reply, o.err
			}
			if r.best != nil && r.msLeft() < api.MinDeadlineMs && !slices.Contains(r.standing, running) {
				return r.best, nil // too late for another server to do better
			}
		case <-changed:
		case <-pause:
			pause = nil
			r.forgive()
		case <-expiry.C:
			if closing || recovering || r.client.recovering() {
				return r.lastLook()
			}
			closing = true
			if margin /= 2; !r.troubled {
				margin = min(returnMargin, left/10)
			}
			expiry.Reset(time.Until(r.deadline) - margin)
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return r.lastLook()
			}
			return nil, ctx.Err()
		}
	}
}

// stagger is how long to hold the query back, once, now that a server is ready again after a long outage.
func (r *race) stagger(allowed time.Duration) time.Duration {
	left := time.Until(r.deadline)
	if !r.troubled || r.staggered || allowed-left < longOutage && !r.client.recovering() || slices.Contains(r.standing, running) ||
		!slices.ContainsFunc(r.client.servers, func(s *server) bool { return s.health() == ready }) {
		return 0
	}
	r.staggered = true
	return rand.N(max(1, min(left/4, maxStagger)))
}

// lastLook takes outcomes that came while this goroutine was not running.
func (r *race) lastLook() (*api.Reply, error) {
	for len(r.outcomes) > 0 {
		if o := <-r.outcomes; r.settles(o) {
			return o.reply, o.err
		}
	}
	return r.best, nil
}

func (r *race) msLeft() int {
	return int(time.Until(r.deadline).Round(time.Millisecond).Milliseconds())
}

// advance sends the query to a server that is healthier than any that has it, if there is one.
// It reports whether a ready server now has the query.
func (r *race) advance(ctx context.Context) bool {
	toBeat := down
	// One refusal is enough. After an outage, thousands of queries would all fetch theirs at once.
	if r.best != nil || r.troubled && r.client.recovering() {
		toBeat = unready
	}
	choice, choiceHealth := -1, down
	for offset := range r.standing {
		i := (r.first + offset) % len(r.standing)
		s := r.client.servers[i]
		h := s.health()
		if h != ready {
			s.attend()
		}
		if r.standing[i] == running {
			toBeat = min(toBeat, h)
		} else if r.standing[i] == untried && h < choiceHealth {
			choice, choiceHealth = i, h
		}
	}
	if choiceHealth >= toBeat {
		return toBeat == ready
	}
	r.standing[choice] = running
	request := r.request
	request.DeadlineMs = max(api.MinDeadlineMs, r.msLeft())
	go func() {
		reply, err := r.client.attempt(ctx, r.client.servers[choice], &request)
		r.outcomes <- outcome{choice, reply, err}
	}()
	return choiceHealth == ready
}

// settles records an outcome, and reports whether no other server could do better.
func (r *race) settles(o outcome) bool {
	r.standing[o.server], r.troubled = failed, true
	if o.err != nil {
		return isMistake(o.err)
	}
	if o.reply.Reason == api.Overloaded {
		// One that comes late was the leader's, which every server shares. A second try would only add to its load.
		if r.msLeft() < r.request.DeadlineMs/2 && r.best == nil && !slices.Contains(r.standing, running) {
			return true
		}
		r.standing[o.server] = overloaded
	} else if o.reply.Reason != api.NoQuorum {
		return true
	}
	if r.best == nil || o.reply.High-o.reply.Low <= r.best.High-r.best.Low {
		r.best = o.reply
	}
	return false
}

func (r *race) forgive() {
	for i, s := range r.standing {
		if s == failed {
			r.standing[i] = untried
		}
	}
}

// attempt asks one server, and updates its health from what comes back.
func (c *Client) attempt(ctx context.Context, s *server, request *api.Request) (*api.Reply, error) {
	s.owed.Add(1)
	defer s.owed.Add(-1)
	s.attend()
	reply, err := c.post(ctx, s, request)
	if err != nil && !isMistake(err) {
		if ctx.Err() == nil {
			s.fail(down, err)
		}
		return nil, err
	}
	s.replies.Add(1)
	if err == nil && reply.Reason == api.NoQuorum {
		s.setHealth(unready)
	}
	return reply, err
}

func (c *Client) post(ctx context.Context, s *server, request *api.Request) (*api.Reply, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, &api.Error{Code: "bad_accuracy", Message: "accuracy must be a finite number"}
	}
	response, err := c.send(ctx, s, http.MethodPost, "/v1/query", body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	return decodeReply(data)
}

func decodeReply(data []byte) (*api.Reply, error) {
	reply := new(api.Reply)
	if err := reply.UnmarshalJSON(data); err != nil || (reply.Status != api.Answer && reply.Status != api.Refusal) {
		return nil, fmt.Errorf("not a Bracket reply: %.80q", data)
	}
	return reply, nil
}
