package line

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrNotPermitted is for a request that was about to leave after its process had lost the right to poll.
var ErrNotPermitted = errors.New("no server was heard in time, so another process may be reading the device")

// Permit is a reader's right to its device. Any goroutine may call it.
type Permit interface {
	// MayAsk is called just before each write, since a process can be paused at any point.
	MayAsk() bool
	// IsWary says that another of the site's processes may ask too, whatever the sources state.
	IsWary() bool
	// HasNeighbours says that one does ask the other units of the device's gateway.
	HasNeighbours() bool
}

// turnHolder has the reader whose turn it is. A line's context carries it to its protocol and its connections.
type turnHolder struct{ atomic.Pointer[Reader] }

type turnKey struct{}

func turnIn(ctx context.Context) *turnHolder {
	t, _ := ctx.Value(turnKey{}).(*turnHolder)
	return t
}

func (t *turnHolder) permit() Permit {
	if t != nil {
		if r := t.Load(); r != nil {
			return r.Permit
		}
	}
	return nil
}

func (t *turnHolder) mayAsk() bool {
	p := t.permit()
	return p == nil || p.MayAsk()
}

// IsWary is that of the permit under which an Asker was given ctx.
func IsWary(ctx context.Context) bool {
	p := turnIn(ctx).permit()
	return p != nil && p.IsWary()
}

// HasNeighbours is like IsWary.
func HasNeighbours(ctx context.Context) bool {
	p := turnIn(ctx).permit()
	return p != nil && p.HasNeighbours()
}
