package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

const alertRules = "../../packaging/alerts.yml"

const prometheusConfig = `
global: {scrape_interval: 200ms, evaluation_interval: 200ms}
rule_files: [%q]
alerting: {alertmanagers: [{static_configs: [{targets: [%q]}]}]}
scrape_configs:
  - job_name: bracket
    scheme: https
    honor_labels: %t
    tls_config: {ca_file: %q}
    authorization: {credentials: %q}
    static_configs: [{targets: [%q], labels: {%s}}]
`

// scrapeJob is what differs between sites. The zero value is the job that the last release's manual gave.
type scrapeJob struct {
	honorLabels  bool
	targetLabels string
}

func TestRulesAndMetricsPassPromtool(t *testing.T) {
	promtool := testtool.Program(t, "promtool")
	var page string
	s := newSite(t, 1, false)
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) > 10"}`, nil)
	s.do(1, "GET /metrics", "", &page)
	for _, args := range [][]string{{"check", "rules", alertRules}, {"test", "rules", "../../packaging/testdata/alerts_test.yml"}, {"check", "metrics"}} {
		check := exec.CommandContext(t.Context(), promtool, args...)
		check.Stdin = strings.NewReader(page)
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}

// startPrometheus returns its address. It scrapes server 1, and sends alerts to the address given.
func (s *site) startPrometheus(alertmanager string, job scrapeJob) string {
	var issued admin.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"prometheus"}`, &issued)
	address, authority := freeAddresses(s.t, 1)[0], filepath.Join(s.authority.Folder(creds.AdminFolder), creds.AuthorityFile)
	config := fmt.Sprintf(prometheusConfig, testtool.MustGet(filepath.Abs(alertRules)), alertmanager,
		job.honorLabels, authority, issued.Secret, s.configs[1].HTTP, job.targetLabels)
	s.startProgram("prometheus", config, "--storage.tsdb.path", s.t.TempDir(), "--web.listen-address", address)
	return address
}

func (s *site) startProgram(name, config string, args ...string) {
	file := filepath.Join(s.dir, name+".yml")
	testtool.Must(s.t, os.WriteFile(file, []byte(config), 0o600))
	program := exec.CommandContext(s.t.Context(), testtool.Program(s.t, name), append(args, "--config.file", file)...)
	testtool.Must(s.t, program.Start())
	s.t.Cleanup(func() { _ = program.Wait() }) // It is killed when the test ends.
}

func TestPrometheusScrapesWhatTheRulesAndTheDashboardNeed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, true)
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) > 10", "labels": {"desk": "north"}}`, nil)
	address := s.startPrometheus(freeAddresses(t, 1)[0], scrapeJob{honorLabels: true})
	// No field is running, so that alert must be on its way.
	wanted := regexp.MustCompile(`bracket_\w+`).FindAllString(string(testtool.MustGet(os.ReadFile(alertRules))), -1)
	wanted = slices.DeleteFunc(wanted, func(name string) bool { return name == "bracket_question_ended" }) // That takes ten minutes.
	wanted = append(wanted, `ALERTS{alertname="BracketStationsMissing"}`, `ALERTS{alertname="BracketQuestionCannotTell",desk="north"}`)

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	testtool.Must(t, json.Unmarshal(testtool.MustGet(os.ReadFile("../../packaging/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$site", "", "$question", "busy", "$group", ".*", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			wanted = append(wanted, variables.Replace(target.Expr))
		}
	}
	needsVerdicts := regexp.MustCompile(`^bracket_question_(transitions|removed|alert_labels|alarm_low|alarm_high|others_clear)$`)
	await := func(withVerdicts bool) {
		for _, series := range wanted {
			if needsVerdicts.MatchString(series) == withVerdicts {
				testtool.Eventually(t, "Prometheus has "+series, func() bool { return hasSeries(address, series) })
			}
		}
	}
	await(false)
	s.startField()
	s.do(1, "PUT /v1/questions/idle", `{"query": "count(load > 2) > 0", "each": true}`, nil)
	s.do(1, "DELETE /v1/questions/busy", "", nil)
	await(true)
}

// alertmanagerConfig has the inhibition that Debian's package installs.
const alertmanagerConfig = `
inhibit_rules: [{source_match: {severity: critical}, target_match: {severity: warning}, equal: [alertname, cluster, service]}]
route:
  receiver: nobody
  routes:
    - {receiver: hook, matchers: [alertname=BracketQuestionHolds], group_by: [question], group_wait: 0s, group_interval: 200ms}
receivers:
  - name: nobody
  - {name: hook, webhook_configs: [{url: %q}]}
`

// startMonitoring returns Prometheus's address, and the latest notice that a webhook has had.
func (s *site) startMonitoring(job scrapeJob) (prometheus string, latest *atomic.Value) {
	latest = new(atomic.Value)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notice struct {
			Status       string
			CommonLabels struct{ Question, Team string }
		}
		if json.NewDecoder(r.Body).Decode(&notice) == nil {
			latest.Store(strings.TrimSpace(notice.CommonLabels.Question + " " + notice.Status + " " + notice.CommonLabels.Team))
		}
	}))
	s.t.Cleanup(hook.Close)
	alertmanager := freeAddresses(s.t, 1)[0]
	s.startProgram("prometheus-alertmanager", fmt.Sprintf(alertmanagerConfig, hook.URL),
		"--storage.path", s.t.TempDir(), "--web.listen-address", alertmanager, "--cluster.listen-address", "")
	return s.startPrometheus(alertmanager, job), latest
}

func TestAWarningReachesItsOwnTeamWhileAnotherAlarmIsCritical(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, true)
	_, latest := s.startMonitoring(scrapeJob{honorLabels: true, targetLabels: "team: platform"})
	s.startFieldWith(9)
	s.do(1, "PUT /v1/questions/grave", `{"query": "sum(load) > 10"}`, nil)
	testtool.Eventually(t, "the critical alarm is sent", func() bool { return latest.Load() == "grave firing" })
	s.do(1, "PUT /v1/questions/mild", `{"query": "sum(load) > 5", "severity": "warning", "labels": {"team": "dispatch"}}`, nil)
	testtool.Eventually(t, "the warning is sent", func() bool { return latest.Load() == "mild firing dispatch" })
}

func TestAnAlarmGoesFromASensorToAWebhookAndOnlyANoEndsIt(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, true)
	prometheus, latest := s.startMonitoring(scrapeJob{})
	shows := func(series string) {
		t.Helper()
		testtool.Eventually(t, "Prometheus has "+series, func() bool { return hasSeries(prometheus, series) })
	}
	const neverRaised, stillRaised = `absent_over_time(ALERTS{alertname="BracketQuestionHolds"}[1h])`, `ALERTS{alertname="BracketQuestionHolds"}`

	stop := s.startField()
	s.do(1, "PUT /v1/questions/busy", `{"query": "sum(load) > 10", "every_ms": 200, "for_ms": 1000}`, nil)
	shows(`bracket_question_holds == 0 and on () ` + neverRaised)
	stop()
	stop = s.startFieldWith(9)
	testtool.Eventually(t, "the alarm is raised", func() bool { return latest.Load() == "busy firing" })

	stop()
	shows(`max_over_time(bracket_question_answered[2s]) == 0 and on () ALERTS{alertname="BracketQuestionCannotTell"} and on () ` + stillRaised)
	s.stops[1]()
	shows(`max_over_time(up[2s]) == 0 and on () ` + stillRaised)
	s.start(1)
	shows(`min_over_time(bracket_ready[2s]) == 1 and on () ` + stillRaised)
	if got := latest.Load(); got != "busy firing" {
		t.Errorf("with no sensors, the webhook was told: %s", got)
	}
	s.startField()
	testtool.Eventually(t, "the alarm ends", func() bool { return latest.Load() == "busy resolved" })
}

func hasSeries(address, series string) bool {
	response, err := http.Get("http://" + address + "/api/v1/query?query=" + url.QueryEscape(series))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var body struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&body) == nil && len(body.Data.Result) > 0
}
