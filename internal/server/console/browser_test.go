package console_test

import (
	"os/exec"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/lab/uptest"
)

func TestInChromium(t *testing.T) {
	chromium := testtool.Program(t, "chromium")
	testtool.Program(t, "./node_modules/.bin/playwright-core") // from npm ci
	command := exec.CommandContext(t.Context(), testtool.Program(t, "node"), "test/console.test.js")
	command.Env = append(command.Environ(), "CHROMIUM="+chromium, "CONSOLE_URL="+uptest.Start(t, "--scale", "0.05").URLs[0])
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
