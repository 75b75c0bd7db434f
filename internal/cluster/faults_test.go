package cluster

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/base/mailbox"
)

func TestEveryServerNamesALogThatOneHasSetAside(t *testing.T) {
	s := threeServers(t)
	path := filepath.Join(s.dirs[s.settle().options.Self%3+1], "diverged-1.db")
	check(os.WriteFile(path, []byte("old"), 0o600))
	for _, p := range s.processes {
		s.await("its name", func() bool { return strings.Contains(p.Status().Conflict, path) })
	}
	check(os.Remove(path))
	for _, p := range s.processes {
		s.await("a clear status", func() bool { return p.Status().Conflict == "" })
	}
}

func TestServerSettlesOnlyOnceItHasAppliedItsDisk(t *testing.T) {
	s := threeServers(t)
	s.store([]byte("change"))
	for server := range s.dirs {
		p := s.processes[server]
		if check(p.Settle(t.Context())); string(p.Snapshot()) != "change" {
			t.Errorf("server %d settled on %q", server, p.Snapshot())
		}
		p.stop()
	}
	s.start(1)
	ctx, cancel := context.WithTimeout(t.Context(), 100*ms)
	defer cancel()
	if s.processes[1].Settle(ctx) == nil {
		t.Error("it settled with nothing applied")
	}
}

func TestMessagesForAStalledMemberAreBounded(t *testing.T) {
	s, msg := &Server{calls: mailbox.New[func()]()}, make([]byte, 1<<20)
	for range 1000 {
		s.receive(2, msg)
	}
	if waiting := len(s.calls.Take()); waiting < 32 || waiting > 64 {
		t.Errorf("%d MiB wait", waiting)
	}
}
