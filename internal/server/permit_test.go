package server

import (
	"errors"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/testkit/testtool"
)

// loseEveryDisk also takes the operator's first step towards a restore.
func (s *site) loseEveryDisk() {
	for _, c := range s.configs {
		testtool.Must(s.t, os.RemoveAll(c.Data))
	}
	testtool.Must(s.t, disk.PermitFounding(s.configs[1].Data))
}

func TestEmptiedServersWaitForBracketFound(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, true)
	first := s.status(1).Cluster
	if err := disk.PermitFounding(s.configs[2].Data); !errors.Is(err, disk.ErrHasLog) {
		t.Errorf("a permit for a folder that has a log: %v", err)
	}
	s.stopAll()
	for n, c := range s.configs { // The permits lay beside the logs, and must have been spent.
		testtool.Must(t, os.RemoveAll(c.raftDir()))
		s.start(n)
	}
	for n := range s.configs {
		testtool.Eventually(t, "each server names the step", func() bool {
			err := s.callServer(s.admin, n, "GET /readyz", "", nil)
			return err != nil && strings.Contains(err.Error(), "`bracket found")
		})
	}
	testtool.Must(t, disk.PermitFounding(s.configs[2].Data))
	testtool.Eventually(t, "there is a new cluster", func() bool { status := s.status(1); return status.Leader != 0 && status.Cluster != first })
}
