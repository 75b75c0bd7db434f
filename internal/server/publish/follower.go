// Package publish gives the standing questions' replies to SCADA systems and historians, over Modbus TCP and MQTT.
// Package board decides what may be said.
package publish

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
)

const (
	pollEvery = 250 * time.Millisecond
	// A reader wants a poll if the witnesses show a stop, or have not replied within usualWitness.
	// That comes after a rest as long as the last one took, up to longestRest, which spares the servers.
	usualWitness, longestRest = 50 * time.Millisecond, 50 * time.Millisecond
	// A poll that has taken hedgeAfter may have met a paused server, so another begins beside it, up to maxPolls.
	hedgeAfter, maxPolls = time.Second, 3
	// Up to fewQuestions are fetched by name, since the site's whole list may be far longer.
	fewQuestions  = 8
	complainEvery = 10 * time.Second
)

// Get fetches a path.
type Get func(ctx context.Context, path string) ([]byte, error)

// Follower keeps a board up to date. It only reads replies that the servers already have, so it adds no field cost.
type Follower struct {
	get       Get
	rows      []Row
	questions []string
	servers   []*server
	// polled has a value once the board may have changed, and wanted once a reader waits for a poll.
	polled, wanted chan struct{}
	complaints     rate.Sometimes

	mu        sync.RWMutex
	board     board.Board
	witnesses witnesses
	// news is closed, and replaced, whenever the board or a witness takes a response.
	news chan struct{}
}

// NewFollower takes a way to reach any server, and one to reach each. It contacts none, and all its points are unknown.
func NewFollower(get Get, rows []Row, each ...Get) *Follower {
	f := &Follower{
		get: get, rows: rows, questions: distinct(rows, func(r Row) string { return r.Question }),
		polled: make(chan struct{}, 1), wanted: make(chan struct{}, 1), news: make(chan struct{}),
		complaints: rate.Sometimes{Interval: complainEvery}, board: board.Board{}, witnesses: witnesses{},
	}
	for _, get := range each {
		f.servers = append(f.servers, &server{get: get, wanted: make(chan struct{}, 1)})
	}
	return f
}

// Read judges a point now, and returns that time.
func (f *Follower) Read(p board.Point) (board.Reading, clock.Time) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	now := clock.Now()
	return f.board.Read(now, p), now
}

// readAwake calls read, under the lock, with a board that has nothing good from before a stop of this machine's clock.
// It waits for the witnesses or a poll to bring that about, but at until it leaves out the questions that are still in doubt.
func (f *Follower) readAwake(until clock.Time, read func(b board.Board, now clock.Time)) {
	came := clock.Now()
	for f.askClocks(); ; {
		f.mu.RLock()
		now, news := clock.Now(), f.news
		since, witnessed := f.witnesses.runningSince(came)
		if heard := f.board.HeardSince(now, since); heard || now >= until {
			defer f.mu.RUnlock()
			if heard {
				read(f.board, now)
			} else {
				read(f.board.Since(since), now)
			}
			return
		}
		needsPoll := witnessed || !f.expectsClock()
		f.mu.RUnlock()
		wait := came.Add(usualWitness).Sub(now)
		if needsPoll || wait <= 0 {
			signal(f.wanted)
			wait = pollEvery
		}
		select {
		case <-news:
		case <-time.After(min(wait, until.Sub(now))):
		}
	}
}

// awaitAwake returns once the board has nothing good from before a stop, which is when its leases end at the latest.
func (f *Follower) awaitAwake() { f.readAwake(clock.Never, func(board.Board, clock.Time) {}) }

// announce needs the lock.
func (f *Follower) announce() {
	close(f.news)
	f.news = make(chan struct{})
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Follow polls until ctx ends.
func (f *Follower) Follow(ctx context.Context) {
	var polls sync.WaitGroup
	gaps := missing{}
	defer polls.Wait()
	for _, s := range f.servers {
		polls.Go(func() { f.consult(ctx, s) })
	}
	for running := make(chan struct{}, maxPolls); ctx.Err() == nil; gaps.report(f) {
		running <- struct{}{}
		select {
		case <-f.wanted: // This poll serves those who have waited so far.
		default:
		}
		f.askClocks() // So that a drift of their clocks can hide no stop.
		began := clock.Now()
		patience, done := context.WithTimeout(ctx, hedgeAfter)
		polls.Go(func() {
			defer done()
			if err := f.Poll(ctx); err != nil && ctx.Err() == nil {
				f.complaints.Do(func() { slog.Warn("cannot read the standing questions", "cause", err) })
			}
			<-running
		})
		<-patience.Done()
		ended := clock.Now()
		rested := min(ended.Add(min(ended.Sub(began), longestRest)), began.Add(pollEvery))
		select {
		case <-f.wanted:
			clock.Sleep(ctx, rested.Sub(clock.Now()))
		case <-time.After(began.Add(pollEvery).Sub(clock.Now())):
		case <-ctx.Done():
		}
	}
}

// Poll fetches every question once.
func (f *Follower) Poll(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, board.Lease) // A later response would be of no use.
	defer cancel()
	if len(f.questions) > fewQuestions {
		return f.fetch(ctx, "", f.questions)
	}
	var fetches sync.WaitGroup
	failures := make([]error, len(f.questions))
	for i, name := range f.questions {
		fetches.Go(func() { failures[i] = f.fetch(ctx, "/"+url.PathEscape(name), []string{name}) })
	}
	fetches.Wait()
	return cmp.Or(failures...)
}

// fetch takes one question by its path, or the whole list if that is empty.
func (f *Follower) fetch(ctx context.Context, path string, wanted []string) error {
	sent := clock.Now()
	body, err := f.get(ctx, "/v1/questions"+path)
	received, lack := clock.Now(), board.NoQuestion
	var statuses map[string]*api.StandingStatus
	switch mistake, _ := errors.AsType[*api.Error](err); {
	case err == nil:
		if statuses, err = decode(body, path == ""); err != nil {
			return err
		}
	case mistake != nil && mistake.Status == http.StatusNotFound && path != "":
		err = nil
	case mistake != nil && (mistake.Status == http.StatusUnauthorized || mistake.Status == http.StatusForbidden):
		lack = board.Denied
	default:
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range wanted {
		if status := statuses[name]; status != nil {
			f.board.Take(status, sent, received)
		} else {
			f.board.Lack(name, sent, lack)
		}
	}
	f.announce()
	signal(f.polled)
	return err
}

func decode(body []byte, isList bool) (map[string]*api.StandingStatus, error) {
	var response struct {
		api.StandingStatus
		Questions []api.StandingStatus `json:"questions"`
	}
	err := json.Unmarshal(body, &response)
	if !isList {
		response.Questions = []api.StandingStatus{response.StandingStatus}
	}
	statuses := map[string]*api.StandingStatus{}
	for i := range response.Questions {
		statuses[response.Questions[i].Name] = &response.Questions[i]
	}
	return statuses, err
}
