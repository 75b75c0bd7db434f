package planner

import (
	"fmt"
	"iter"
	"runtime/debug"
)

// coroutine runs one job after another, and lets each pause. It runs only while its caller waits in resume.
type coroutine struct {
	// job is nil once it has ended, so that an idle coroutine keeps nothing else in memory.
	job   func()
	next  func() (paused, _ bool)
	yield func(paused bool) bool
	// stop ends the coroutine. A job that has paused never goes on.
	stop func()
}

// stopped unwinds such a job.
type stopped struct{}

func newCoroutine() *coroutine {
	c := new(coroutine)
	c.next, c.stop = iter.Pull(func(yield func(bool) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // iter.Pull would show only its caller's stack.
			}
		}()
		for c.yield = yield; ; {
			c.job()
			if c.job = nil; !yield(false) {
				return
			}
		}
	})
	return c
}

// resume begins the job, or goes on with it.
func (c *coroutine) resume() (paused bool) {
	paused, _ = c.next()
	return paused
}

// pause is for the job to call.
func (c *coroutine) pause() {
	if !c.yield(true) {
		panic(stopped{})
	}
}
