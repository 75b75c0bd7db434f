package cluster

import (
	"context"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

const permitPoll = 100 * time.Millisecond

// watchPermits passes an operator's permits on to the member.
func (s *Server) watchPermits(ctx context.Context) {
	for clock.Sleep(ctx, permitPoll) {
		if s.options.NeedsPermit && s.Status().Cluster == "" {
			permitted := disk.MayFound.Given(s.options.Dir)
			s.calls.Put(func() { s.member.PermitFounding(permitted) })
		} else if disk.MayRollBack.Given(s.options.Dir) && s.await(ctx, s.member.AcceptRollback) == nil {
			s.options.Log.Warn("the rollback is accepted: changes that only stations had seen are given up")
			if err := disk.MayRollBack.Spend(s.options.Dir); err != nil {
				s.options.Log.Error("delete this file, or the next start will accept another rollback", "file", disk.MayRollBack.Path(s.options.Dir), "cause", err)
				return
			}
		}
	}
}
