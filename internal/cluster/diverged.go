package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

const divergedPoll = time.Second

// watchDiverged hands each such log to Options.Salvage, once in each run, and reports them until an operator deletes them.
func (s *Server) watchDiverged(ctx context.Context) {
	salvaged := map[string]bool{}
	for {
		names := must(fs.Glob(os.DirFS(s.options.Dir), disk.DivergedPattern))
		names = slices.DeleteFunc(names, func(name string) bool { return !salvaged[name] && s.needless(filepath.Join(s.options.Dir, name)) })
		for _, name := range names {
			if !salvaged[name] {
				salvaged[name] = s.salvage(filepath.Join(s.options.Dir, name))
			}
		}
		s.diverged.Store(&names)
		if !clock.Sleep(ctx, divergedPoll) {
			return
		}
	}
}

// needless deletes a log that was set aside only because it has no history to go by, if its content shows that nothing is missing.
// It also reports true while that cannot be told yet: the file is in use until it has been replaced.
func (s *Server) needless(path string) bool {
	log, err := disk.Read(path, s.options.Self)
	if err != nil || s.options.Covers == nil {
		return errors.Is(err, disk.ErrInUse)
	}
	if h := log.History(); h.Last().Term != 0 {
		return false
	}
	return !s.Ready() || s.options.Covers(func(reader LogReader) { disk.Replay(log, reader) }) && durable.Remove(path) == nil
}

// salvage reports false if it is worth trying again.
func (s *Server) salvage(path string) bool {
	log, err := disk.Read(path, s.options.Self)
	if err == nil && s.options.Salvage != nil {
		err = s.options.Salvage(path, append(log.History().Supersedes, log.Identity()), func(reader LogReader) { disk.Replay(log, reader) })
	}
	if err != nil {
		s.options.Log.Warn("a log that was set aside cannot be salvaged yet", "file", path, "cause", err)
	}
	return err == nil
}

// divergence tells an operator of logs that were set aside, or returns "".
func (s *Server) divergence() string {
	names := s.diverged.Load()
	if names == nil || len(*names) == 0 {
		return ""
	}
	return fmt.Sprintf("server %d had changes that the cluster may lack, and has kept its log as %s. The backup beside it shows what it held. "+
		"Make again the changes that you want, and then delete both files", s.options.Self, filepath.Join(s.options.Dir, slices.Max(*names)))
}
