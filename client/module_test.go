package client_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/lab/testtool"
)

const otherProgram = `package main

import (
	"context"
	"fmt"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
)

func main() {
	grid, _ := client.New(client.Config{Servers: []string{"127.0.0.1:7400"}})
	_, err := grid.Query(context.Background(), api.Request{Query: "sum(load)", DeadlineMs: 1})
	fmt.Println(err)
}
`

// TestAnotherModuleImportsTheClient runs the manual's commands. The program's query is refused before any server is dialled.
func TestAnotherModuleImportsTheClient(t *testing.T) {
	manual := testtool.MustGet(os.ReadFile("../docs/clients.md"))
	commands := regexp.MustCompile("(?s)```sh\n(go mod edit .*?)```").FindSubmatch(manual)
	if commands == nil {
		t.Fatal("the manual does not say how")
	}
	dir, clone := t.TempDir(), testtool.MustGet(filepath.Abs(".."))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(otherProgram), 0o600))
	script := "go mod init example.com/other\n" + strings.ReplaceAll(string(commands[1]), "/path/to/clone", `"$CLONE"`) + "go run ."
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = dir
	command.Env = append(command.Environ(), "CLONE="+clone, "GOWORK=off", "GOPROXY=off", "GOSUMDB=off")
	if out, err := command.CombinedOutput(); err != nil || !strings.Contains(string(out), "deadline must be") {
		t.Fatalf("%v\n%s", err, out)
	}
}
