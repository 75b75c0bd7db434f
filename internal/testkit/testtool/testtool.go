// Package testtool is what the tests of several packages share: ports, outside programs, and waiting.
package testtool

import (
	"testing"
	"time"
)

// Must ends the test at an error.
func Must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// MustGet returns the value of a call that a test does not expect to fail.
func MustGet[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Eventually waits until something holds, for long enough that only a fault, and no slow machine, ends the test.
func Eventually(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	Within(tb, 30*time.Second, what, holds)
}

// Within is Eventually with another limit.
func Within(tb testing.TB, limit time.Duration, what string, holds func() bool) {
	tb.Helper()
	for giveUp := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(giveUp) {
			tb.Fatalf("gave up waiting until %s", what)
		}
	}
}
