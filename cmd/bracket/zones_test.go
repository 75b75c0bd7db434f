package main

import (
	"os/exec"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// The image has no zone files, and Go silently takes UTC for a TZ that it cannot find.
func TestProgramCarriesItsTimeZones(t *testing.T) {
	if packages := testtool.MustGet(exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()); !strings.Contains(string(packages), "\ntime/tzdata\n") {
		t.Error("it does not import time/tzdata")
	}
}
