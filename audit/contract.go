package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

// A contract tests the fixed names of the HTTP API and the command line on a healthy site.
type contract struct {
	site
	tested int
	broken []error
}

func contractCommand(args []string) error {
	flags := flag.NewFlagSet("contract", flag.ExitOnError)
	var c contract
	c.addFlags(flags)
	quantity := flags.String("quantity", "load", "a quantity that the site measures")
	program := flags.String("bracket", "bracket", "the program to test")
	field := flags.String("field", "", "URL of the totals of 'bracket up', to test those too")
	if err := errors.Join(flags.Parse(args), c.connect()); err != nil {
		return err
	}
	for server := 1; server <= len(c.urls); server++ {
		c.testQueries(server, *quantity)
		c.testPaths(server, *quantity)
	}
	c.testCommands(*program, *quantity)
	if *field != "" {
		totals := site{urls: []string{*field}, client: http.DefaultClient}
		_, body, err := totals.call(1, http.MethodGet, "", nil, 5*time.Second)
		c.expect(err == nil && hasFields(body, "sensor_cost station_cost probes pushes vouches signals bytes"), "%s gave %s %v", *field, body, err)
	}
	fmt.Printf("%d of %d tests of the contract passed\n", c.tested-len(c.broken), c.tested)
	return errors.Join(c.broken...)
}

func (c *contract) expect(holds bool, format string, args ...any) {
	if c.tested++; !holds {
		c.broken = append(c.broken, fmt.Errorf(format, args...))
	}
}

func hasFields(body []byte, names string) bool {
	var fields map[string]any
	has := json.Unmarshal(body, &fields) == nil
	for name := range strings.FieldsSeq(names) {
		has = has && fields[name] != nil
	}
	return has
}

const replyFields = "status low high unit sensors unreachable probed version"

// A queryTest with no code expects a reply.
type queryTest struct{ body, code string }

func (t queryTest) accepts(status int, body []byte) bool {
	if t.code == "" {
		return status == http.StatusOK && hasFields(body, replyFields)
	}
	return status == http.StatusBadRequest && hasFields(body, "error code") && strings.Contains(string(body), `"`+t.code+`"`)
}

func (c *contract) testQueries(server int, quantity string) {
	ask := func(query, rest string) string { return fmt.Sprintf(`{"query":%q,%s}`, query, rest) }
	const usual = `"accuracy":1e18,"deadline_ms":1000`
	sum := "sum(" + quantity + ")"
	tests := []queryTest{
		{ask(sum, usual), ""},
		{ask(strings.ToUpper(sum), usual), ""},
		{ask("avg("+quantity+`{station=~".*", id!=""})`, usual), ""},
		{ask(sum, `"accuracy":0,"deadline_ms":20`), ""},
		{ask(sum, `"accuracy":1e18,"deadline_ms":60000`), ""},
		{ask(sum, `"accuracy":1,"deadline_ms":19`), "bad_deadline"},
		{ask(sum, `"accuracy":1,"deadline_ms":60001`), "bad_deadline"},
		{ask(sum, `"accuracy":1`), "bad_deadline"},
		{ask(sum, `"deadline_ms":100`), "bad_accuracy"},
		{ask(sum, `"accuracy":-1,"deadline_ms":100`), "bad_accuracy"},
		{ask(sum+" > 1", usual), "bad_accuracy"},
		{ask(sum, usual+`,"list":true`), "bad_list"},
		{ask(sum, usual+`,"sampled_after":"yesterday"`), "bad_sampled_after"},
		{ask(sum, usual+`,"colour":1`), "unknown_field"},
		{ask(sum, usual+`,"explain":"yes"`), "wrong_type"},
		{ask("sum("+quantity, usual), "malformed_query"},
		{ask("count("+quantity+")", usual), "malformed_query"},
		{ask("sum(no_such_quantity)", usual), "unknown_quantity"},
		{ask("sum("+quantity+`{no_such_label="1"})`, usual), "unknown_label"},
		{ask("sum("+quantity+`{id="no such sensor"})`, usual), "no_match"},
		{"{", "bad_json"},
	}
	c.testStream(server, tests)
	for _, test := range append(tests, queryTest{ask(strings.Repeat(" ", 70_000)+sum, usual), "body_too_large"}) {
		status, got, err := c.call(server, http.MethodPost, "/v1/query", []byte(test.body), 5*time.Second)
		c.expect(test.accepts(status, got), "server %d: %.120s gave %d %.200s %v; want code %q", server, test.body, status, got, err, test.code)
	}
}

// testStream sends all the queries on one request. Each must get one line, which says what /v1/query would.
func (c *contract) testStream(server int, tests []queryTest) {
	var lines []byte
	for i, test := range tests {
		lines = fmt.Appendf(lines, "%d 0 %s\n", i+1, test.body)
	}
	_, got, err := c.call(server, http.MethodPost, "/v1/stream", lines, 5*time.Second)
	c.expect(err == nil, "server %d: the stream did not end: %v", server, err)
	for i, test := range tests {
		found := regexp.MustCompile(fmt.Sprintf(`(?m)^%d (\d+) (.*)$`, i+1)).FindAllSubmatch(got, -1)
		holds := len(found) == 1 && test.accepts(int(numberOr(string(found[0][1]), 0)), found[0][2])
		c.expect(holds, "server %d: on a stream, %.120s gave %.200s; want code %q", server, test.body, found, test.code)
	}
}

func (c *contract) testPaths(server int, quantity string) {
	anonymous := c.site
	anonymous.token = ""
	withoutToken := http.StatusOK
	if c.token != "" {
		withoutToken = http.StatusUnauthorized
	}
	for _, test := range []struct {
		as      *site
		path    string
		status  int
		pattern string
	}{
		{&anonymous, "/healthz", http.StatusOK, ""},
		{&anonymous, "/readyz", http.StatusOK, ""},
		{&anonymous, "/", http.StatusOK, "(?i)<html"},
		{&anonymous, "/v1/status", withoutToken, ""},
		{&anonymous, "/metrics", withoutToken, ""},
		{&c.site, "/metrics", http.StatusOK, `(?m)^# TYPE bracket_answers_total counter$`},
		{&c.site, "/openapi.json", http.StatusOK, `"/v1/query"`},
		{&c.site, "/v1/status", http.StatusOK, `"leader": ?[1-9]`},
		{&c.site, "/v1/catalog", http.StatusOK, `"` + quantity + `"`},
		{&c.site, "/v1/refusals?since=1h", http.StatusOK, `"causes"`},
		{&c.site, "/v1/query", http.StatusMethodNotAllowed, `"bad_method"`},
		{&c.site, "/v1/nothing", http.StatusNotFound, `"not_found"`},
		{&c.site, "/v1/watch?accuracy=1e18&every_ms=100&query=sum(" + quantity + ")", http.StatusOK, `(?s)event: reply.*event: heartbeat.*event: reply`},
	} {
		status, got, err := test.as.call(server, http.MethodGet, test.path, nil, time.Second)
		c.expect(status == test.status && regexp.MustCompile(test.pattern).Match(got), "server %d: %s gave %d %.200s %v", server, test.path, status, got, err)
	}
}

func (c *contract) testCommands(program, quantity string) {
	sum := "sum(" + quantity + ")"
	for _, test := range []struct {
		args   []string
		status int
	}{
		{[]string{sum, "--accuracy", "1e18"}, 0},
		{[]string{sum + " > 1e18"}, 0},
		{[]string{sum, "--accuracy", "0", "--deadline", "20ms"}, 3},
		{[]string{"sum(no_such_quantity)", "--accuracy", "1"}, 1},
		{[]string{sum, "--no-such-flag"}, 2},
	} {
		args := append([]string{"query", "--json", "--server", c.addresses}, test.args...)
		if c.ca != "" {
			args = append(args, "--ca", c.ca)
		}
		command := exec.Command(program, args...)
		out, err := command.Output()
		printsReply := test.status == 0 || test.status == 3
		c.expect(command.ProcessState.ExitCode() == test.status && hasFields(out, "status") == printsReply,
			"%v gave %.200s %v; want exit status %d", args, out, err, test.status)
	}
}
