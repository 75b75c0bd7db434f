// Package uptest gives a test a real `bracket up`, built from this checkout.
package uptest

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/testkit/testtool"
)

// Sandbox is a running `bracket up` with three servers.
type Sandbox struct {
	// Program is the bracket binary.
	Program string
	URLs    []string
}

// Start returns once a query has been answered. The sandbox stops when the test ends.
func Start(t testing.TB, flags ...string) *Sandbox {
	t.Helper()
	s := &Sandbox{Program: filepath.Join(t.TempDir(), "bracket")}
	build := exec.CommandContext(t.Context(), "go", "build", "-o", s.Program, "halden.example/bracket/cmd/bracket")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	port := testtool.Ports(t)
	for n := range 3 {
		s.URLs = append(s.URLs, fmt.Sprintf("http://127.0.0.1:%d", port+n))
	}
	up := exec.CommandContext(t.Context(), s.Program, append([]string{"up", "--port", strconv.Itoa(port), "--data", t.TempDir()}, flags...)...)
	up.Cancel = func() error { return up.Process.Signal(syscall.SIGTERM) }
	up.Stdout, up.Stderr, up.WaitDelay = t.Output(), t.Output(), 30*time.Second
	if err := up.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = up.Wait() })
	s.awaitAnswer(t)
	return s
}

func (s *Sandbox) awaitAnswer(t testing.TB) {
	t.Helper()
	c, err := client.New(client.Config{Servers: s.URLs})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		_, err := c.Query(ctx, api.Request{Query: "sum(load)", Accuracy: api.WithinPercent(1), DeadlineMs: 2000})
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			t.Fatalf("the sandbox never answered: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
