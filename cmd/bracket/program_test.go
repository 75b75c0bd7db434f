package main

import (
	"os"
	"os/exec"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// asProgram makes the test binary act as bracket, for a test and for the processes that it starts in turn.
const asProgram = "BRACKET_TEST_AS_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(asProgram) != "" {
		main()
	}
	m.Run()
}

// program prepares a run of bracket that cannot outlive the test.
func program(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	self, err := os.Executable()
	testtool.Must(t, err)
	cmd := exec.CommandContext(t.Context(), self, args...)
	cmd.Env = append(os.Environ(), asProgram+"=1", "TMPDIR="+t.TempDir(), "BRACKET_DEVICE_DIR="+t.TempDir())
	return cmd
}
