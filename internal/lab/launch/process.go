package launch

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	terminateTimeout = 5 * time.Second
	logTailBytes     = 3000
	// The processes share one machine, so none may spread its garbage collection over every core.
	mostThreads = 8
)

// process is one life of a child.
type process struct {
	cmd      *exec.Cmd
	ended    chan struct{}
	expected atomic.Bool
	// unasked is set before ended closes.
	unasked bool
}

// exits holds the first failure that nobody has read yet.
type exits chan error

// spawn starts cmd with its output added to NAME.log in dir. If it ends unasked, that is reported.
func (e exits) spawn(dir, name string, threads int, cmd *exec.Cmd) (*process, error) {
	log, err := os.OpenFile(filepath.Join(dir, name+LogFile), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	if cmd.Stdout == nil {
		cmd.Stdout = log
	}
	cmd.Stderr, cmd.SysProcAttr = log, childAttributes()
	// A setting in our own environment comes later, and so wins.
	cmd.Env = append([]string{fmt.Sprint("GOMAXPROCS=", min(threads, runtime.GOMAXPROCS(0)))}, os.Environ()...)
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	p := &process{cmd: cmd, ended: make(chan struct{})}
	go func() {
		_ = cmd.Wait()
		p.unasked = !p.expected.Load()
		close(p.ended)
		if p.unasked {
			e.report(fmt.Errorf("%s ended (%v). Its log ends:\n%s", name, cmd.ProcessState, tail(log.Name())))
		}
	}()
	return p, nil
}

func (e exits) report(err error) {
	select {
	case e <- err:
	default:
	}
}

func tail(path string) []byte {
	text, _ := os.ReadFile(path)
	return text[max(0, len(text)-logTailBytes):]
}

// signal is harmless if the process has ended.
func (p *process) signal(signal syscall.Signal) { _ = p.cmd.Process.Signal(signal) }

func (p *process) kill() {
	p.expected.Store(true)
	p.signal(syscall.SIGKILL)
	<-p.ended
}

func (p *process) terminate() {
	p.expected.Store(true)
	p.signal(syscall.SIGTERM)
	select {
	case <-p.ended:
	case <-time.After(terminateTimeout):
		p.kill()
	}
}
