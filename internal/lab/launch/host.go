package launch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/lab/workload"
)

// The extensions of the files that a run on many machines is judged from.
const (
	RecordFile  = ".record"
	TotalsFile  = ".totals"
	RepliesFile = ".replies"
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
	ZeroUnixMs    int64
	// ServerFlags are added to a server's own.
	ServerFlags []string
}

// Run keeps the host's program until ctx ends, or the program does.
func (r *HostRun) Run(ctx context.Context) error {
	if r.Host.Role != Field { // A run's disks hold nothing that must be kept.
		if err := disk.PermitFounding(r.Data); err != nil && !errors.Is(err, disk.ErrHasLog) {
			return err
		}
	}
	args := r.serverArguments
	if r.Host.Role == Field {
		args = r.fieldArguments
	}
	cmd := exec.Command(r.Program, append(args(r.Host.Number), "--credentials", filepath.Join(r.Site, r.Host.Name))...)
	ended := make(exits, 1)
	p, err := ended.spawn(r.Results, r.Host.Role.process(r.Host.Number), runtime.GOMAXPROCS(0), cmd)
	if err != nil {
		return err
	}
	defer p.terminate()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return nil
	}
}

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
		"--start-at", fmt.Sprint(r.ZeroUnixMs), "--record", results + RecordFile, "--totals", results + TotalsFile,
		"--processes", strconv.Itoa(r.Host.Processes), "--near", strings.Join(r.Hosts.Beside(r.Host).Servers(r.Port+fieldOffset), ","),
	}, r.WorkloadFlags...)
}
