// Package proxy serves /v1/query on a script's own machine, through the Go client. So a script in any language
// has its query moved off a server that fails, and gets a reply by its deadline.
package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/transport/socket"
)

// Listen refuses an address that another machine could reach, since tokens come to it unencrypted.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !socket.IsLoopback(host) {
		return nil, fmt.Errorf("%s is not a loopback address, and tokens would cross the network unencrypted: run a proxy on each machine that has scripts", address)
	}
	return socket.Listen(ctx, address, socket.ResendToAnyone)
}

// Serve returns once ctx has ended, and the queries in hand have their replies. Any token of cluster's own goes unused.
func Serve(ctx context.Context, listener net.Listener, cluster *client.Client) error {
	if slices.Contains(cluster.Servers(), "http://"+listener.Addr().String()) {
		return fmt.Errorf("--server or BRACKET_SERVER names this proxy's own address, %s: give it the servers' addresses", listener.Addr())
	}
	machine, _ := os.Hostname() // It only labels the callers.
	p := &proxy{clients: newClients(cluster.WithToken), machine: machine, complaints: rate.Sometimes{Interval: 10 * time.Second}}
	defer p.clients.close()
	web := httpapi.Relay(p.ask).Server()
	failed := make(chan error, 1)
	go func() { failed <- web.Serve(listener) }()
	for sweeps := time.Tick(keepIdle / 4); ; {
		select {
		case err := <-failed:
			return err
		case now := <-sweeps:
			p.clients.closeIdle(now)
		case <-ctx.Done():
			last, cancel := context.WithTimeout(context.WithoutCancel(ctx), api.MaxDeadlineMs*time.Millisecond)
			defer cancel()
			return web.Shutdown(last)
		}
	}
}

type proxy struct {
	clients    *clients
	machine    string
	complaints rate.Sometimes
}

func (p *proxy) ask(ctx context.Context, token, address string, request api.Request) ([]byte, error) {
	if err := query.CheckTimes(&request); err != nil { // The client would mend them, or use other words.
		return nil, err
	}
	// A server counts each connection as a caller, but all of one token's share a stream from here.
	request.Client = cmp.Or(request.Client, p.machine+"/"+address)
	held := p.clients.take(token)
	if held == nil {
		return nil, rpc.Unavailable(fmt.Sprintf("this proxy has queries of %d tokens in hand, which is the most", mostTokens))
	}
	reply, err := held.QueryJSON(ctx, request)
	mistake, isMistake := errors.AsType[*api.Error](err)
	p.clients.release(held, isMistake && mistake.Status == http.StatusUnauthorized)
	if isMistake {
		return nil, &rpc.Error{Status: cmp.Or(mistake.Status, http.StatusBadRequest), Body: *mistake}
	}
	if refusal, ok := errors.AsType[*client.RefusalError](err); ok {
		if refusal.Cause != nil {
			p.complaints.Do(func() { slog.Warn("no server replied to a query", "cause", refusal.Cause) })
		}
		return reply, nil
	}
	return reply, err
}
