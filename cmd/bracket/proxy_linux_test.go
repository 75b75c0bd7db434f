package main

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// proxiedSite is three servers under TLS, and a proxy. Its questions are answered from the sensors' limits, and so at once.
type proxiedSite struct {
	*auditedSite
	proxy   string
	process *exec.Cmd
	web     *http.Transport
}

const quickQuestion = `{"query": "sum(oil)", "accuracy": 5000, "deadline_ms": 20000}`

func newProxiedSite(t testing.TB) *proxiedSite {
	s := &proxiedSite{auditedSite: newAuditedSite(t)}
	address := fmt.Sprint("127.0.0.1:", s.port+90)
	s.process = program(t, "proxy", "--listen", address, "--ca", "site/admin/ca.pem", "--server", s.address(0, 0)+","+s.address(1, 0)+","+s.address(2, 0))
	s.process.Env = append(s.process.Env, "BRACKET_TOKEN="+s.admin) // which it must lend to nobody
	testtool.Must(t, s.process.Start())
	t.Cleanup(func() { crash(s.process) })
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testtool.MustGet(os.ReadFile("site/admin/ca.pem")))
	s.proxy, s.web = "http://"+address, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	t.Cleanup(s.web.CloseIdleConnections)
	s.awaitAnswer(s.admin)
	return s
}

func (s *proxiedSite) awaitAnswer(token string) {
	s.t.Helper()
	testtool.Eventually(s.t, "the proxy answers", func() bool { return strings.Contains(s.post(s.proxy+"/v1/query", token, quickQuestion), `"answer"`) })
}

// post returns the status, the headers that a program acts on, and the body.
func (s *proxiedSite) post(url, token, body string, headers ...string) string {
	request := testtool.MustGet(http.NewRequestWithContext(s.t.Context(), http.MethodPost, url, strings.NewReader(body)))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := s.web.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s %s %s", response.StatusCode, response.Header.Get("Content-Type"), response.Header.Get("WWW-Authenticate"), text)
}

func (s *proxiedSite) signal(signal syscall.Signal, servers ...int) {
	for _, i := range servers {
		testtool.Must(s.t, s.servers[i].Process.Signal(signal))
	}
}

func (s *proxiedSite) script(name string, args ...string) *exec.Cmd {
	script := exec.CommandContext(s.t.Context(), testtool.Program(s.t, name), args...)
	script.Env, script.Stderr = append(os.Environ(), "BRACKET_TOKEN="+s.admin), s.t.Output()
	return script
}

func TestProxySaysWhatAServerSays(t *testing.T) {
	s := newProxiedSite(t)
	passing := regexp.MustCompile(`"(id|instant_ms|version)":[^,]*`)
	for _, c := range []struct{ token, parameters, body, origin string }{
		{s.admin, "", quickQuestion, ""},
		{s.admin, "", `{"query": "max(oil) by (region)", "accuracy": 150, "deadline_ms": 20000.0, "explain": true, "list": true}`, ""},
		{s.admin, "", `{"query": "sum(oil) > 9000", "deadline_ms": 20000}`, ""},
		{s.admin, "", `{"query": "sum(oil)", "deadline_ms": 20000}`, ""},
		{s.admin, "", `{"query": "sum(oli)", "accuracy": 1, "deadline_ms": 20000}`, ""},
		{s.admin, "", `{"query": "sum(oil)", "accuracy": 1}`, ""},
		{s.admin, "", `{"query": "sum(oil)", "accuracy": 1, "deadline_ms": 200, "spent_ms": 201}`, ""},
		{s.admin, "", `{"query": "sum(oil)", "width": 1}`, ""},
		{s.admin, "", `{"query": `, ""},
		{s.admin, "", strings.Repeat(" ", 70_000), ""},
		{s.admin, "?hurry=true", quickQuestion, ""},
		{s.admin, "", quickQuestion, "https://other.test"},
		{"wrong", "", quickQuestion, ""},
		{"", "", quickQuestion, ""},
	} {
		ask := func(base string) string {
			return passing.ReplaceAllString(s.post(base+"/v1/query"+c.parameters, c.token, c.body, "Origin", c.origin), "$1")
		}
		var direct, proxied string
		// On a busy machine, either may meet an election.
		for limit := time.Now().Add(30 * time.Second); direct == "" || direct != proxied; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(limit) {
				t.Fatalf("%.100s\nthe server: %s\nthe proxy:  %s", c.body, direct, proxied)
			}
			direct, proxied = ask("https://"+s.address(0, 0)), ask(s.proxy)
		}
	}
	if got := s.post(s.proxy+"/v1/query", s.admin, quickQuestion, "Host", "rebound.test"); !strings.Contains(got, "bad_host") {
		t.Errorf("under another name, got %s", got)
	}

	ann := strings.TrimSpace(string(s.run(s.admin, 0, "token", "add", "ann", "--role", "reader")))
	s.awaitAnswer(ann)
	s.run(s.admin, 0, "token", "revoke", "ann")
	testtool.Eventually(t, "the revoked token is denied", func() bool { return strings.HasPrefix(s.post(s.proxy+"/v1/query", ann, quickQuestion), "401") })
	s.awaitAnswer(s.admin)

	s.signal(syscall.SIGSTOP, 0, 1, 2)
	got := s.post(s.proxy+"/v1/query", s.admin, strings.Replace(quickQuestion, "20000", "200", 1))
	if !strings.HasPrefix(got, "200") || !strings.Contains(got, `"reason":"no_server"`) || !strings.Contains(got, `"low":null,"high":null`) {
		t.Errorf("with every server paused, got %s", got)
	}
	testtool.Must(t, cmp.Or(s.process.Process.Signal(syscall.SIGTERM), s.process.Wait()))
}

// One of the three servers is the question's home. Only BenchmarkProxyWithAServerPaused judges the time that a move takes.
func TestManualsScriptsOutliveEachServersPause(t *testing.T) {
	manual, scripts := string(testtool.MustGet(os.ReadFile("../../docs/tasks/ask-from-any-language.md"))), testtool.MustGet(filepath.Abs("testdata/scripts"))
	for _, name := range []string{"curl", "node", "java"} {
		testtool.Program(t, name)
	}
	s := newProxiedSite(t)
	manual = strings.NewReplacer("http://127.0.0.1:7399", s.proxy, "sum(load)", "sum(oil)", ": 200", ": 20000").Replace(manual)
	runners := map[string][2]string{"sh": {"sh", "ask.sh"}, "js": {"node", "ask.mjs"}, "java": {"java", "Ask.java"}}
	blocks := regexp.MustCompile("(?s)```(sh|js|java)\n(.*?)```").FindAllStringSubmatch(manual, -1)
	if len(blocks) != len(runners) {
		t.Fatalf("the manual has %d scripts", len(blocks))
	}
	for paused := range s.servers {
		s.signal(syscall.SIGSTOP, paused)
		for _, block := range blocks {
			runner := runners[block[1]]
			testtool.Must(t, os.WriteFile(runner[1], []byte(block[2]), 0o600))
			if reply, err := s.script(runner[0], runner[1]).Output(); err != nil || !strings.Contains(string(reply), `"high":450`) {
				t.Errorf("with server %d paused, %s got %s, %v", paused+1, runner[1], reply, err)
			}
		}
		s.signal(syscall.SIGCONT, paused)
	}
	if found, err := s.script("java", scripts+"/Trust.java", "site/admin/ca.crt").Output(); string(found) != "1\n" {
		t.Errorf("Java read %q from ca.crt: %v", found, err)
	}
}

// BenchmarkProxyDelay asks a server and the proxy by turns, on kept connections, and reports how much longer the proxy took.
func BenchmarkProxyDelay(b *testing.B) {
	s := newProxiedSite(b)
	for _, pause := range []time.Duration{0, 5 * time.Millisecond} {
		b.Run(fmt.Sprint("pause=", pause), func(b *testing.B) {
			var direct, proxied []time.Duration
			timed := func(base string, n int) time.Duration {
				time.Sleep(pause)
				began := time.Now()
				// The questions have their homes on all the servers, since the leader may be quicker than the others.
				if got := s.post(base+"/v1/query", s.admin, fmt.Sprintf(`{"query": "count(oil > %d)", "accuracy": 5, "deadline_ms": 200}`, n%100)); !strings.Contains(got, `"answer"`) {
					b.Error(got)
				}
				return time.Since(began)
			}
			for n := 0; b.Loop(); n++ {
				direct, proxied = append(direct, timed("https://"+s.address(n%3, 0), n)), append(proxied, timed(s.proxy, n))
			}
			slices.Sort(direct)
			slices.Sort(proxied)
			for _, percent := range []int{50, 99} {
				i := len(direct) * percent / 100
				b.ReportMetric(direct[i].Seconds()*1e3, fmt.Sprintf("direct-p%d-ms", percent))
				b.ReportMetric((proxied[i]-direct[i]).Seconds()*1e3, fmt.Sprintf("added-p%d-ms", percent))
			}
		})
	}
}

// BenchmarkProxyWithAServerPaused pauses each server for 2 s, while a script asks with deadlines of 200 ms.
func BenchmarkProxyWithAServerPaused(b *testing.B) {
	const queries = 1000
	scripts := testtool.MustGet(filepath.Abs("testdata/scripts"))
	s := newProxiedSite(b)
	for runner, file := range map[string]string{"node": "repeat.mjs", "java": "Repeat.java"} {
		b.Run(runner, func(b *testing.B) {
			lost := 0
			for b.Loop() {
				script := s.script(runner, filepath.Join(scripts, file), s.proxy+"/v1/query", strconv.Itoa(queries))
				lines := bufio.NewScanner(testtool.MustGet(script.StdoutPipe()))
				testtool.Must(b, script.Start())
				lines.Scan()
				for paused := range s.servers {
					time.Sleep(time.Second)
					s.signal(syscall.SIGSTOP, paused)
					time.Sleep(2 * time.Second)
					s.signal(syscall.SIGCONT, paused)
				}
				lines.Scan()
				lost += testtool.MustGet(strconv.Atoi(lines.Text()))
				testtool.Must(b, script.Wait())
			}
			b.ReportMetric(float64(lost), "lost")
			b.ReportMetric(float64(queries*b.N), "asked")
		})
	}
}
