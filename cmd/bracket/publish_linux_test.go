package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// publishedSite is three servers under TLS, with no station. Its questions are answered or refused from the sensors' limits.
type publishedSite struct {
	*auditedSite
	modbusPort string
}

const publishedPoints = "question,group,address\ntotal,,0\nregions,south,8\nregions,north,16\nexact,,24\n"

func newPublishedSite(t *testing.T) *publishedSite {
	s := &publishedSite{auditedSite: newAuditedSite(t)}
	s.modbusPort = fmt.Sprint(s.port + 90)
	s.ask("total", "0.1 * sum(oil)", "--accuracy", "5000")
	s.ask("regions", "sum(oil) by (region) < 1000")
	s.ask("exact", "sum(oil)", "--accuracy", "1")
	s.save("points.csv", publishedPoints)
	s.save("token", string(s.run(s.admin, 0, "token", "add", "scada")))
	return s
}

func (s *publishedSite) ask(args ...string) {
	s.run(s.admin, 0, append([]string{"question", "add", "--deadline", "500ms", "--every", "500ms"}, args...)...)
}

func (s *publishedSite) save(name, text string) {
	testtool.Must(s.t, os.WriteFile(name, []byte(text), 0o600))
}

func (s *publishedSite) publisher(args ...string) *exec.Cmd {
	return s.command("", []int{0, 1, 2}, append([]string{"publish", "--points", "points.csv", "--token-file", "token"}, args...)...)
}

func (s *publishedSite) start(args ...string) *exec.Cmd {
	publisher := s.publisher(args...)
	publisher.Stderr = s.t.Output()
	testtool.Must(s.t, publisher.Start())
	s.t.Cleanup(func() { crash(publisher) })
	return publisher
}

func send(t *testing.T, signal syscall.Signal, processes ...*exec.Cmd) {
	t.Helper()
	for _, p := range processes {
		testtool.Must(t, p.Process.Signal(signal))
	}
}

// mbpoll gives the values that it read, or else all that it printed.
func (s *publishedSite) mbpoll(args string) string {
	command := exec.CommandContext(s.t.Context(), testtool.Program(s.t, "mbpoll"), strings.Fields("-0 -1 -B -o 10 -p "+s.modbusPort+" 127.0.0.1 "+args)...)
	out, _ := command.CombinedOutput()
	var values []string
	for _, match := range regexp.MustCompile(`(?m)^\[\d+\]:\s+(\S+)`).FindAllSubmatch(out, -1) {
		values = append(values, string(match[1]))
	}
	return cmp.Or(strings.Join(values, " "), string(out))
}

// awaitBlock wants high, state and cause.
func (s *publishedSite) awaitBlock(address int, want string) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprintf("block %d is %s", address, want), func() bool {
		_, high, _ := strings.Cut(s.mbpoll(fmt.Sprint("-t 4:float -c 2 -r ", address)), " ")
		return high+" "+s.mbpoll(fmt.Sprint("-t 3 -c 2 -r ", address+4)) == want
	})
}

const readWithPymodbus = `
import struct, sys
from pymodbus.client import ModbusTcpClient
master = ModbusTcpClient("127.0.0.1", port=int(sys.argv[1]), timeout=20)
registers = master.read_holding_registers(0, count=32, slave=1).registers
for block in struct.iter_unpack(">ffHHHH", struct.pack(">32H", *registers)):
    print(*block[:4], end="; ")
`

func TestModbusMastersSeeOnlyGoodReplies(t *testing.T) {
	testtool.Program(t, "mbpoll")
	python, s := testtool.Python(t, "pymodbus"), newPublishedSite(t)
	publisher := s.start("--modbus", ":"+s.modbusPort)
	testtool.Eventually(t, "pymodbus reads every block", func() bool {
		out, _ := exec.CommandContext(t.Context(), python, "-c", readWithPymodbus, s.modbusPort).Output()
		return regexp.MustCompile(`^\S+ 45.0000038\d* 1 0; \S+ 300.00003\d* 4 0; 0.0 150.0 4 0; nan nan 0 1; $`).Match(out)
	})
	for args, want := range map[string]string{"-r 0 -c 2": "Illegal data address", "-r 2 -c 6": "Illegal data address", "-r 32": "Illegal data address", "-a 2 -r 0 -c 8": "Illegal data address", "-r 4 1": "Illegal function"} {
		if got := s.mbpoll(args); !strings.Contains(got, want) {
			t.Errorf("mbpoll %s gave %s", args, got)
		}
	}

	send(t, syscall.SIGHUP, publisher)
	s.run(s.admin, 0, "inventory", "set", `{id="t1"}`, "region=south")
	s.awaitBlock(8, "450 4 0")
	s.awaitBlock(16, "-nan 0 6")
	s.ask("regions", "sum(oil) by (region) > 1000")
	s.awaitBlock(8, "450 2 0")
	s.run(s.admin, 0, "question", "remove", "exact")
	s.awaitBlock(24, "-nan 0 5")
	if out, err := s.publisher("--modbus", ":1", "--check").CombinedOutput(); err == nil || !strings.Contains(string(out), "points.csv: line 4: the question regions has no group") {
		t.Errorf("--check said %s", out)
	}
	testtool.Eventually(t, "a new publisher refuses the missing question", func() bool {
		out, _ := s.publisher("--modbus", ":"+s.modbusPort).CombinedOutput()
		return strings.Contains(string(out), `points.csv: line 5: there is no standing question named "exact"`)
	})

	s.run(s.admin, 0, "token", "revoke", "scada")
	s.awaitBlock(8, "-nan 0 4")
	s.save("token", string(s.run(s.admin, 0, "token", "add", "scada")))
	s.awaitBlock(8, "450 2 0")

	send(t, syscall.SIGSTOP, s.servers...)
	s.awaitBlock(8, "-nan 0 3")
	send(t, syscall.SIGCONT, s.servers[1:]...)
	s.awaitBlock(8, "450 2 0")
	testtool.Must(t, cmp.Or(publisher.Process.Signal(syscall.SIGTERM), publisher.Wait()))
}

// subscribe returns all that a new subscriber has got so far.
func (m *mosquitto) subscribe() (heard func() string) {
	log := testtool.MustGet(os.CreateTemp(m.dir, "heard"))
	m.t.Cleanup(func() { _ = log.Close() })
	subscriber := m.command("mosquitto_sub", "-h", "127.0.0.1", "-p", fmt.Sprint(m.port), "-t", "grid/#", "-q", "1", "--retain-as-published", "-V", "5", "-F", "%q%r %t %p")
	subscriber.Stdout = log
	m.launch(subscriber)
	return func() string { return string(testtool.MustGet(os.ReadFile(log.Name()))) }
}

func TestSubscribersSeeOnlyGoodReplies(t *testing.T) {
	m := newMosquitto(t)
	testtool.Program(t, "openssl")
	testtool.Program(t, "mbpoll")
	m.run(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=b -addext subjectAltName=IP:127.0.0.1 -keyout broker.key -out broker.crt
		mosquitto_passwd -b -c passwords ann sesame
		mkdir -p mqtt/127.0.0.1; echo sesame >mqtt/127.0.0.1/ann.password; cp broker.crt mqtt/127.0.0.1/ca.pem`)
	secured := fmt.Sprintf("listener %d 127.0.0.1\ncertfile broker.crt\nkeyfile broker.key\npassword_file passwords\n", m.port+1)
	m.start(secured)
	s, heard := newPublishedSite(t), m.subscribe()
	publisher := s.start("--mqtt", fmt.Sprintf("mqtt://127.0.0.1:%d/grid?user=ann", m.port+1), "--device-dir", m.dir, "--modbus", ":"+s.modbusPort)
	await := func(line string) {
		t.Helper()
		before := len(heard())
		testtool.Eventually(t, "a subscriber gets "+line, func() bool { return regexp.MustCompile("(?m)^00 " + line).MatchString(heard()[before:]) })
	}
	const south = `grid/regions/south {"question":"regions","group":"south","state":`
	const good = south + `"holds","verdict":"yes","low":[-.e\d]+,"high":300[.\d]*,"age_ms":\d+,"expires_ms":\d{13},`
	await(good)
	await(`grid/exact {"question":"exact","state":"unknown","cause":"refused","low":null,"high":null}`)

	// The broker returns to a publisher whose last good replies have gone stale meanwhile.
	crash(m.Cmd)
	send(t, syscall.SIGSTOP, s.servers...)
	s.awaitBlock(8, "-nan 0 3")
	m.start(secured)
	heard = m.subscribe()
	if await(south + `"unknown","cause":"no_server","low":null`); strings.Contains(heard(), "expires_ms") {
		t.Errorf("old messages came after the outage:\n%s", heard())
	}
	send(t, syscall.SIGCONT, s.servers...)
	await(good)

	const will = `grid {"state":"unknown","cause":"stopped","low":null,"high":null}`
	send(t, syscall.SIGSTOP, publisher)
	await(will)
	send(t, syscall.SIGCONT, publisher)
	await(good)
	testtool.Must(t, cmp.Or(publisher.Process.Signal(syscall.SIGTERM), publisher.Wait()))
	testtool.Eventually(t, "its last words come", func() bool {
		return strings.Contains(heard(), south+`"unknown","cause":"stopped"`) && strings.HasSuffix(heard(), will+"\n")
	})
}
