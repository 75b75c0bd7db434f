// Package contain keeps a bug that one request meets from stopping the server, and with it every other caller's answers.
//
// It is only for work that changes nothing shared, such as parsing. After a panic in the engine or the log, their state cannot be trusted.
package contain

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync/atomic"
)

// ErrBug is in the chain of every error that was a panic.
var ErrBug = errors.New("this is a bug in Bracket, and the server's log has its details")

// Panic must be deferred directly. It turns a panic into the function's error.
func Panic(doing string, err *error) {
	if cause := recover(); cause != nil {
		*err = Report(doing, cause)
	}
}

var reports atomic.Uint64

// Report is for a deferred function that has just recovered cause. It logs the first panics, and then ever fewer, so that no caller can fill the log.
func Report(doing string, cause any) error {
	const alwaysLogged = 16
	if n := reports.Add(1); n <= alwaysLogged || n&(n-1) == 0 {
		slog.Error("a request met a bug", "doing", doing, "cause", cause, "times", n, "stack", string(debug.Stack()))
	}
	return fmt.Errorf("%s failed: %w", doing, ErrBug)
}
