package client_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// TestAnotherModuleImportsTheClient runs the manual's program by the manual's commands, against a port where nothing listens.
func TestAnotherModuleImportsTheClient(t *testing.T) {
	manual := testtool.MustGet(os.ReadFile("../docs/clients.md"))
	blocks := regexp.MustCompile("(?s)```go\n(package main.*?)```.*?```sh\n(.*?)```").FindSubmatch(manual)
	if blocks == nil {
		t.Fatal("the manual does not say how")
	}
	dir, clone := t.TempDir(), testtool.MustGet(filepath.Abs(".."))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "main.go"), blocks[1], 0o600))
	script := strings.ReplaceAll(string(blocks[2]), "/path/to/clone", `"$CLONE"`)
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = dir
	command.Env = append(command.Environ(), "CLONE="+clone, "GOWORK=off", "GOPROXY=off", "GOSUMDB=off",
		fmt.Sprint("BRACKET_SERVER=127.0.0.1:", testtool.Ports(t)), "BRACKET_CA=", "BRACKET_TOKEN=")
	if out, err := command.CombinedOutput(); err != nil || !strings.Contains(string(out), "refused: no_server -Inf +Inf") {
		t.Fatalf("%v\n%s", err, out)
	}
}
