package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestNoChangeTakesAwayTheNumbersThatAStandingQuestionNeeds(t *testing.T) {
	dir, port := t.TempDir(), testtool.Ports(t)
	address := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	const rated = "id,quantity,min,max,feeder,number:rating,number:capacity\na,load,0,10,1,5,20\nb,load,0,10,2,4,30\n"
	for name, text := range map[string]string{
		"plain.csv": "id,quantity,min,max,feeder\na,load,0,10,1\nb,load,0,10,2\n", "rated.csv": rated, "more.csv": rated + "c,load,0,10,2,,30\n",
	} {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	server := program(t, "server", "--data", dir, "--http", address(0), "--field", address(20), "--peers", "1="+address(40))
	testtool.Must(t, server.Start())
	t.Cleanup(func() { _, _ = server.Process.Kill(), server.Wait() })
	operate := func(line string) (string, int) {
		command := program(t, append(strings.Fields(line), "--server", address(0))...)
		command.Dir = dir
		out, _ := command.CombinedOutput()
		return string(out), command.ProcessState.ExitCode()
	}
	testtool.Within(t, time.Minute, "the server leads", func() bool { _, status := operate("status"); return status == 0 })

	for _, step := range []struct {
		line   string
		status int
		says   string
	}{
		{"inventory apply plain.csv", 0, "2 added"},
		{"backup plain.json", 0, "Saved"},
		{"question add over count(load>1.2*rating)>0", 1, "no column number:rating"},
		{"inventory apply rated.csv", 0, "2 edited"},
		{"question add over count(load>1.2*rating)>0 --skip-out-of-service --show rating", 0, "asks over"},
		{"question add full sum(load)by(feeder)>capacity", 0, "asks full"},
		{"backup rated.json", 0, "Saved"},
		{"inventory apply more.csv --dry-run", 1, `question over could no longer be asked: sensor "c" has no rating`},
		{"inventory apply more.csv", 1, "question over"},
		{"restore plain.json --if-version 2", 1, "question full"},
		{`inventory set {id="a"} feeder=2`, 1, `question full could no longer be asked: group "2"`},
		{`inventory set {id="a"} feeder=2 number:capacity=30`, 0, "version 3"},
		{"sensor out a --reason replaced", 0, "out of service"},
		{`inventory set {id="a"} number:rating=`, 0, "version 5"},
		{"sensor in a", 1, "question over"},
		{"question remove over", 0, "Removed"},
		{"restore rated.json --if-version 5", 0, "version 6"},
		{"inventory export", 0, ",1,20,5,"},
		{"question list --json", 0, `"show"`},
	} {
		if out, status := operate(step.line); status != step.status || !strings.Contains(out, step.says) {
			t.Errorf("bracket %s: exit status %d, and said: %s", step.line, status, out)
		}
	}
}
