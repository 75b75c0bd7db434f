package main

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/uptest"
)

func TestQueryAndWatch(t *testing.T) {
	sandbox := uptest.Start(t, "--scale", "0.05")
	bracket := func(args ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), sandbox.Program, args...)
		command.Env = append(command.Environ(), "BRACKET_SERVER="+strings.Join(sandbox.URLs, ","))
		return command
	}
	for _, test := range []struct {
		args   string
		status int
		want   string
	}{
		{"query count(temperature>95) --accuracy 25 --deadline 5s", 0, "answer: "},
		{"query sum(load)>10 --deadline 5s --json", 0, `"verdict":"yes"`},
		{"query max(load) --accuracy 2% --deadline 5s --explain", 0, "WHY"},
		{"query min(voltage) --accuracy 1 --deadline 5s", 0, " voltage-"},
		{"query count(temperature>20) --accuracy 25 --deadline 5s --show station", 0, "STATION"},
		{"query topk(3,temperature) --accuracy 1 --deadline 5s --show station", 0, "STATION"},
		{"query quantile(0.95,load)>1 --deadline 5s", 0, "yes: "},
		{"query sum(voltage) --accuracy 0 --deadline 20ms --sampled-after now", 3, "REFUSED"},
		{"query sum(load) --accuracy 5% --deadline 5s --max-age 5s", 0, ", at most "},
		{"query sum(load) --accuracy 5% --max-age 5s --sampled-after now", 1, "give only one"},
		{"query sum(load) --accuracy 5% --max-age 61s", 2, "--max-age must be from 0ms to 60s"},
		{"question add aged sum(load) --accuracy 5% --max-age 5s", 0, "now asks aged"},
		{"question list --json", 0, `"max_age_ms": 5000`},
		{"query sum(nothing) --accuracy 1", 1, "nothing"},
		{"query sum(load) --accuracy wide", 2, "accuracy must be"},
		{"query sum(load) --accuracy 1 --deadline 5ms", 2, "--deadline must be from 20ms to 60s"},
		{"watch sum(load) --accuracy 1 --deadline 61s", 2, "--deadline must be"},
		{"watch sum(load) --accuracy 1 --every 50ms", 2, "--every must be from 100ms to 60s"},
		{"question add q sum(load)>1 --every 61s", 2, "--every must be"},
		{"question add q sum(load)>1 --deadline 5ms", 2, "--deadline must be"},
		{"watch sum(nothing) --accuracy 1", 1, "nothing"},
	} {
		command := bracket(strings.Fields(test.args)...)
		output, _ := command.CombinedOutput()
		if status := command.ProcessState.ExitCode(); status != test.status || !strings.Contains(string(output), test.want) {
			t.Errorf("%s: want status %d and %q, got %d and %.300s", test.args, test.status, test.want, status, output)
		}
	}

	watch := bracket("watch", "sum(load) < 10", "--every", "100ms", "--deadline", "5s")
	output, err := watch.StdoutPipe()
	if err != nil || watch.Start() != nil {
		t.Fatal("cannot start the watch")
	}
	t.Cleanup(func() { _ = watch.Wait() })
	lines := bufio.NewScanner(output)
	for range 3 {
		if !lines.Scan() || !strings.Contains(lines.Text(), " no: ") || !strings.HasSuffix(lines.Text(), "sum(load) < 10") {
			t.Fatalf("the watch printed %q", lines.Text())
		}
	}
}
