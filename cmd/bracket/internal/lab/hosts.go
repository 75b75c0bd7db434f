package lab

import (
	"errors"
	"slices"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/timing"
	"halden.example/bracket/internal/lab/workload"
)

type hostsCommand struct {
	Prepare hostsPrepare `cmd:"" help:"Write the credentials and the inventory that the hosts need."`
	Run     hostsRun     `cmd:"" help:"Play this host's role. The first sender announces the start, collects the results and judges them."`
	Judge   hostsJudge   `cmd:"" help:"Judge a run again, from the results that the first sender collected."`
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

// hostsEvidence is what the judge is told of a run, besides its results.
type hostsEvidence struct {
	reportFlag
	outsideFlags
	Ordered string   `help:"File with a line for each fault that you ordered: 'TIME kill SERVER', 'TIME cut FIELD...' or 'TIME blackout'." type:"path" placeholder:"FILE"`
	Lost    []string `help:"Servers or field hosts that were lost for good, with their results." placeholder:"NAME"`
	Results string   `help:"Folder for logs and results." default:"results" type:"path" placeholder:"DIR"`
}

func (f *hostsEvidence) orders(hosts launch.Hosts) ([]hostlog.Order, error) {
	if f.Ordered == "" {
		return nil, nil
	}
	return hostlog.ReadOrders(f.Ordered, hosts)
}

func (f *hostsEvidence) judge(hosts launch.Hosts, w *workload.Workload) error {
	run, errRun := hostlog.ReadRun(f.Results, hosts, f.Lost)
	orders, errOrders := f.orders(hosts)
	j, errFaults := f.outside(w)
	if err := errors.Join(errRun, errOrders, errFaults); err != nil {
		return err
	}
	recording, err := bench.ReadAllSaved(hosts.Files(f.Results, launch.Sender, launch.RepliesFile))
	if err != nil {
		return err
	}
	faults, flaws, notes := run.Faults(orders, w.Inventory)
	j.Struck, j.Hosts, j.Notes = append(j.Struck, faults...), run.Machines(), notes
	j.Flaws = slices.Concat(flaws, hostlog.ClockFlaws(j.Hosts, j.ClockError, j.Skew))
	j.Records, j.Totals = run.Present().Files(f.Results, launch.Field, launch.RecordFile), run.Present().Files(f.Results, launch.Field, launch.TotalsFile)
	if j.Logs, err = timing.ReadLogs(f.Results, run, faults); err != nil {
		return err
	}
	return f.conclude(recording, j)
}

type hostsJudge struct {
	hostsArgument
	gridFlags
	hostsEvidence
}

func (c *hostsJudge) Run() error {
	hosts, errHosts := launch.ReadHosts(c.List)
	w, errWorkload := c.choose(0, 0)
	if err := errors.Join(errHosts, errWorkload); err != nil {
		return err
	}
	return c.judge(hosts, w)
}
