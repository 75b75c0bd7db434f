package console_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/testkit/uptest"
)

func TestInChromium(t *testing.T) {
	command := inChromium(t, "test/console.test.js")
	command.Env = append(command.Env, "CONSOLE_URL="+uptest.Start(t, "--scale", "0.05").URLs[0])
	run(t, command)
}

func TestAShiftWithTokensAndTLS(t *testing.T) {
	run(t, withOwnSite(t, "test/shift.test.js"))
}

func TestChangesUnderEachRole(t *testing.T) {
	run(t, withOwnSite(t, "test/operate.test.js"))
}

func TestSignInAtARealProvider(t *testing.T) {
	testtool.NodePackage(t, "testdata/provider")
	command := withOwnSite(t, "test/signin.test.js")
	command.Env = append(command.Env, "COMPANY="+testtool.CompanyFolder(t, "127.0.0.1", "127.0.0.2", "127.0.0.3"))
	run(t, command)
}

func withOwnSite(t *testing.T, script string) *exec.Cmd {
	t.Helper()
	command, program := inChromium(t, script), filepath.Join(t.TempDir(), "bracket")
	run(t, exec.CommandContext(t.Context(), "go", "build", "-o", program, "halden.example/bracket/cmd/bracket"))
	command.Env = append(command.Env, "BRACKET="+program, fmt.Sprint("PORT=", testtool.Ports(t)))
	return command
}

func inChromium(t *testing.T, script string) *exec.Cmd {
	t.Helper()
	chromium := testtool.Program(t, "chromium")
	testtool.Program(t, "./node_modules/.bin/playwright-core") // from npm ci
	command := exec.CommandContext(t.Context(), testtool.Program(t, "node"), script)
	command.Env = append(command.Environ(), "CHROMIUM="+chromium)
	return command
}

func run(t *testing.T, command *exec.Cmd) {
	t.Helper()
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
