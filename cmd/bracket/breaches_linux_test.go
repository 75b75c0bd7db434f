package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// These tests run real servers and a real station, and kill them. Their one meter has limits of 0 and 100.

// failed is the value of a meter that answers with an exception.
const failed = -1

type meterSite struct {
	t       testing.TB
	dir     string
	port    int
	value   atomic.Int32
	servers []*exec.Cmd
}

func newMeterSite(t testing.TB, servers int, value int32) *meterSite {
	s := &meterSite{t: t, dir: t.TempDir(), port: testtool.Ports(t), servers: make([]*exec.Cmd, servers)}
	s.value.Store(value)
	meter := testtool.MustGet(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = meter.Close() })
	go func() {
		for conn, err := meter.Accept(); err == nil; conn, err = meter.Accept() {
			go s.answerReads(conn)
		}
	}()
	csv := fmt.Sprintf("id,quantity,min,max,period_ms,source,assume\nm,load,0,100,200,modbus://%s/holding/0?type=uint16,reports_loss sole_master\n", meter.Addr())
	testtool.Must(t, os.WriteFile(filepath.Join(s.dir, "sensors.csv"), []byte(csv), 0o600))
	for i := range servers {
		s.startServer(i)
	}
	return s
}

func (s *meterSite) answerReads(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	for request := make([]byte, 12); ; {
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		function, count, value := request[7], request[11], s.value.Load()
		pdu := append([]byte{function, 2 * count}, slices.Repeat([]byte{0, byte(value)}, int(count))...)
		if value == failed {
			pdu = []byte{function | 0x80, 4}
		}
		_, _ = conn.Write(slices.Concat(request[:4], binary.BigEndian.AppendUint16(nil, uint16(1+len(pdu))), request[6:7], pdu))
	}
}

// address is one of a server's three: for HTTP, the field and its peers.
func (s *meterSite) address(server, which int) string {
	return fmt.Sprint("127.0.0.1:", s.port+3*server+which)
}

func (s *meterSite) start(args ...string) *exec.Cmd {
	process := program(s.t, args...)
	testtool.Must(s.t, process.Start())
	s.t.Cleanup(func() { crash(process) })
	return process
}

func crash(processes ...*exec.Cmd) {
	for _, process := range processes {
		_ = process.Process.Kill()
	}
	for _, process := range processes {
		_ = process.Wait()
	}
}

func (s *meterSite) startServer(i int) {
	var peers []string
	for peer := range s.servers {
		peers = append(peers, fmt.Sprint(peer+1, "=", s.address(peer, 2)))
	}
	s.servers[i] = s.start("server", "--id", fmt.Sprint(i+1), "--data", filepath.Join(s.dir, fmt.Sprint("data-", i)), "--inventory", filepath.Join(s.dir, "sensors.csv"),
		"--http", s.address(i, 0), "--field", s.address(i, 1), "--peers", strings.Join(peers, ","))
}

func (s *meterSite) startStation() *exec.Cmd {
	var servers []string
	for i := range s.servers {
		servers = append(servers, s.address(i, 1))
	}
	return s.start("station", "--station", "default", "--server", strings.Join(servers, ","), "--device-dir", filepath.Join(s.dir, "devices"))
}

// setRoom limits the size of the files that the servers may write.
func (s *meterSite) setRoom(bytes uint64) {
	for _, server := range s.servers {
		testtool.Must(s.t, unix.Prlimit(server.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
	}
}

// await asks the first server until a reply passes the test. No reply on the way may say that the meter is below floor.
func (s *meterSite) await(what string, floor float64, wanted func(*api.Reply) bool) {
	s.t.Helper()
	testtool.Eventually(s.t, what, func() bool {
		var reply api.Reply
		output, _ := program(s.t, "query", "max(load)", "--accuracy", "0", "--deadline", "500ms", "--json", "--server", s.address(0, 0)).Output()
		if json.Unmarshal(output, &reply) != nil || reply.Status == "" || reply.Reason == api.NoServer {
			return false
		} else if reply.High < floor {
			s.t.Fatalf("before %s, a server gave %s", what, output)
		}
		return wanted(&reply)
	})
}

func showsTheReading(r *api.Reply) bool { return r.High == 150 && len(r.OutOfRange) == 1 }

func between(low, high float64) func(*api.Reply) bool {
	return func(r *api.Reply) bool { return r.Low == low && r.High == high && r.OutOfRange == nil }
}

// leaveTheLimitsOnFullDisks returns once the servers have known of the reading for a while, and have neither shown nor denied it.
func (s *meterSite) leaveTheLimitsOnFullDisks() {
	s.await("the meter is read", 0, between(50, 50))
	s.setRoom(0)
	s.value.Store(150)
	for until, floor := time.Now().Add(2*time.Second), 0.0; floor == 0 || time.Now().Before(until); floor = 150 {
		s.await("the reading is heard", floor, func(r *api.Reply) bool {
			if r.OutOfRange != nil || r.High == 150 {
				s.t.Fatalf("no disk has the reading, and a server shows it: %+v", r)
			}
			return r.Low == 0 && r.High > 150
		})
	}
}

func TestReadingThatWasShownOutlastsACrashOfEverything(t *testing.T) {
	for _, servers := range []int{1, 3} {
		t.Run(fmt.Sprint(servers), func(t *testing.T) {
			s := newMeterSite(t, servers, 50)
			station := s.startStation()
			s.leaveTheLimitsOnFullDisks()
			s.setRoom(unix.RLIM_INFINITY)
			s.await("the reading is shown", 150, showsTheReading)
			crash(append([]*exec.Cmd{station}, s.servers...)...)
			for i := range servers/2 + 1 {
				s.startServer(i)
			}
			s.await("the station is given up", 150, func(r *api.Reply) bool { return showsTheReading(r) && r.Unreachable == 1 })
		})
	}
}

func TestStationKeepsAReadingThatNoServerCouldStore(t *testing.T) {
	s := newMeterSite(t, 1, 50)
	station := s.startStation()
	s.leaveTheLimitsOnFullDisks()
	crash(station, s.servers[0])
	s.value.Store(failed)
	s.startServer(0)
	station = s.startStation()
	s.await("the reading is shown", 0, showsTheReading)
	crash(station)
	s.value.Store(50)
	s.startStation()
	s.await("the meter is back in range", 0, between(50, 50))
	testtool.Eventually(t, "the station's file is gone", func() bool {
		return testtool.MustGet(filepath.Glob(filepath.Join(s.dir, "devices", "out-of-range-*"))) == nil
	})
}

func TestServerThatWasAwayBringsBackNoReadingThatHasEnded(t *testing.T) {
	s := newMeterSite(t, 3, 150)
	s.startStation()
	s.await("the reading is shown", 0, showsTheReading)
	time.Sleep(time.Second) // Every server stores it.
	crash(s.servers[2])
	s.value.Store(50)
	s.await("the meter is back in range", 0, between(50, 50))
	s.value.Store(failed)
	s.await("the meter has failed", 0, between(0, 100))
	s.startServer(2)
	testtool.Eventually(t, "the server is back", func() bool {
		return program(t, "query", "max(load)", "--accuracy", "200", "--server", s.address(2, 0)).Run() == nil
	})
	time.Sleep(time.Second)
	s.await("a reply has bounds", 0, func(r *api.Reply) bool {
		if r.Low == 0 && !between(0, 100)(r) {
			t.Fatalf("a server that never left gives %+v", r)
		}
		return r.Low == 0
	})
}
