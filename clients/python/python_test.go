// Package python runs the Python client's tests with the rest.
package python

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/testkit/uptest"
	"halden.example/bracket/internal/transport/creds"
)

func python(t *testing.T, environment []string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, testtool.Program(t, "python3"), args...)
	command.Env = append(command.Environ(), append(environment, "PYTHONPATH=.", "PYTHONDONTWRITEBYTECODE=1")...)
	command.WaitDelay = time.Minute // A forked child may hold the output open.
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestAgainstFakeServers(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "site")
	site, err := creds.Create(dir, creds.Party{Name: "stolen", Server: true, Hosts: []string{"127.0.0.1", "localhost", "far.test"}})
	testtool.Must(t, err)
	testtool.Must(t, errors.Join(os.CopyFS(filepath.Join(dir, "before"), os.DirFS(site.Folder("stolen"))), site.Replace("stolen")))
	if output, err := python(t, []string{"REVOKED_SITE=" + dir, "COMPANY_PROXY=" + testtool.CompanyProxy(t)}, "-m", "unittest"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestLoadSheddingExample(t *testing.T) {
	testtool.Program(t, "python3")
	servers := []string{"BRACKET_SERVER=" + strings.Join(uptest.Start(t, "--scale", "0.05").URLs, ",")}
	for limit, want := range map[string]string{"1000000": "feeder 1 is safe", "10": "nothing left to shed"} {
		if output, err := python(t, servers, "examples/shed_load.py", "1", limit); (err == nil) != strings.Contains(want, "safe") || !strings.Contains(output, want) {
			t.Errorf("with a limit of %s, want %q, got %v\n%s", limit, want, err, output)
		}
	}
}
