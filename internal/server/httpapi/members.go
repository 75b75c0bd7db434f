package httpapi

import (
	"context"
	"log/slog"
	"net"
	"strconv"

	"halden.example/bracket/internal/creds"
)

// NewServer is the body of PUT /v1/servers/{n}.
type NewServer struct {
	// Address is where the other servers reach it.
	Address string `json:"address"`
}

func (h *Handler) addServer(ctx context.Context, call *Call) (any, error) {
	var body NewServer
	if err := decodeJSON(call.Body, &body); err != nil {
		return nil, err
	}
	host, port, _ := net.SplitHostPort(body.Address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
		return nil, mistake("bad_address", "a server's address must be HOST:PORT, not %.100q", body.Address)
	}
	if h.IsSiteAdmin == nil {
		if err := creds.RequireLoopback(body.Address); err != nil {
			return nil, mistake("bad_address", "%v", err)
		}
	}
	return changeMember(call, func(n int) error { return h.Cluster.AddServer(ctx, n, body.Address) })
}

func (h *Handler) removeServer(ctx context.Context, call *Call) (any, error) {
	return changeMember(call, func(n int) error { return h.Cluster.RemoveServer(ctx, n) })
}

func changeMember(call *Call, change func(n int) error) (any, error) {
	n, err := strconv.Atoi(call.Name)
	if err != nil || n < 1 {
		return nil, mistake("bad_server", "a server's number is a whole number from 1, not %.40q", call.Name)
	}
	if err := change(n); err != nil {
		return nil, clusterError(err)
	}
	slog.Info("changed the servers", "operation", call.Operation, "server", n, "by", call.Caller)
	return struct{}{}, nil
}
