package api_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/testkit/uptest"
)

// described makes requests, and checks them and their responses against the server's own description.
type described struct {
	url     string
	router  routers.Router
	untried map[string]bool
}

func TestServerMatchesItsDescription(t *testing.T) {
	d := describe(t, uptest.Start(t, "--scale", "0.05").URLs[0])
	for _, question := range []string{
		`"query": "count(temperature > 95)", "accuracy": 5, "list": true`,
		`"query": "max(load) by (feeder)", "accuracy": 5, "list": true, "show": ["station"]`,
		`"query": "sum(load) by (feeder)", "accuracy": "2%", "max_age_ms": 5000`,
		`"query": "sum(load) by (feeder) > 100", "sampled_after": "now"`,
		`"query": "min(voltage{line=\"1\"})", "accuracy": 1, "explain": true, "timed": true`,
	} {
		d.call(t, 200, "POST /v1/query", `{"deadline_ms": 2000, `+question+`}`)
	}
	d.call(t, 400, "POST /v1/query", `{"query": "sum(nothing)", "accuracy": 1, "deadline_ms": 200}`)
	if lines := d.call(t, 200, "POST /v1/stream", `7 0 {"query": "max(load)", "accuracy": 1e9, "deadline_ms": 2000}`); !strings.HasPrefix(lines, "7 200 {") {
		t.Errorf("want a reply with its tag, got %s", lines)
	}

	d.call(t, 200, "PUT /v1/out-of-service/temperature-0", `{"reason": "under repair"}`)
	d.call(t, 200, "GET /v1/sensors?out_of_service=true&find=repair&limit=5", "")
	exact := `{"query": "sum(temperature)", "accuracy": 0, "deadline_ms": 2000`
	if reply := d.call(t, 200, "POST /v1/query", exact+`}`); !strings.Contains(reply, `"blockers"`) {
		t.Errorf("want a refusal with blockers, got %s", reply)
	}
	d.call(t, 200, "POST /v1/query", exact+`, "skip_out_of_service": true}`)
	d.call(t, 200, "DELETE /v1/out-of-service/temperature-0", "")
	d.call(t, 404, "DELETE /v1/out-of-service/nothing", "")

	d.call(t, 200, "POST /v1/tokens", `{"name": "scada", "priority": "high", "budget": 100}`)
	d.call(t, 200, "PUT /v1/roles/staff", `{"role": "reader"}`)
	for _, path := range []string{"/v1/roles", "/v1/me", "/v1/sign-in"} {
		d.call(t, 200, "GET "+path, "")
	}
	// The sandbox has no provider. The console's tests sign in at one.
	d.call(t, 404, "POST /v1/sign-in/browser", `{"redirect_uri": "https://one.example/", "state": "s", "code_challenge": "c"}`)
	d.call(t, 404, "POST /v1/sign-in/device", "")
	d.call(t, 404, "POST /v1/sign-in", `{"device_code": "d"}`)
	d.call(t, 400, "DELETE /v1/sign-in", "")
	d.call(t, 200, "PUT /v1/questions/hot", `{"query": "max(temperature) > 0", "every_ms": 100, "for_ms": 1, "severity": "info", "labels": {"desk": "north"}}`)
	testtool.Eventually(t, "it holds", func() bool { return strings.Contains(d.call(t, 200, "GET /v1/questions/hot", ""), `"holds"`) })
	d.call(t, 200, "GET /v1/questions/hot/summary?since=2s", "")
	d.call(t, 200, "GET /v1/questions/hot/summary?since=1h", "")
	d.call(t, 409, "POST /v1/questions/hot/acknowledge", `{"holds": [1]}`)
	d.call(t, 200, "POST /v1/questions/hot/acknowledge", "{}")
	for _, path := range []string{"/v1/costs", "/v1/questions", "/v1/status", "/v1/clocks", "/v1/catalog", "/v1/refusals?since=1h", "/v1/tokens", "/metrics", "/healthz", "/readyz"} {
		d.call(t, 200, "GET "+path, "")
	}
	id := regexp.MustCompile(`"id":"(.+?)"`).FindStringSubmatch(d.call(t, 200, "GET /v1/replies?status=refusal", ""))[1]
	d.call(t, 200, "GET /v1/replies/"+id, "")
	if events := d.call(t, 200, "GET /v1/watch?query=max(load)&accuracy=5%25&every_ms=100", ""); !strings.Contains(events, "event: reply") {
		t.Errorf("want a reply event, got %s", events)
	}
	d.call(t, 200, "PUT /v1/backup?dry_run=true", d.call(t, 200, "GET /v1/backup", ""))
	d.call(t, 200, "DELETE /v1/questions/hot", "")
	d.call(t, 200, "DELETE /v1/roles/staff", "")
	d.call(t, 200, "DELETE /v1/tokens/scada", "")
	d.call(t, 200, "GET /v1/inventory", "")
	d.call(t, 200, "PUT /v1/inventory?dry_run=true", "id,quantity,min,max\ntemperature-0,temperature,0,1\nnew,load,0,1\n")
	d.call(t, 200, "PATCH /v1/inventory", "id,feeder\ntemperature-0,18\n")
	d.call(t, 200, "POST /v1/inventory/set?new_value=true", `{"where": "{id=\"temperature-0\"}", "set": {"feeder": "19"}}`)
	d.call(t, 200, "POST /v1/groups/set", `{"label": "feeder", "value": "19", "numbers": {"capacity": 4500}}`)
	d.call(t, 200, "PATCH /v1/groups", "feeder,capacity\n19,4000\n")
	d.call(t, 200, "GET /v1/groups", "")
	d.call(t, 200, "PUT /v1/backup?dry_run=true", d.call(t, 200, "GET /v1/backup", ""))
	d.call(t, 200, "POST /v1/groups/remove", `{"label": "feeder", "value": "19"}`)
	d.call(t, 200, "GET /v1/audit?since=1h", "")
	d.call(t, 200, "POST /v1/processes/assign", `{"process": "yard", "stations": ["quarry"]}`)
	d.call(t, 409, "POST /v1/processes/assign", `{"process": "other", "stations": ["quarry"]}`)
	d.call(t, 200, "GET /v1/processes", "")
	d.call(t, 200, "POST /v1/processes/yard/stopped", "")
	d.call(t, 200, "POST /v1/processes/unassign", `{"stations": ["q*"]}`)
	d.call(t, 200, "PUT /v1/healing/hold", `{"for_ms": 60000, "reason": "a new disk"}`)
	d.call(t, 200, "GET /v1/status", "")
	d.call(t, 400, "PUT /v1/healing/hold", `{"for_ms": 60000, "reason": " "}`)
	d.call(t, 200, "DELETE /v1/healing/hold", "")
	d.call(t, 200, "GET /v1/level", "")
	d.call(t, 200, "PUT /v1/level", `{"level": 3}`)
	d.call(t, 400, "PUT /v1/servers/4", `{"address": "no port"}`)
	d.call(t, 200, "DELETE /v1/servers/3", "")
	if len(d.untried) > 0 {
		t.Errorf("these operations are described but not tested: %v", d.untried)
	}
}

func describe(t *testing.T, url string) *described {
	t.Helper()
	_, data := send(t, newRequest(t, url, "GET /openapi.json", ""))
	document, err := openapi3.NewLoader().LoadFromData([]byte(data))
	testtool.Must(t, err)
	document.Servers = nil
	d := &described{url: url, untried: map[string]bool{}}
	if d.router, err = legacy.NewRouter(document); err != nil { // This validates the document.
		t.Fatal(err)
	}
	for _, path := range document.Paths.Map() {
		for _, operation := range path.Operations() {
			d.untried[operation.OperationID] = true
		}
	}
	for _, schema := range document.Components.Schemas {
		forbidOtherFields(schema.Value)
	}
	openapi3filter.RegisterBodyDecoder("text/event-stream", openapi3filter.PlainBodyDecoder)
	return d
}

// forbidOtherFields makes a field that the description has missed fail the test.
func forbidOtherFields(schema *openapi3.Schema) {
	if schema.Items != nil {
		forbidOtherFields(schema.Items.Value)
	}
	for _, property := range schema.Properties {
		schema.WithoutAdditionalProperties()
		forbidOtherFields(property.Value)
	}
}

func (d *described) call(t *testing.T, wantStatus int, line, body string) string {
	t.Helper()
	input := &openapi3filter.RequestValidationInput{
		Request: newRequest(t, d.url, line, body),
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, SkipSettingDefaults: true},
	}
	var err error
	if input.Route, input.PathParams, err = d.router.FindRoute(input.Request); err != nil {
		t.Fatalf("%s: %v", line, err)
	}
	delete(d.untried, input.Route.Operation.OperationID)
	if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
		t.Errorf("%s: %.1000v", line, err)
	}
	output, text := send(t, input.Request)
	output.RequestValidationInput = input
	if err := openapi3filter.ValidateResponse(t.Context(), output); err != nil || output.Status != wantStatus {
		t.Errorf("%s gave status %d, want %d: %.1000v\n%.300s", line, output.Status, wantStatus, err, text)
	}
	return text
}

func newRequest(t *testing.T, url, line, body string) *http.Request {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, method, url+path, strings.NewReader(body))
	testtool.Must(t, err)
	request.Header.Set("Content-Type", "text/csv")
	if strings.HasPrefix(body, "{") {
		request.Header.Set("Content-Type", "application/json")
	} else if path == "/v1/stream" {
		request.Header.Set("Content-Type", "text/plain")
	}
	return request
}

// send reads only the start of an event stream.
func send(t *testing.T, request *http.Request) (*openapi3filter.ResponseValidationInput, string) {
	t.Helper()
	response, err := http.DefaultClient.Do(request)
	testtool.Must(t, err)
	defer response.Body.Close()
	var body io.Reader = response.Body
	if response.Header.Get("Content-Type") == "text/event-stream" {
		body = io.LimitReader(body, 500)
	}
	data, err := io.ReadAll(body)
	testtool.Must(t, err)
	output := &openapi3filter.ResponseValidationInput{Status: response.StatusCode, Header: response.Header}
	return output.SetBodyBytes(data), string(data)
}
