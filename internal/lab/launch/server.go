package launch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/census"
	"halden.example/bracket/internal/server/httpapi"
)

const callTimeout = 500 * time.Millisecond

// server is one server's place in the system, through all its restarts.
type server struct {
	system *System
	number int

	mutex   sync.Mutex
	process *process
	// Each counts the faults that hold the server in that state, so that faults may overlap.
	down, paused, isolated int
	// pastCPU is what its earlier lives used.
	pastCPU time.Duration
	// givesWay says that it runs at a low priority.
	givesWay bool
}

func (s *System) startServers() error {
	for n := 1; n <= s.config.Servers; n++ {
		v := &server{system: s, number: n}
		s.servers = append(s.servers, v)
		if err := os.MkdirAll(v.disk(), 0o700); err != nil {
			return err
		}
		if err := v.start(); err != nil {
			return err
		}
		s.tasks.Go(v.keepIsolation)
	}
	return nil
}

func (v *server) name() string { return fmt.Sprintf("server-%d", v.number) }
func (v *server) disk() string { return v.system.path("%s", v.name()) }

func (v *server) start() (err error) {
	s := v.system
	peers := list(s.config.Servers, func(n int) string { return fmt.Sprintf("%d=%s", n, s.peerAddress(v.number, n)) })
	args := []string{
		"server", "--id", strconv.Itoa(v.number), "--http", s.ports.http(v.number), "--field", s.ports.field(v.number),
		"--peers", strings.Join(peers, ","), "--data", v.disk(), "--inventory", s.inventoryPath(), "--sandbox", s.ControlsURL(),
	}
	if s.config.Policy != "" {
		args = append(args, "--policy", s.config.Policy)
	}
	if s.config.Partitions > 0 {
		args = append(args, "--partition-size", strconv.Itoa(max(1, s.config.Inventory.Len()/s.config.Partitions)))
	}
	if centres := s.config.Centres.OfServer; len(centres) > 0 {
		args = append(args, "--centre", centres[v.number-1])
	}
	v.process, err = s.exits.spawn(s.config.Data, v.name(), mostThreads, exec.Command(s.config.Program, args...))
	if err == nil && v.givesWay {
		err = lowerPriority(v.process.cmd.Process.Pid)
	}
	return err
}

// giveWay must come before any fault.
func (v *server) giveWay() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.givesWay = true
	return lowerPriority(v.process.cmd.Process.Pid)
}

// hold changes one of the server's counts, and brings its process into line with them.
func (v *server) hold(count *int, change int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	*count += change
	if v.down > 0 && v.process != nil {
		v.process.kill()
		v.pastCPU += v.process.cmd.ProcessState.UserTime() + v.process.cmd.ProcessState.SystemTime()
		v.process = nil
	}
	if v.down == 0 && v.process == nil {
		if err := v.start(); err != nil {
			v.system.exits.report(err)
		}
	}
	switch {
	case v.process == nil:
	case v.paused > 0:
		v.process.signal(syscall.SIGSTOP)
	default:
		v.process.signal(syscall.SIGCONT)
	}
}

// drain returns once the server has stopped of its own accord.
func (v *server) drain() {
	v.mutex.Lock()
	running := v.process
	v.mutex.Unlock()
	if running != nil {
		running.terminate()
	}
}

// keepIsolation tells each life of the server whether it is isolated. It has to keep trying,
// because a server that is paused or starting cannot listen.
func (v *server) keepIsolation() {
	var told *process
	var toldIsolated, sure bool
	for clock.Sleep(v.system.ctx, 5*time.Millisecond) {
		v.mutex.Lock()
		current, isolated := v.process, v.isolated > 0
		v.mutex.Unlock()
		if current != told {
			told, toldIsolated, sure = current, false, true
		}
		if current != nil && (isolated != toldIsolated || !sure) {
			_, err := v.call(v.system.ctx, http.MethodPost, "/sandbox/isolate?on="+strconv.FormatBool(isolated))
			toldIsolated, sure = isolated, err == nil
		}
	}
}

func (v *server) struck() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.down+v.paused+v.isolated > 0
}

func (v *server) call(ctx context.Context, method, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return v.system.client.CallServer(ctx, v.number-1, method, path, nil)
}

func decodeStatus(body []byte, err error) (status httpapi.Status, _ error) {
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

func (s *System) partitionsReady(ctx context.Context) bool {
	status, err := decodeStatus(s.servers[0].call(ctx, http.MethodGet, "/v1/status"))
	if err != nil || status.Field == nil {
		return false
	}
	s.split = len(status.Field.Partitions) > 0
	return whole(status.Field.Partitions)
}

func whole(partitions []census.Partition) bool {
	return !slices.ContainsFunc(partitions, func(p census.Partition) bool { return !p.Whole() })
}

func (s *System) serversReady(ctx context.Context) bool {
	for _, v := range s.servers {
		if _, err := v.call(ctx, http.MethodGet, "/readyz"); err != nil {
			return false
		}
	}
	return true
}
