package testtool

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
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

// pythons has the interpreter that was found for each module, since one import can take half a second.
var pythons sync.Map

// Python returns an interpreter that can import that module: the one on PATH, or else the system's.
func Python(tb testing.TB, module string) string {
	tb.Helper()
	if python, found := pythons.Load(module); found {
		return python.(string)
	}
	for _, python := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(tb.Context(), python, "-c", "import "+module).Run() == nil {
			pythons.Store(module, python)
			return python
		}
	}
	missing(tb, "the Python module "+module)
	return ""
}

// NodePackage returns the whole path of a folder in which npm has installed what it needs.
func NodePackage(tb testing.TB, dir string) string {
	tb.Helper()
	Program(tb, "node")
	if _, err := os.Stat(filepath.Join(dir, "node_modules")); err != nil {
		missing(tb, "the npm package in "+dir)
	}
	return MustGet(filepath.Abs(dir))
}

// missing skips the test, so that the tests pass with Go alone. With CI=true it fails instead.
func missing(tb testing.TB, what string) {
	tb.Helper()
	if os.Getenv("CI") == "true" {
		tb.Fatalf("%s is not installed, and CI=true", what)
	}
	tb.Skipf("%s is not installed; .ci/run shows where to get it", what)
}
