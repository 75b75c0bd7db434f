package testtool

import (
	"os"
	"os/exec"
	"testing"
)

// Program returns the path of a program on PATH.
func Program(tb testing.TB, name string) string {
	tb.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		missing(tb, name)
	}
	return path
}

// Python returns an interpreter that can import that module: the one on PATH, or else the system's.
func Python(tb testing.TB, module string) string {
	tb.Helper()
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(tb.Context(), python, "-c", "import "+module).Run() == nil {
			return python
		}
	}
	missing(tb, "the Python module "+module)
	return ""
}

// missing skips the test, so that the tests pass with Go alone. With CI=true it fails instead.
func missing(tb testing.TB, what string) {
	tb.Helper()
	if os.Getenv("CI") == "true" {
		tb.Fatalf("%s is not installed, and CI=true", what)
	}
	tb.Skipf("%s is not installed; .ci/run shows where to get it", what)
}
