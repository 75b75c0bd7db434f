package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/server/httpapi"
)

const alertRules = "../../packaging/alerts.yml"

const prometheusConfig = `
global: {scrape_interval: 200ms, evaluation_interval: 200ms}
rule_files: [%q]
scrape_configs:
  - job_name: bracket
    scheme: https
    tls_config: {ca_file: %q}
    authorization: {credentials: %q}
    static_configs: [{targets: [%q]}]
`

func TestRulesAndMetricsPassPromtool(t *testing.T) {
	promtool := testtool.Program(t, "promtool")
	var page string
	newSite(t, 1, false).do(1, "GET /metrics", "", &page)
	for _, args := range [][]string{{"check", "rules", alertRules}, {"check", "metrics"}} {
		check := exec.CommandContext(t.Context(), promtool, args...)
		check.Stdin = strings.NewReader(page)
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}

func TestPrometheusScrapesWhatTheRulesNeed(t *testing.T) {
	t.Parallel()
	program := testtool.Program(t, "prometheus")
	s := newSite(t, 1, true)
	var issued httpapi.IssuedToken
	s.do(1, "POST /v1/tokens", `{"name":"prometheus"}`, &issued)
	rules, err := filepath.Abs(alertRules)
	testtool.Must(t, err)
	config, address := filepath.Join(s.dir, "prometheus.yml"), freeAddresses(t, 1)[0]
	authority := filepath.Join(s.authority.Folder(creds.AdminFolder), creds.AuthorityFile)
	testtool.Must(t, os.WriteFile(config, fmt.Appendf(nil, prometheusConfig, rules, authority, issued.Secret, s.configs[1].HTTP), 0o600))
	prometheus := exec.CommandContext(t.Context(), program,
		"--config.file", config, "--storage.tsdb.path", filepath.Join(s.dir, "tsdb"), "--web.listen-address", address)
	testtool.Must(t, prometheus.Start())
	t.Cleanup(func() { _ = prometheus.Wait() }) // It is killed when the test ends.

	text, err := os.ReadFile(rules)
	testtool.Must(t, err)
	// No field is running, so that alert must be on its way.
	wanted := append(regexp.MustCompile(`bracket_\w+`).FindAllString(string(text), -1), `ALERTS{alertname="BracketStationsMissing"}`)
	for _, series := range wanted {
		testtool.Eventually(t, "Prometheus has "+series, func() bool { return hasSeries(address, series) })
	}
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
