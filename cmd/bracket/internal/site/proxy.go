package site

import (
	"context"
	"log/slog"

	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/proxy"
)

// proxyCommand takes no token: whoever can reach its port would be able to use it.
type proxyCommand struct {
	Listen   string   `default:"127.0.0.1:7399" placeholder:"HOST:PORT" help:"Where scripts send their queries. It must be a loopback address."`
	Server   []string `env:"BRACKET_SERVER" default:"127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402" placeholder:"HOST:PORT" help:"Every server's HTTP address."`
	Near     []string `env:"BRACKET_NEAR" placeholder:"HOST:PORT" help:"The servers to ask first."`
	CA       string   `env:"BRACKET_CA" name:"ca" placeholder:"FILE" help:"The site's ca.pem."`
	NoStream bool     `env:"BRACKET_NO_STREAM" help:"Pass each query on as a request of its own, for a balancer that holds streams back."`
	cli.LogFlags
}

func (c *proxyCommand) Run(ctx context.Context) error {
	cluster, err := client.New(client.Config{Servers: c.Server, Near: c.Near, CAFile: c.CA, NoStream: c.NoStream, Via: httpapi.RelayVia})
	if err != nil {
		return err
	}
	defer cluster.Close()
	listener, err := proxy.Listen(ctx, c.Listen)
	if err != nil {
		return err
	}
	slog.Info("passing queries on", "listen", listener.Addr().String(), "servers", cluster.Servers())
	return proxy.Serve(ctx, listener, cluster)
}
