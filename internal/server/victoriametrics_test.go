package server

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// What vmalert records is thrown away, so an alert that needed a record would never fire.
func TestVictoriaMetricsRaisesAnAlarmAndForgetsAVerdictThatIsUnknown(t *testing.T) {
	t.Parallel()
	store, rules := testtool.Program(t, "victoria-metrics"), testtool.Program(t, "vmalert")
	var raised atomic.Bool
	pager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if alerts, _ := io.ReadAll(r.Body); strings.HasSuffix(r.URL.Path, "/alerts") && strings.Contains(string(alerts), "BracketQuestionHolds") {
			raised.Store(true)
		}
	}))
	t.Cleanup(pager.Close)
	s, addresses := newSite(t, 1, false), freeAddresses(t, 2)
	run := func(program string, args ...string) {
		command := exec.CommandContext(t.Context(), program, args...)
		testtool.Must(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() }) // It is killed when the test ends.
	}
	config := filepath.Join(s.dir, "scrape.yml")
	testtool.Must(t, os.WriteFile(config, fmt.Appendf(nil, "scrape_configs: [{job_name: bracket, scrape_interval: 1s, static_configs: [{targets: [%q]}]}]", s.configs[1].HTTP), 0o600))
	run(store, "-promscrape.config", config, "-storageDataPath", t.TempDir(), "-httpListenAddr", addresses[0], "-memory.allowedBytes=100MB", "-search.latencyOffset=1s")
	run(rules, "-rule", alertRules, "-evaluationInterval=1s", "-httpListenAddr", addresses[1], "-external.url=http://"+addresses[1],
		"-datasource.url=http://"+addresses[0], "-notifier.url", pager.URL, "-remoteWrite.url", pager.URL)

	stopField := s.startField()
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) > 2", "every_ms": 200}`, nil)
	s.do(1, "PUT /v1/questions/calm", `{"query": "sum(load) > 10", "every_ms": 200}`, nil)
	testtool.Eventually(t, "the alarm is raised", raised.Load)
	const no = `bracket_question_yes{question="calm"} == 0`
	testtool.Eventually(t, "the other says no", func() bool { return hasSeries(addresses[0], no) })
	stopField()
	testtool.Eventually(t, "it no longer does", func() bool {
		return hasSeries(addresses[0], `bracket_question_answered{question="calm"} == 0 unless on () `+no)
	})
}
