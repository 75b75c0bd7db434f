package server

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"strings"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
)

// salvage takes a log that was set aside. Its revocations join the cluster's, and the rest is written beside it as a backup.
func (g security) salvage(path string, clusters []string, replay func(cluster.LogReader)) error {
	replay(registry.RevocationReader(func(found registry.Revocation) { g.revoke(found.Fingerprints) }))
	backupPath := strings.TrimSuffix(path, ".db") + ".json"
	if _, err := os.Stat(backupPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	state, err := stateOf(replay)
	if err != nil {
		return err
	}
	backup, err := state.Backup(clusters)
	if err != nil {
		return err
	}
	slog.Error("this server had changes that the cluster may lack", "log", path, "backup", backupPath)
	return durable.WriteFile(backupPath, backup)
}

func (s *server) covers(replay func(cluster.LogReader)) bool {
	state, err := stateOf(replay)
	return err == nil && s.registry.State().Covers(state)
}

func stateOf(replay func(cluster.LogReader)) (*registry.State, error) {
	return registry.Read(func(scratch *registry.Registry) error { replay(scratch); return nil })
}
