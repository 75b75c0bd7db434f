package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/creds"
)

// NewServer is the body of PUT /v1/servers/{n}.
type NewServer struct {
	// Address is where the other servers reach it.
	Address string `json:"address"`
}

func (a *Admin) addServer(ctx context.Context, call *rpc.Call) (any, error) {
	var body NewServer
	if err := rpc.DecodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(body.Address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return nil, rpc.Mistake("bad_address", "a server's address must be HOST:PORT, not %.100q", body.Address)
	}
	if !a.host.Secured() {
		if err := creds.RequireLoopback(body.Address); err != nil {
			return nil, rpc.Mistake("bad_address", "%v", err)
		}
	}
	return a.changeMember(ctx, call, func(ctx context.Context, n int) error {
		return a.Cluster.AddServer(ctx, n, body.Address, a.noteOfMember(ctx, call, body.Address))
	})
}

func (a *Admin) removeServer(ctx context.Context, call *rpc.Call) (any, error) {
	return a.changeMember(ctx, call, func(ctx context.Context, n int) error {
		// The note comes first, so that no server leaves without one.
		if _, _, err := a.committer.commit(ctx, call, func(*registry.State) (*registry.Change, error) {
			if !IsMember(a.Cluster.Status().Members, n) {
				return nil, nil
			}
			return &registry.Change{Removal: &registry.Removal{Server: n, AtMs: time.Now().UnixMilli()}}, nil
		}); err != nil {
			return err
		}
		if a.BeforeRemoval != nil {
			a.BeforeRemoval(ctx, n)
		}
		return a.Cluster.RemoveServer(ctx, n, a.noteOfMember(ctx, call, ""))
	})
}

// IsMember reports whether a server is among them.
func IsMember(members []cluster.MemberStatus, server int) bool {
	return slices.ContainsFunc(members, func(m cluster.MemberStatus) bool { return m.Server == server })
}

func (a *Admin) changeMember(ctx context.Context, call *rpc.Call, change func(ctx context.Context, n int) error) (any, error) {
	n, err := strconv.Atoi(call.Name)
	if err != nil || n < 1 || n > cluster.MaxServerNumber {
		return nil, rpc.Mistake("bad_server", "a server's number is a whole number from 1 to %d, not %.40q", cluster.MaxServerNumber, call.Name)
	}
	began := time.Now()
	state, err := a.committer.latestState(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.committer.checkWritable(); err != nil {
		return nil, err
	}
	changing, cancel := a.committer.whileDisksWork(ctx)
	defer cancel()
	if err = change(changing, n); errors.Is(err, context.Canceled) {
		return nil, a.committer.leftInDoubt()
	} else if err != nil && !errors.Is(err, cluster.ErrNotListed) {
		return nil, clusterError(err)
	}
	// The server itself need not have it: it is expected to be away until it is started at its address.
	behind := slices.DeleteFunc(a.committer.awaitEveryDisk(ctx, patienceSince(began)), func(server int) bool { return server == n })
	changed := Changed{InventoryVersion: state.InventoryVersion, Unconfirmed: behind}
	if err != nil {
		return nil, changed.nothingToRemove(clusterError(err))
	}
	if !a.keepsTrail(state) { // With no note in the log, only this server knows who asked.
		slog.Info("changed the servers", "operation", call.Operation, "name", call.Name, "by", call.Caller, "address", call.Address)
	}
	return changed, nil
}
