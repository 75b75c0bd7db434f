// Package planted proves that the tests notice what they are meant to. It builds them with one bug at a time written
// into the real source, through an overlay, so that production code needs no switches.
package planted

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

var plant = flag.Bool("plant", false, "build and run the tests with each bug, which takes minutes")

const internal = "../../../"

// edit replaces some text, which must occur exactly once in a file below internal.
type edit struct{ file, right, wrong string }

// catcher is a run of go test, and what its failure must say.
type catcher struct{ pkg, tests, says string }

type bug struct {
	name   string
	edits  []edit
	caught catcher
}

// overlay writes the edited files, and returns the file that tells the compiler of them.
func (b *bug) overlay(t *testing.T) string {
	dir, replaced := t.TempDir(), map[string]string{}
	for _, e := range b.edits {
		path := testtool.MustGet(filepath.Abs(internal + e.file))
		from, edited := replaced[path]
		if !edited {
			from, replaced[path] = path, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "_"))
		}
		source := string(testtool.MustGet(os.ReadFile(from)))
		if n := strings.Count(source, e.right); n != 1 {
			t.Fatalf("%s has %q %d times: plant the bug anew in bugs_test.go", e.file, e.right, n)
		}
		testtool.Must(t, os.WriteFile(replaced[path], []byte(strings.Replace(source, e.right, e.wrong, 1)), 0o600))
	}
	path := filepath.Join(dir, "overlay.json")
	testtool.Must(t, os.WriteFile(path, testtool.MustGet(json.Marshal(map[string]any{"Replace": replaced})), 0o600))
	return path
}

// run returns the line in which the tests failed as they must, if any, and all that they printed.
func (c catcher) run(t *testing.T, overlay string, flags ...string) (line string, output []byte) {
	args := append([]string{"test", "-overlay", overlay, "-vet=off", "-timeout=0", "-run", c.tests, internal + c.pkg}, flags...)
	test := exec.CommandContext(t.Context(), "go", args...)
	test.Env = append(os.Environ(), "GOMAXPROCS=1") // A search then takes its seeds in order, and always stops at the same one.
	output, err := test.CombinedOutput()
	if err == nil {
		return "", output
	}
	return strings.TrimSpace(string(regexp.MustCompile(".*(" + c.says + ").*").Find(output))), output
}

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range slices.Concat(bugs, agedBugs, whenAskedBugs, dnp3Bugs, cacheBugs, crowdBugs, linkBugs, hostBugs, healingBugs, auditBugs, publishBugs) {
		t.Run(b.name, func(t *testing.T) { b.overlay(t) })
	}
}

func TestEveryBugIsCaught(t *testing.T) {
	if !*plant {
		t.Skip("run it with -plant")
	}
	for _, b := range slices.Concat(bugs, agedBugs, whenAskedBugs, dnp3Bugs, crowdBugs, linkBugs, hostBugs, healingBugs, auditBugs, publishBugs) {
		t.Run(b.name, func(t *testing.T) { b.mustBeCaught(t) })
	}
	for _, b := range cacheBugs {
		t.Run(b.name, func(t *testing.T) { b.mustBeCaught(t, "-tags=invariants") })
	}
}

func (b *bug) mustBeCaught(t *testing.T, flags ...string) {
	t.Parallel()
	overlay := b.overlay(t)
	line, output := b.caught.run(t, overlay, append(flags, "-failfast")...)
	if line == "" { // Which parallel subtest fails first is chance, and it may have other words.
		line, output = b.caught.run(t, overlay, flags...)
	}
	if line == "" {
		t.Fatalf("%s did not fail with %q:\n%.2000s", b.caught.tests, b.caught.says, output)
	}
	t.Logf("%.200s", line)
}
