package main

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/testkit/testtool"
)

// auditedSite is three servers under TLS, whose logs are JSON.
type auditedSite struct {
	*meterSite
	admin string
}

func newAuditedSite(t testing.TB) *auditedSite {
	s := &auditedSite{meterSite: newMeterSite(t, 0, 0)}
	t.Chdir(s.dir)
	testtool.Must(t, os.WriteFile("sensors.csv", []byte("id,quantity,min,max,region,feeder\nt1,oil,0,150,north,17\nt2,oil,0,150,south,18\nt3,oil,0,150,south,19\n"), 0o600))
	testtool.Must(t, program(t, "credentials", "init", "site", "--server", "server-1=127.0.0.1", "--server", "server-2=127.0.0.1", "--server", "server-3=127.0.0.1", "--field", "yard=default").Run())
	s.admin = strings.TrimSpace(string(testtool.MustGet(os.ReadFile("site/admin/token"))))
	for i := range 3 {
		server := program(t, "server", "--id", fmt.Sprint(i+1), "--data", fmt.Sprint("data-", i), "--credentials", fmt.Sprint("site/server-", i+1), "--inventory", "sensors.csv", "--log-format", "json",
			"--http", s.address(i, 0), "--field", s.address(i, 1), "--peers", fmt.Sprintf("1=%s,2=%s,3=%s", s.address(0, 2), s.address(1, 2), s.address(2, 2)))
		log := testtool.MustGet(os.Create(fmt.Sprint("log-", i)))
		server.Stderr = log
		testtool.Must(t, server.Start())
		t.Cleanup(func() { crash(server); _ = log.Close() })
		s.servers = append(s.servers, server)
	}
	testtool.Eventually(t, "the cluster is founded", func() bool { return program(t, "found", "--data", "data-0").Run() == nil })
	for i := range 3 {
		testtool.Eventually(t, "each server is ready", func() bool { return s.get(i, "/readyz", s.admin) == "ready\n" })
	}
	return s
}

func (s *auditedSite) command(token string, servers []int, args ...string) *exec.Cmd {
	var addresses []string
	for _, i := range servers {
		addresses = append(addresses, s.address(i, 0))
	}
	return program(s.t, append(args, "--server", strings.Join(addresses, ","), "--ca", "site/admin/ca.pem", "--token", token)...)
}

// run repeats a command until it is done, though perhaps not confirmed.
func (s *auditedSite) run(token string, server int, args ...string) (output []byte) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprint(args, " is done"), func() bool {
		command := s.command(token, []int{server}, args...)
		output, _ = command.Output()
		return command.ProcessState.Success() || command.ProcessState.ExitCode() == int(cli.FellShort)
	})
	return output
}

func (s *auditedSite) get(server int, path, token string) string {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testtool.MustGet(os.ReadFile("site/admin/ca.pem")))
	request := testtool.MustGet(http.NewRequestWithContext(s.t.Context(), http.MethodGet, "https://"+s.address(server, 0)+path, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return ""
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// summaries names each entry by its caller and its first change.
func summaries(t *testing.T, output []byte) (all []string) {
	t.Helper()
	var result trail.Result
	testtool.Must(t, json.Unmarshal(output, &result))
	for _, e := range result.Entries {
		c := e.Changes[0]
		all = append(all, fmt.Sprintf("%s@%s %s %s %s>%s", e.By, e.Address, c.Name, c.Field, c.Old, c.New))
	}
	return all
}

func TestAuditTrailOutlivesTheLeader(t *testing.T) {
	s := newAuditedSite(t)
	var status struct{ Leader int }
	testtool.Must(t, json.Unmarshal(s.run(s.admin, 0, "status", "--json"), &status))
	leader, second, third := status.Leader-1, status.Leader%3, (status.Leader+1)%3
	following := s.command(s.admin, []int{leader, second, third}, "audit", "--follow", "--json")
	lines := bufio.NewScanner(testtool.MustGet(following.StdoutPipe()))
	testtool.Must(t, following.Start())
	t.Cleanup(func() { crash(following) })

	op9 := strings.TrimSpace(string(s.run(s.admin, second, "token", "add", "op9", "--role", "operator", "--scope", `{region="north"}`)))
	s.run(op9, second, "inventory", "set", `{id="t1"}`, "feeder=18")
	s.run(s.admin, leader, "inventory", "set", `{id="t2"}`, "feeder=19")
	crash(s.servers[leader])
	s.run(op9, third, "sensor", "out", "t1", "--reason", "mine is "+op9)
	s.run(s.admin, second, "member", "remove", fmt.Sprint(leader+1))

	want := []string{
		"--inventory@ site level 1>3", "admin@127.0.0.1 op9 budget >0", "op9@127.0.0.1 t1 feeder 17>18", "admin@127.0.0.1 t2 feeder 18>19",
		"op9@127.0.0.1 t1 out_of_service >mine is bracket_***", fmt.Sprintf("admin@127.0.0.1 %d address %s>", leader+1, s.address(leader, 2)),
	}
	expect := func(what string, got []string, which ...int) {
		t.Helper()
		if !slices.EqualFunc(got, which, func(summary string, i int) bool { return summary == want[i] }) {
			t.Errorf("%s shows %q, want %v of %q", what, got, which, want)
		}
	}
	for _, server := range []int{second, third} {
		expect("a survivor", summaries(t, s.run(s.admin, server, "audit", "--json", "--since", "7d")), 0, 1, 2, 3, 4, 5)
	}
	expect("--by", summaries(t, s.run(s.admin, third, "audit", "--json", "--by", "op9")), 2, 4)
	expect("--sensor", summaries(t, s.run(s.admin, third, "audit", "--json", "--sensor", "t2"))[1:], 3)
	expect("an operator's search", summaries(t, s.run(op9, third, "audit", "--json"))[1:], 2, 4)
	if text := string(s.run(s.admin, third, "audit", "--sensor", "t1")); !strings.Contains(text, "op9 from 127.0.0.1  POST /v1/inventory/set") || !strings.Contains(text, `sensor t1 feeder: "17" -> "18"`) {
		t.Errorf("the text is %s", text)
	}
	var followed []string
	for len(followed) < len(want) && lines.Scan() {
		followed = append(followed, summaries(t, lines.Bytes())...)
	}
	expect("--follow", followed, 0, 1, 2, 3, 4, 5)
	s.checkDenials(second, op9)
}

func (s *auditedSite) checkDenials(server int, op9 string) {
	add := func(args ...string) string {
		return strings.TrimSpace(string(s.run(s.admin, server, append([]string{"token", "add"}, args...)...)))
	}
	reader, brief := add("wall"), add("brief", "--expires", "1ms")
	_ = s.command(op9, []int{server}, "inventory", "set", `{id="t2"}`, "feeder=17").Run() // Only the leader knows the scope.
	s.run(s.admin, server, "token", "revoke", "op9")
	for _, token := range []string{"", "wrong", "wrong", reader, brief, op9} {
		testtool.Eventually(s.t, "the request is denied", func() bool {
			said := s.get(server, "/v1/audit", token)
			return strings.Contains(said, `"unauthorized"`) || strings.Contains(said, `"forbidden"`)
		})
	}
	for reason, count := range map[string]int{"no_token": 1, "unknown_token": 2, "forbidden": 2, "expired_token": 1, "revoked_token": 1} {
		testtool.Eventually(s.t, reason+" is counted and logged", func() bool {
			return strings.Contains(s.get(server, "/metrics", s.admin), fmt.Sprintf("bracket_denied_total{reason=%q} %d\n", reason, count)) &&
				strings.Contains(string(testtool.MustGet(os.ReadFile(fmt.Sprint("log-", server)))), fmt.Sprintf(`"msg":"denied a request","reason":%q`, reason))
		})
	}
	written := s.get(server, "/v1/audit", s.admin)
	crash(s.servers...)
	for _, name := range testtool.MustGet(filepath.Glob("log-*")) {
		written += string(testtool.MustGet(os.ReadFile(name)))
	}
	for line := range strings.Lines(written) {
		if !json.Valid([]byte(line)) {
			s.t.Errorf("this line is not JSON: %s", line)
		}
	}
	for _, secret := range []string{s.admin, op9, reader, brief} {
		if strings.Contains(written, secret) || strings.Contains(written, fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))) {
			s.t.Errorf("a secret, or its hash, was written: %s", written)
		}
	}
}

// The filter is that of docs/access.md. logger stands for the journal, which passes a service's lines to rsyslog.
func TestRsyslogPicksOutTheDenials(t *testing.T) {
	rsyslogd, logger, s := testtool.Program(t, "rsyslogd"), testtool.Program(t, "logger"), newMeterSite(t, 0, 0)
	page := string(testtool.MustGet(os.ReadFile("../../docs/access.md")))
	_, filter, _ := strings.Cut(page, "```rsyslog\n")
	filter, _, _ = strings.Cut(filter, "```")
	t.Chdir(s.dir)
	socket, kept := filepath.Join(s.dir, "log"), filepath.Join(s.dir, "access.log")
	testtool.Must(t, os.WriteFile("rsyslog.conf", fmt.Appendf(nil, "module(load=\"imuxsock\" SysSock.Use=\"off\")\ninput(type=\"imuxsock\" Socket=%q)\n%s",
		socket, strings.Replace(filter, "/var/log/bracket-access.log", kept, 1)), 0o600))
	start := func(process *exec.Cmd) {
		testtool.Must(t, process.Start())
		t.Cleanup(func() { crash(process) })
	}
	start(exec.CommandContext(t.Context(), rsyslogd, "-n", "-iNONE", "-f", filepath.Join(s.dir, "rsyslog.conf")))
	testtool.Eventually(t, "rsyslog listens", func() bool { _, err := os.Stat(socket); return err == nil })
	server := program(t, "server", "--data", "data", "--inventory", "sensors.csv", "--log-format", "json", "--http", s.address(0, 0), "--field", s.address(0, 1), "--peers", "1="+s.address(0, 2))
	passing := exec.CommandContext(t.Context(), logger, "--socket", socket, "--tag", "bracket")
	passing.Stdin = testtool.MustGet(server.StderrPipe())
	start(server)
	start(passing)

	request := testtool.MustGet(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+s.address(0, 0)+"/v1/audit", nil))
	request.Host = "elsewhere.example"
	var said map[string]string
	testtool.Eventually(t, "rsyslog has a change and a denial", func() bool {
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
		text, _ := os.ReadFile(kept)
		said = map[string]string{}
		for line := range strings.Lines(string(text)) {
			var message struct{ Msg, Operation string }
			if json.Unmarshal([]byte(line), &message) == nil {
				said[message.Msg] = message.Operation
			}
		}
		return len(said) >= 2
	})
	if len(said) != 2 || said["denied a request"] != "GET /v1/audit" || said["changed the registry"] != "PUT /v1/inventory" {
		t.Errorf("rsyslog kept %v", said)
	}
}
