package launch

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/lab/workload"
)

// The extensions of the files that a run on many machines is judged from.
const (
	RecordFile  = ".record"
	TotalsFile  = ".totals"
	RepliesFile = ".replies"
	EventsFile  = ".events"
	LateFile    = ".late"
	LogFile     = ".log"
	CPUFile     = ".cpu"
)

// HostRun is the share of a run that falls to one server or field host.
type HostRun struct {
	// Program is the bracket binary.
	Program string
	Hosts   Hosts
	Host    Host
	// Site is the folder from CreateSite, Data a server's disk, and Results where logs and records go.
	Site, Data, Results string
	// Listen is a server's own address. If it is empty, that is every address of the host.
	Listen        string
	Port          int
	WorkloadFlags []string
	// ServerFlags are added to a server's own.
	ServerFlags []string
}

// Child is the program that a server or a field host runs.
type Child struct {
	process *process
	input   io.Writer
	loaded  chan struct{}
	ended   exits
}

// Start starts the host's program. The caller must call Stop.
func (r *HostRun) Start() (c *Child, err error) {
	args := r.fieldArguments
	if r.Host.Role == Server { // A run's disks hold nothing that must be kept.
		if err := disk.PermitFounding(r.Data); err != nil && !errors.Is(err, disk.ErrHasLog) {
			return nil, err
		}
		args = r.serverArguments
	}
	cmd := exec.Command(r.Program, append(args(r.Host.Number), "--credentials", filepath.Join(r.Site, r.Host.Name))...)
	c = &Child{input: io.Discard, loaded: make(chan struct{}), ended: make(exits, 1)}
	if r.Host.Role == Server {
		close(c.loaded) // The first sender asks a server itself.
	} else if c.input, err = pipeField(cmd, func() { close(c.loaded) }); err != nil {
		return nil, err
	}
	c.process, err = c.ended.spawn(r.Results, r.Host.Role.process(r.Host.Number), runtime.GOMAXPROCS(0), cmd)
	return c, err
}

// Loaded is closed once the program can take its time zero.
func (c *Child) Loaded() <-chan struct{} { return c.loaded }

// Begin gives a field its time zero. A server needs none.
func (c *Child) Begin(zero time.Time) error {
	_, err := fmt.Fprintln(c.input, zero.UnixMilli())
	return err
}

// Ended reports an end that Stop did not ask for.
func (c *Child) Ended() <-chan error { return c.ended }

// Crashed tells, after Stop, whether the program had failed by itself, and was not killed.
func (c *Child) Crashed() bool { return c.process.unasked && c.process.cmd.ProcessState.ExitCode() > 0 }

// Stop returns once the program has ended.
func (c *Child) Stop() { c.process.terminate() }

func (r *HostRun) serverArguments(n int) []string {
	listen := func(offset int) string { return net.JoinHostPort(r.Listen, strconv.Itoa(r.Port+offset)) }
	addresses := r.Hosts.Servers(r.Port + peerOffset)
	peers := list(len(addresses), func(n int) string { return fmt.Sprintf("%d=%s", n, addresses[n-1]) })
	return append([]string{
		"server", "--id", strconv.Itoa(n), "--http", listen(0), "--field", listen(fieldOffset), "--peer-listen", listen(peerOffset),
		"--peers", strings.Join(peers, ","), "--data", r.Data, "--inventory", filepath.Join(r.Site, workload.SensorsFile), "--centre", r.Host.Centre,
	}, r.ServerFlags...)
}

func (r *HostRun) fieldArguments(n int) []string {
	results := filepath.Join(r.Results, Field.process(n))
	return append([]string{
		"simulate", "--server", strings.Join(r.Hosts.Servers(r.Port+fieldOffset), ","), "--part", fmt.Sprintf("%d/%d", n, r.Hosts.Count(Field)),
		"--start-on-stdin", "--record", results + RecordFile, "--totals", results + TotalsFile,
		"--processes", strconv.Itoa(r.Host.Processes), "--near", strings.Join(r.Hosts.Beside(r.Host).Servers(r.Port+fieldOffset), ","),
	}, r.WorkloadFlags...)
}
