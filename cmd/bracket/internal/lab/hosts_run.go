package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/muster"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/transport/creds"
)

// afterLastDeadline keeps the servers and the field running for a sender that is a little behind.
const afterLastDeadline = 2 * time.Second

type hostsRun struct {
	hostsArgument
	trafficFlags
	callerFlags
	hostsEvidence
	As      string        `help:"This host's name in the list." required:"" placeholder:"NAME"`
	Site    string        `help:"The folder from 'hosts prepare'." required:"" type:"existingdir" placeholder:"DIR"`
	StartAt int64         `help:"A time zero for the first sender to announce at once, whether or not all are ready." placeholder:"UNIX_MS"`
	Wait    time.Duration `help:"How long the first sender waits for the servers, and then for the other hosts to load." default:"5m"`
	Collect time.Duration `help:"How long the first sender waits for one more host's results. The others try for five times as long." default:"1m"`
	Data    string        `help:"A server's own folder." default:"data" type:"path" placeholder:"DIR"`
	Listen  string        `help:"The address at which this host listens. By default, all of its own." placeholder:"HOST"`
	Port    int           `help:"The servers' HTTP port. The hosts also use the ports 20, 40 and 60 above it." default:"7400"`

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
	member := &muster.Member{Patience: 5 * c.Collect, Progress: os.Stderr, HostRun: launch.HostRun{
		Program: program, Hosts: hosts, Host: host, Site: c.Site, Data: c.Data, Results: c.Results,
		Listen: c.Listen, Port: c.Port, WorkloadFlags: c.arguments(), ServerFlags: c.ServerFlags,
	}}
	if err := member.Open(ctx); err != nil {
		return err
	}
	defer member.Close()
	if host.Role != launch.Sender {
		return member.Keep(ctx)
	}
	s, err := c.loadSender(member)
	if err != nil {
		return err
	}
	if host.Leads() {
		return s.lead(ctx)
	}
	return s.sendShare(ctx)
}

// hostsSender is a sender that has its workload.
type hostsSender struct {
	flags    *hostsRun
	member   *muster.Member
	workload *workload.Workload
	servers  client.Config
	share    part
	own      []workload.Query
	// length reaches to the last deadline of any sender.
	length time.Duration
}

func (c *hostsRun) loadSender(m *muster.Member) (s *hostsSender, err error) {
	admin := filepath.Join(c.Site, creds.AdminFolder)
	token, errToken := os.ReadFile(filepath.Join(admin, creds.TokenFile))
	w, queries, errWorkload := c.open()
	if err := errors.Join(errToken, errWorkload); err != nil {
		return nil, err
	}
	if err := launch.CheckSite(c.Site, w.Inventory); err != nil {
		return nil, err
	}
	s = &hostsSender{flags: c, member: m, workload: w, share: part{m.Host.Number, m.Hosts.Count(launch.Sender)}, servers: client.Config{
		Servers: m.Hosts.Servers(c.Port), Near: m.Hosts.Beside(m.Host).Servers(c.Port),
		Token: strings.TrimSpace(string(token)), CAFile: filepath.Join(admin, creds.AuthorityFile),
	}}
	for _, q := range queries {
		s.length = max(s.length, q.At+time.Duration(q.DeadlineMs)*time.Millisecond)
	}
	s.own, err = c.share(w, queries, s.share)
	bench.Time(s.own)
	return s, err
}

func (s *hostsSender) sendShare(ctx context.Context) error {
	zero, err := s.member.Join(ctx)
	if err != nil {
		return err
	}
	sender := senderFlags{callerFlags: s.flags.callerFlags, Save: s.member.Host.File(s.flags.Results, launch.RepliesFile)}
	recording, err := sender.send(ctx, s.servers, bench.Load{Queries: s.own, Zero: zero, Tries: true}, s.share)
	if err != nil {
		return err
	}
	if err := recording.WriteLate(s.member.Host.File(s.flags.Results, launch.LateFile), s.share.index); err != nil {
		return err
	}
	return s.member.Finish(ctx)
}

func (s *hostsSender) lead(ctx context.Context) error {
	if _, err := s.flags.orders(s.member.Hosts); err != nil { // A mistake there should not cost a run.
		return err
	}
	desk, err := s.member.OpenDesk(ctx)
	if err != nil {
		return err
	}
	tasks, running := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.announce(running, desk) })
	tasks.Go(func() error { return s.sendShare(running) })
	if err = tasks.Wait(); err == nil {
		desk.AwaitResults(ctx, s.flags.Collect)
	}
	desk.Close()
	if err := errors.Join(err, ctx.Err()); err != nil {
		return err
	}
	return s.flags.judge(s.member.Hosts, s.workload)
}

func (s *hostsSender) announce(ctx context.Context, desk *muster.Desk) error {
	hosts, v := s.member.Hosts, s.workload.Inventory
	startAt := func(unixMs int64) {
		zero := time.UnixMilli(unixMs)
		desk.Announce(hostlog.Schedule{Zero: zero, End: zero.Add(s.length + afterLastDeadline)})
	}
	if s.flags.StartAt != 0 {
		startAt(s.flags.StartAt)
	}
	fmt.Fprintln(os.Stderr, "Waiting for the servers to have the inventory, and assigning the stations.")
	readying, cancel := context.WithTimeout(ctx, s.flags.Wait)
	defer cancel()
	if err := hosts.ReadySite(readying, s.servers, v); err != nil || s.flags.StartAt != 0 {
		return err
	}
	fmt.Fprintln(os.Stderr, "Waiting for every host to load.")
	loading, cancel := context.WithTimeout(ctx, s.flags.Wait)
	defer cancel()
	if missing := desk.AwaitLoaded(loading); ctx.Err() != nil {
		return ctx.Err()
	} else if len(missing) > 0 {
		fmt.Fprintf(os.Stderr, "Starting without %s.\n", strings.Join(missing, ", "))
	}
	startAt(time.Now().Add(hosts.Lead(v)).UnixMilli())
	return nil
}
