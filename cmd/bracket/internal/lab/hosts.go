package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/transport/creds"
)

type hostsCommand struct {
	Prepare hostsPrepare `cmd:"" help:"Write the credentials and the inventory that the hosts need."`
	Run     hostsRun     `cmd:"" help:"Play this host's role. A sender ends with the workload, and the others on Ctrl-C or SIGTERM."`
	Judge   hostsJudge   `cmd:"" help:"Check every reply, once all the hosts' results are in one folder."`
}

type hostsArgument struct {
	List string `arg:"" type:"existingfile" help:"File with a line for each host: 'NAME server', 'NAME sender' or 'NAME field PROCESSES'. A line may end with 'in CENTRE'."`
}

type hostsPrepare struct {
	hostsArgument
	gridFlags
	Site string `help:"Folder to create." required:"" type:"path" placeholder:"DIR"`
}

func (c *hostsPrepare) Run() error {
	hosts, errHosts := launch.ReadHosts(c.List)
	w, errWorkload := c.choose(0, 0)
	if err := errors.Join(errHosts, errWorkload); err != nil {
		return err
	}
	return hosts.CreateSite(c.Site, w.Inventory)
}

type hostsRun struct {
	hostsArgument
	trafficFlags
	callerFlags
	As      string `help:"This host's name in the list." required:"" placeholder:"NAME"`
	Site    string `help:"The folder from 'hosts prepare'." required:"" type:"existingdir" placeholder:"DIR"`
	StartAt int64  `help:"The workload's time zero, the same on every host." required:"" placeholder:"UNIX_MS"`
	Results string `help:"Folder for logs, and for the files that 'hosts judge' reads." default:"results" type:"path" placeholder:"DIR"`
	Data    string `help:"A server's own folder." default:"data" type:"path" placeholder:"DIR"`
	Listen  string `help:"The address at which a server listens. By default, all of this host's." placeholder:"HOST"`
	Port    int    `help:"The servers' HTTP port. They also use the ports 20 and 40 above it." default:"7400"`

	ServerFlags []string `arg:"" optional:"" help:"Further flags for 'bracket server', after a --."`
}

func (c *hostsRun) Run(ctx context.Context) error {
	hosts, errHosts := launch.ReadHosts(c.List)
	program, errProgram := os.Executable()
	if err := errors.Join(errHosts, errProgram, os.MkdirAll(c.Results, 0o750)); err != nil {
		return err
	}
	host, listed := hosts.Find(c.As)
	if !listed {
		return fmt.Errorf("%s does not list %q", c.List, c.As)
	}
	if host.Role == launch.Sender {
		return c.sendShare(ctx, hosts, host)
	}
	run := launch.HostRun{
		Program: program, Hosts: hosts, Host: host, Site: c.Site, Data: c.Data, Results: c.Results,
		Listen: c.Listen, Port: c.Port, WorkloadFlags: c.arguments(), ZeroUnixMs: c.StartAt, ServerFlags: c.ServerFlags,
	}
	return run.Run(ctx)
}

func (c *hostsRun) sendShare(ctx context.Context, hosts launch.Hosts, host launch.Host) error {
	share := part{host.Number, hosts.Count(launch.Sender)}
	zero, admin := launch.Zero(c.StartAt), filepath.Join(c.Site, creds.AdminFolder)
	token, errToken := os.ReadFile(filepath.Join(admin, creds.TokenFile))
	w, queries, errWorkload := c.open()
	if err := errors.Join(errToken, errWorkload); err != nil {
		return err
	}
	if err := launch.CheckSite(c.Site, w.Inventory); err != nil {
		return err
	}
	servers := client.Config{
		Servers: hosts.Servers(c.Port), Near: hosts.Beside(host).Servers(c.Port),
		Token: strings.TrimSpace(string(token)), CAFile: filepath.Join(admin, creds.AuthorityFile),
	}
	tasks, ctx := errgroup.WithContext(ctx)
	ctx, sent := context.WithCancel(ctx)
	if host.Number == 1 { // Only senders have the administrator's token.
		tasks.Go(func() error { return hosts.AssignStations(ctx, servers, w.Inventory) })
	}
	tasks.Go(func() error {
		defer sent()
		own, err := c.share(w, queries, share)
		if err != nil {
			return err
		}
		sender := senderFlags{callerFlags: c.callerFlags, Save: hosts.Files(c.Results, launch.Sender, launch.RepliesFile)[share.index-1]}
		_, err = sender.send(ctx, servers, bench.Load{Queries: own, Zero: zero}, share)
		return err
	})
	return tasks.Wait()
}

type hostsJudge struct {
	hostsArgument
	gridFlags
	reportFlag
	outsideFlags
	Results string `help:"Folder with the results of every host." default:"results" type:"existingdir" placeholder:"DIR"`
}

func (c *hostsJudge) Run() error {
	hosts, errHosts := launch.ReadHosts(c.List)
	w, errWorkload := c.choose(0, 0)
	if err := errors.Join(errHosts, errWorkload); err != nil {
		return err
	}
	recording, errRecording := bench.ReadAllSaved(hosts.Files(c.Results, launch.Sender, launch.RepliesFile))
	j, errFaults := c.outside(w)
	if err := errors.Join(errRecording, errFaults); err != nil {
		return err
	}
	j.Records, j.Totals = hosts.Files(c.Results, launch.Field, launch.RecordFile), hosts.Files(c.Results, launch.Field, launch.TotalsFile)
	return c.conclude(recording, j)
}
