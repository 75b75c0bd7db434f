package bench_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/testkit/uptest"
)

// A caller asks one query b.N times, one after another, and returns the time that passed and the CPU time that it used.
type caller func(b *testing.B, up *uptest.Sandbox, request api.Request) (wall, cpu time.Duration)

// BenchmarkInterfaces times each way of asking `bracket up`, with small and large replies.
// The accuracy is so loose that no query waits for the field.
func BenchmarkInterfaces(b *testing.B) {
	up := uptest.Start(b)
	for _, size := range []struct {
		name string
		api.Request
	}{
		{"sum", api.Request{Query: `sum(load{feeder="17"})`}},
		{"topk", api.Request{Query: "topk(1000, temperature)"}},
		{"groups", api.Request{Query: "max(temperature) by (station)"}},
		{"list", api.Request{Query: "count(temperature > 0)", List: true}},
		{"explain", api.Request{Query: "count(temperature > 95)", Explain: true}},
	} {
		size.Accuracy, size.DeadlineMs = api.Within(1e9), 5000
		for _, way := range []struct {
			name string
			call caller
		}{{"http", byHTTP}, {"go", byGo}, {"python", byPython}, {"command", byCommand}} {
			b.Run(size.name+"/"+way.name, func(b *testing.B) {
				wall, cpu := way.call(b, up, size.Request)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(1000*wall.Seconds()/float64(b.N), "ms/query")
				b.ReportMetric(1000*cpu.Seconds()/float64(b.N), "cpu-ms/query")
			})
		}
	}
}

// repeat leaves out a first call, which opens connections. whose is this process or its children.
func repeat(b *testing.B, whose int, ask func()) (wall, cpu time.Duration) {
	b.Helper()
	used := func() time.Duration {
		var usage syscall.Rusage
		testtool.Must(b, syscall.Getrusage(whose, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	ask()
	began, before := time.Now(), used()
	for range b.N {
		ask()
	}
	return time.Since(began), used() - before
}

// byHTTP does not decode the reply, so it is the least that any caller needs.
func byHTTP(b *testing.B, up *uptest.Sandbox, request api.Request) (wall, cpu time.Duration) {
	b.Helper()
	body := testtool.MustGet(json.Marshal(request))
	return repeat(b, syscall.RUSAGE_SELF, func() {
		post := testtool.MustGet(http.NewRequestWithContext(b.Context(), http.MethodPost, up.URLs[0]+"/v1/query", bytes.NewReader(body)))
		response, err := http.DefaultClient.Do(post)
		testtool.Must(b, err)
		defer response.Body.Close()
		if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK {
			b.Fatal(response.Status, err)
		}
	})
}

func byGo(b *testing.B, up *uptest.Sandbox, request api.Request) (wall, cpu time.Duration) {
	b.Helper()
	c := testtool.MustGet(client.New(client.Config{Servers: up.URLs[:1]}))
	defer c.Close()
	return repeat(b, syscall.RUSAGE_SELF, func() {
		_, err := c.Query(b.Context(), request)
		testtool.Must(b, err)
	})
}

func byCommand(b *testing.B, up *uptest.Sandbox, request api.Request) (wall, cpu time.Duration) {
	b.Helper()
	return repeat(b, syscall.RUSAGE_CHILDREN, func() {
		testtool.Must(b, exec.CommandContext(b.Context(), up.Program, "query", request.Query, "--server", up.URLs[0], "--json",
			"--accuracy", request.Accuracy.String(), "--deadline", fmt.Sprint(request.DeadlineMs, "ms"),
			fmt.Sprint("--list=", request.List), fmt.Sprint("--explain=", request.Explain)).Run())
	})
}

const pythonCaller = `
import json, sys, time, bracket
client, r = bracket.Client(sys.argv[1]), json.loads(sys.argv[2])
r["list_sensors"] = r.pop("list", False)
client.query(**r)
wall, cpu = time.monotonic_ns(), time.process_time_ns()
for _ in range(int(sys.argv[3])):
    assert isinstance(client.query(**r), bracket.Answer)
print(time.monotonic_ns() - wall, time.process_time_ns() - cpu)
`

func byPython(b *testing.B, up *uptest.Sandbox, request api.Request) (wall, cpu time.Duration) {
	b.Helper()
	command := exec.CommandContext(b.Context(), testtool.Program(b, "python3"), "-B", "-c", pythonCaller,
		up.URLs[0], string(testtool.MustGet(json.Marshal(request))), strconv.Itoa(b.N))
	command.Dir = "../../../clients/python"
	output, _ := command.CombinedOutput() // A failure prints no numbers.
	if _, err := fmt.Sscan(string(output), &wall, &cpu); err != nil {
		b.Fatalf("%v\n%s", err, output)
	}
	return wall, cpu
}
