package site

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/signal"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/base/cores"
	"halden.example/bracket/internal/base/memory"
	"halden.example/bracket/internal/server"
	"halden.example/bracket/internal/server/signin"
	"halden.example/bracket/internal/server/trail"
)

type serverCommand struct {
	serverFlags
	cli.LogFlags
}

// serverFlags has the fields of server.Config.
type serverFlags struct {
	ID            int             `default:"1" help:"This server's number in --peers."`
	HTTP          string          `name:"http" default:"127.0.0.1:7400" help:"Where to listen for clients."`
	Field         string          `default:"127.0.0.1:7420" help:"Where to listen for field processes."`
	Peers         map[int]string  `default:"1=127.0.0.1:7440" mapsep:"," placeholder:"N=HOST:PORT,..." help:"Where the servers reach each other, this one included. The default is a cluster of one, at 127.0.0.1:7440."`
	PeerListen    string          `placeholder:"HOST:PORT" help:"Where to listen for other servers, if not at this server's address in --peers."`
	Centre        string          `placeholder:"NAME" help:"The control centre that this server stands in. Each partition's servers are chosen from different centres."`
	Data          string          `required:"" placeholder:"DIR" help:"This server's own folder. It is made if need be."`
	Inventory     string          `placeholder:"FILE" help:"Sensors for a new cluster. Once the cluster has an inventory, the file is not read."`
	PartitionSize uint32          `placeholder:"SENSORS" help:"Divide a site of twice this many sensors, or more, into partitions of about this size. Give every server the same. By default, the servers divide a site of over 300,000."`
	Policy        string          `placeholder:"NAME" help:"How the sensors' bands are shaped. Leave it out for the default."`
	Credentials   string          `placeholder:"DIR" help:"This server's folder from 'bracket credentials'. Needed on any address but loopback."`
	HTTPCert      string          `name:"http-cert" placeholder:"FILE" help:"The company's certificate for clients, in PEM, followed by its intermediates. It is reread when it changes."`
	HTTPKey       string          `name:"http-key" placeholder:"FILE" help:"The key of --http-cert, in PEM."`
	OIDC          signin.Config   `embed:"" prefix:"oidc-"`
	RecordMiB     uint32          `name:"record-mib" default:"2048" env:"BRACKET_RECORD_MIB" help:"The most disk that the record of replies takes. With 0 nothing is recorded."`
	AuditDays     *int            `placeholder:"DAYS" env:"BRACKET_AUDIT_DAYS" help:"How long the site keeps its audit trail. Give every server the same. The default is what was last given, or 90."`
	StopNotice    time.Duration   `default:"5s" help:"How long to go on answering after SIGTERM with /readyz failing, so that a load balancer can notice. Ctrl-C skips it."`
	Sandbox       *url.URL        `placeholder:"URL" help:"The fault controls of 'bracket up', which sets this."`
	Hurry         <-chan struct{} `kong:"-"`
}

func (c *serverCommand) Run(ctx context.Context) error {
	if days := c.AuditDays; days != nil && (*days < 1 || *days > trail.MaxKeepDays) {
		return fmt.Errorf("--audit-days must be from 1 to %d, not %d", trail.MaxKeepDays, *days)
	}
	cores.KeepSpareThread()
	memory.UseHugePages()
	memory.CollectNearLimit(ctx)
	interrupted, stop := signal.NotifyContext(context.WithoutCancel(ctx), os.Interrupt)
	defer stop()
	c.Hurry = interrupted.Done()
	return server.Run(ctx, server.Config(c.serverFlags))
}
