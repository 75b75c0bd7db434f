package server

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// scrapedSite is a Prometheus that holds two minutes of scrapes of three servers, at which every group says no.
type scrapedSite struct {
	t       *testing.T
	address string
	end     int64
}

func newScrapedSite(t *testing.T, groups int) *scrapedSite {
	s, p := &site{t: t, dir: t.TempDir()}, &scrapedSite{t, freeAddresses(t, 1)[0], time.Now().Truncate(time.Hour).Unix() - 60}
	var page strings.Builder
	add := func(name, labels string, value float64) {
		for server := range 3 {
			for at := p.end - 120; at <= p.end; at += 5 {
				fmt.Fprintf(&page, "%s{job=\"bracket\",instance=\"%d\"%s} %g %d\n", name, server, labels, value, at)
			}
		}
	}
	add("up", "", 1)
	add("bracket_ready", "", 1)
	for name, value := range map[string]float64{"holds": 0, "yes": 0, "answered": 1, "reachable_yes": 0} {
		for group := range groups {
			add("bracket_question_"+name, fmt.Sprintf(`,question="q",group="%d"`, group), value)
		}
	}
	file, data := filepath.Join(s.dir, "scrapes"), t.TempDir()
	testtool.Must(t, os.WriteFile(file, []byte(page.String()+"# EOF\n"), 0o600))
	testtool.Must(t, exec.CommandContext(t.Context(), testtool.Program(t, "promtool"), "tsdb", "create-blocks-from", "openmetrics", file, data).Run())
	s.startProgram("prometheus", "", "--storage.tsdb.path", data, "--web.listen-address", p.address)
	testtool.Eventually(t, "Prometheus is ready", func() bool { return hasSeries(p.address, fmt.Sprint("up @ ", p.end)) })
	return p
}

func (p *scrapedSite) get(path string) string {
	request := testtool.MustGet(http.NewRequestWithContext(p.t.Context(), http.MethodGet, "http://"+p.address+path, nil))
	response, err := http.DefaultClient.Do(request)
	testtool.Must(p.t, err)
	defer response.Body.Close()
	body := testtool.MustGet(io.ReadAll(response.Body))
	if response.StatusCode != http.StatusOK {
		p.t.Fatalf("%s: %s", response.Status, body)
	}
	return string(body)
}

// work counts the allocations that a query takes. Prometheus's own count of samples misses the cost of timestamp().
// It is the least of several tries, since Prometheus also works in the background.
func (p *scrapedSite) work(query string) float64 {
	allocations := func() float64 {
		return testtool.MustGet(strconv.ParseFloat(regexp.MustCompile(`\ngo_memstats_mallocs_total (\S+)`).FindStringSubmatch(p.get("/metrics"))[1], 64))
	}
	least := math.Inf(1)
	for range 5 {
		before := allocations()
		p.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", p.end, url.QueryEscape("count("+query+")")))
		least = min(least, allocations()-before)
	}
	return least
}

func TestAlertRulesDoLittleMoreThanReadAQuietGroup(t *testing.T) {
	t.Parallel()
	_, rules, _ := strings.Cut(string(testtool.MustGet(os.ReadFile(alertRules))), "- name: bracket-questions")
	rules, _, _ = strings.Cut(rules, "- name: bracket-memory")
	p, work := newScrapedSite(t, 1000), 0.0
	for _, rule := range regexp.MustCompile(`(?s)expr: >-(.*?)\n {2,8}[^ ]`).FindAllStringSubmatch(rules, -1) {
		work += p.work(rule[1])
	}
	if times := work / p.work(`{question="q"}`); times < 0.5 || times > 1.5 {
		t.Errorf("the rules take %.1f times the work of reading each series once", times)
	}
}
