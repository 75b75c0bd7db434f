package server

import (
	"os"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
)

func TestServerWithADamagedCopyOfItsBreachesRejoins(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.stops[3]()
	config := s.configs[3]
	testtool.Must(t, os.WriteFile(config.recalledFile(), []byte("damaged"), 0o600))
	s.startAndAwait(3)
	testtool.Eventually(t, "the file is set aside", func() bool { _, err := os.Stat(config.recalledFile() + ".corrupt"); return err == nil })
}
