package admin

import (
	"context"
	"errors"
	"net/http"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/rpc"
)

// ErrBadToken and ErrWithdrawn are given by the server that takes a request, and again by the leader.
var (
	ErrBadToken  = rpc.Fail(http.StatusUnauthorized, "unauthorized", "the token is unknown or has been revoked, or it has expired")
	ErrWithdrawn = rpc.Unavailable("this server is not a member of the cluster, or its disk is out of date. Its /readyz and its log say more")
	errBehind    = rpc.Unavailable("this server cannot confirm that its copy of the registry is the latest")
)

func clusterError(err error) error {
	switch _, described := errors.AsType[*rpc.Error](err); {
	case described:
		return err
	case errors.Is(err, cluster.ErrNotLeader):
		return ErrNoLeader
	case errors.Is(err, cluster.ErrBusy):
		return rpc.Unavailable("the leader has too many changes in hand, so this one was not made")
	case errors.Is(err, cluster.ErrUnknownOutcome), errors.Is(err, cluster.ErrStopped),
		errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return errUnknownOutcome
	default:
		return rpc.Conflict("%v", err)
	}
}
