package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// fedSite is a real server and a real station, with one fed meter.
type fedSite struct {
	*meterSite
	station *exec.Cmd
}

func newFedSite(t *testing.T, rateReadAndSource string) *fedSite {
	t.Chdir(t.TempDir()) // The path of a socket must be short.
	s := &fedSite{meterSite: &meterSite{t: t, dir: t.TempDir(), port: testtool.Ports(t), servers: make([]*exec.Cmd, 1)}}
	csv := "id,quantity,min,max,period_ms,max_rate,read,source\nm,load,0,100,200," + rateReadAndSource + "\n"
	testtool.Must(t, os.WriteFile(filepath.Join(s.dir, "sensors.csv"), []byte(csv), 0o600))
	s.startServer(0)
	s.station = s.start(s.stationCommand()...)
	return s
}

func (s *fedSite) stationCommand() []string {
	return []string{"station", "--station", "default", "--server", s.address(0, 1), "--device-dir", "devices", "--feed", "feed.sock"}
}

func (s *fedSite) connect() (conn net.Conn) {
	testtool.Eventually(s.t, "the station listens", func() bool {
		conn, _ = new(net.Dialer).DialContext(s.t.Context(), "unix", "feed.sock")
		return conn != nil
	})
	s.t.Cleanup(func() { _ = conn.Close() })
	testtool.Must(s.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

// write uses a connection of its own.
func (s *fedSite) write(text string) {
	conn := s.connect()
	testtool.MustGet(fmt.Fprint(conn, text))
	testtool.Must(s.t, conn.Close())
}

// repeat writes a line until it shows, since one that comes before the server knows the station does not count.
func (s *fedSite) repeat(line string, leastHigh float64, shows func(*api.Reply) bool) {
	s.await("the value of "+line+" shows", leastHigh, func(r *api.Reply) bool {
		if !shows(r) {
			s.write(line)
		}
		return shows(r)
	})
	time.Sleep(time.Second / 4) // The next value must surely be newer than the last.
}

func TestFedValuesPassBadLinesAndAreAskedForAgainByANewServer(t *testing.T) {
	s := newFedSite(t, ",,feed://m?deadband=2&heartbeat_ms=600000")
	s.repeat(`{"key": "m", "value": 51}`, 52, between(49, 53))
	conn := s.connect()
	testtool.MustGet(fmt.Fprint(conn, `{"key": "m", "value": 5, "age": 1}`+"\n"+strings.Repeat("x", 1<<20)+"\n"+`{"key": "m", "value": 50}`+"\n"))
	s.await("the value shows", 52, between(48, 52))
	replies := bufio.NewReader(conn)
	for _, want := range []string{`unknown field \"age\"`, "at most 4096 bytes"} {
		if got := testtool.MustGet(replies.ReadString('\n')); !strings.Contains(got, want) {
			t.Errorf("want %s, got %s", want, got)
		}
	}
	// This feeder now reads none of its errors.
	testtool.MustGet(fmt.Fprint(conn, strings.Repeat("?\n", 100_000)+`{"key": "m", "bad": "offline"}`+"\n"))
	s.await("the bad value shows", 52, between(0, 100))
	s.write(`{"key": "m", "value": 99}`)
	s.await("a last line needs no newline", 100, between(97, 100))

	crash(s.servers...)
	asked := bufio.NewReader(s.connect())
	s.startServer(0)
	if got := testtool.MustGet(asked.ReadString('\n')); got != `{"resend":"m"}`+"\n" {
		t.Errorf("the station wrote %s", got)
	}
	s.await("a newer value than the one held may have been shown", 100, between(0, 100))
	s.write(`{"key": "m", "value": 99}`)
	s.await("the repeat shows", 100, between(97, 100))
	if out, err := program(t, s.stationCommand()...).CombinedOutput(); err == nil || !strings.Contains(string(out), "another process is listening") {
		t.Errorf("a second station on the socket said %s", out)
	}
	crash(s.station)
	s.station = s.start(s.stationCommand()...)
	s.repeat(`{"key": "m", "value": 148}`, 100, showsTheReading)
}

func TestValueThatWaitedForAPausedStationIsNotNew(t *testing.T) {
	s := newFedSite(t, ",,feed://m?heartbeat_ms=600000")
	conn := s.connect()
	s.repeat(`{"key": "m", "value": 10}`, 0, between(10, 10))
	for value, write := range map[float64]func(string){20: s.write, 30: func(text string) { testtool.MustGet(fmt.Fprintln(conn, text)) }} {
		time.Sleep(time.Second) // The next value must surely be newer than the last.
		testtool.Must(t, s.station.Process.Signal(syscall.SIGSTOP))
		s.await("the station is silent", 0, between(0, 100))
		write(fmt.Sprintf(`{"key": "m", "value": %v}`, value))
		time.Sleep(2 * time.Second)
		testtool.Must(t, s.station.Process.Signal(syscall.SIGCONT))
		s.await("the station is back", 0, func(r *api.Reply) bool {
			if r.Status == api.Answer && (r.Low != value || r.SampleAgeMs < 2000) {
				t.Fatalf("%v was written over 2 s ago, and the reply is %+v", value, r)
			}
			return r.Status == api.Answer
		})
	}
}

func TestFeederThatComesLateIsAskedForOpenReads(t *testing.T) {
	s := newFedSite(t, "3,on_demand,feed://m?deadband=1")
	s.await("nobody answers", 100, between(0, 100))
	conn := s.connect()
	go func() {
		var read struct{ N int }
		for lines := json.NewDecoder(conn); lines.Decode(&read) == nil; read.N = 0 {
			if read.N == 0 {
				continue
			}
			_, _ = fmt.Fprintf(conn, `{"key": "m", "value": 7, "n": %d}`+"\n", read.N+1000)
			_, _ = fmt.Fprintf(conn, `{"key": "m", "value": 50, "age_ms": 3000, "n": %d}`+"\n", read.N)
		}
	}()
	s.await("the answer is widened by its age and its deadband", 60, func(r *api.Reply) bool { return r.Low > 39 && r.Low < 40 && r.High < 61 })
}

func TestOldValueCountsAtANewSiteButNotAfterARestart(t *testing.T) {
	s := newFedSite(t, ",,feed://m?heartbeat_ms=3600000")
	s.repeat(`{"key": "m", "value": 10, "age_ms": 900000}`, 0, func(r *api.Reply) bool { return between(10, 10)(r) && r.SampleAgeMs >= 900_000 })
	crash(s.station)
	testtool.Must(t, os.RemoveAll("devices"))
	s.station = s.start(s.stationCommand()...)
	conn := s.connect()
	testtool.MustGet(fmt.Fprintln(conn, `{"key": "m", "value": 5, "age_ms": 1800000}`))
	if got := testtool.MustGet(bufio.NewReader(conn).ReadString('\n')); got != `{"resend":"m"}`+"\n" {
		t.Errorf("the station wrote %s", got)
	}
	s.await("the older value is not shown", 10, between(0, 100))
}
