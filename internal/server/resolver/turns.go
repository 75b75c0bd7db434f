package resolver

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// turns lets a few jobs work at a time. The next turn goes to whoever has had the least: so a quick selector waits
// for at most a slice of a slow one, and a flood holds up only its own caller.
type turns struct {
	mu       sync.Mutex
	free     int
	waiting  []*job
	accounts map[accountKey]*account
}

type accountKey struct {
	token      string
	client     any
	wholeToken bool
}

// account is the time had by a token or a client since it was last without a job.
type account struct {
	key  accountKey
	jobs int
	used time.Duration
}

type job struct {
	token, client *account
	used          time.Duration
	// working says that it has a turn, since began.
	working bool
	began   time.Time
	granted chan struct{}
}

func newTurns(atOnce int) *turns { return &turns{free: atOnce, accounts: map[accountKey]*account{}} }

func (t *turns) join(c Caller) *job {
	t.mu.Lock()
	defer t.mu.Unlock()
	return &job{
		token:   t.open(accountKey{token: c.Token, wholeToken: true}),
		client:  t.open(accountKey{token: c.Token, client: c.Client}),
		granted: make(chan struct{}, 1),
	}
}

func (t *turns) open(key accountKey) *account {
	a := t.accounts[key]
	if a == nil {
		a = &account{key: key}
		t.accounts[key] = a
	}
	a.jobs++
	return a
}

// await ends any turn that j has, and reports whether it got another. If not, j must leave.
func (t *turns) await(j *job, giveUp time.Time, gone <-chan struct{}) bool {
	t.mu.Lock()
	t.endTurn(j)
	t.waiting = append(t.waiting, j)
	t.grant()
	atOnce := j.working
	t.mu.Unlock()
	if atOnce {
		<-j.granted
	} else {
		late := time.NewTimer(time.Until(giveUp))
		defer late.Stop()
		select {
		case <-j.granted:
		case <-late.C:
			return false
		case <-gone:
			return false
		}
	}
	return true
}

func (t *turns) leave(j *job) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !j.working {
		t.waiting = slices.DeleteFunc(t.waiting, func(other *job) bool { return other == j })
	}
	t.endTurn(j)
	for _, a := range [...]*account{j.token, j.client} {
		if a.jobs--; a.jobs == 0 {
			delete(t.accounts, a.key)
		}
	}
	t.grant()
}

func (t *turns) endTurn(j *job) {
	if !j.working {
		return
	}
	took := time.Since(j.began)
	j.token.used += took
	j.client.used += took
	j.used += took
	j.working = false
	t.free++
}

func (t *turns) grant() {
	for ; t.free > 0 && len(t.waiting) > 0; t.free-- {
		next := slices.MinFunc(t.waiting, func(a, b *job) int {
			return cmp.Or(cmp.Compare(a.token.used, b.token.used), cmp.Compare(a.client.used, b.client.used), cmp.Compare(a.used, b.used))
		})
		t.waiting = slices.DeleteFunc(t.waiting, func(other *job) bool { return other == next })
		next.working, next.began = true, time.Now()
		next.granted <- struct{}{}
	}
}
