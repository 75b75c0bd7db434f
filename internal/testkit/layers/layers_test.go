// Package layers tests the direction of imports, and that what the docs name exists.
package layers

import (
	"go/build"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

const module, root = "halden.example/bracket/", "../../../"

// Each name stands for that package and all below it.
var (
	// harness knows the truth or the faults, or starts what does.
	harness = []string{"internal/lab", "internal/testkit/devicetest", "cmd/bracket/internal/lab"}
	// decisions must run unchanged in the deterministic simulation.
	decisions = []string{
		"internal/model/breach", "internal/model/interval", "internal/model/query", "internal/model/rank", "internal/model/shape", "internal/model/stutter", "internal/base/chores", "internal/base/prefetch", "internal/base/sparse",
		"internal/engine/evidence", "internal/engine/flow", "internal/engine/cover", "internal/engine/tally", "internal/engine/deal", "internal/engine/span", "internal/engine/waiting", "internal/engine/stills", "internal/engine/prospect", "internal/engine/budget", "internal/engine/replica", "internal/engine/demand", "internal/engine/gateway", "internal/engine/planner",
		"internal/engine/node", "internal/engine/host", "internal/engine/placement", "internal/cluster/lineage", "internal/field/sensor", "internal/field/feed", "internal/field/mqtt", "internal/field/hub", "internal/model/sensorwire", "internal/field/station", "internal/field/device/ledger", "internal/server/publish/board", "internal/server/summary",
	}
	vocabulary = []string{"api", "internal/model/clock", "internal/base/contain", "internal/model/wire", "internal/model/inventory"}
	outside    = []string{"net", "os", "syscall", "log", "crypto/rand"}
)

func under(path string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return path == root || strings.HasPrefix(path, root+"/") })
}

// imports lists what each package imports outside its tests. The paths of this module begin with "./".
func imports(t *testing.T) map[string][]string {
	t.Helper()
	all := map[string][]string{}
	for _, top := range []string{"api", "client", "cmd/bracket/internal", "internal"} {
		err := filepath.WalkDir(root+top, func(dir string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if entry.Name() == "testdata" || entry.Name() == "node_modules" {
				return fs.SkipDir
			}
			if files, _ := filepath.Glob(dir + "/*.go"); len(files) == 0 {
				return nil
			}
			pkg, err := build.ImportDir(dir, 0)
			name := strings.TrimPrefix(filepath.ToSlash(dir), root)
			for _, path := range pkg.Imports {
				all[name] = append(all[name], strings.Replace(path, module, "./", 1))
			}
			return err
		})
		testtool.Must(t, err)
	}
	if len(all["internal/lab/check"]) == 0 || len(all["internal/model/query"]) == 0 {
		t.Fatal("the module's packages were not found")
	}
	return all
}

func TestProductionNeverImportsTheHarness(t *testing.T) {
	for name, paths := range imports(t) {
		for _, path := range paths {
			if own, ok := strings.CutPrefix(path, "./"); ok && !under(name, harness...) && under(own, harness...) {
				t.Errorf("%s imports %s", name, own)
			}
		}
	}
}

func TestDecisionsDoNoInputOrOutput(t *testing.T) {
	for name, paths := range imports(t) {
		if !under(name, decisions...) {
			continue
		}
		for _, path := range paths {
			if name == "internal/engine/host" && path == "./internal/cluster" {
				continue // It needs the type of what the log has applied.
			}
			if own, ok := strings.CutPrefix(path, "./"); ok && !under(own, decisions...) && !under(own, vocabulary...) || under(path, outside...) {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
}

// A mistake in arithmetic that both used would go unseen.
func TestCheckerSharesNoArithmeticWithTheServer(t *testing.T) {
	for name, paths := range imports(t) {
		for _, path := range paths {
			if under(name, "internal/lab/check") && under(strings.TrimPrefix(path, "./"), decisions...) {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
}

// layers gives all that each part of a server may import of the others. The vocabulary is open to all.
var layers = map[string][]string{
	"internal/engine/evidence":         nil,
	"internal/engine/cover":            nil,
	"internal/engine/tally":            nil,
	"internal/engine/deal":             {"internal/engine/tally"},
	"internal/engine/stills":           {"internal/engine/deal", "internal/engine/tally"},
	"internal/engine/span":             {"internal/engine/deal", "internal/engine/stills", "internal/engine/tally"},
	"internal/engine/replica":          {"internal/engine/evidence"},
	"internal/engine/prospect":         {"internal/engine/evidence"},
	"internal/engine/budget":           {"internal/engine/evidence"},
	"internal/engine/demand":           {"internal/engine/evidence", "internal/engine/prospect", "internal/engine/stills"},
	"internal/engine/gateway":          {"internal/engine/evidence", "internal/engine/prospect", "internal/engine/demand", "internal/engine/stills"},
	"internal/engine/planner":          {"internal/engine/budget", "internal/engine/deal", "internal/engine/stills", "internal/engine/evidence", "internal/engine/cover", "internal/engine/tally", "internal/engine/prospect"},
	"internal/engine/planner/ondemand": {"internal/engine/evidence", "internal/engine/cover", "internal/engine/tally", "internal/engine/prospect"},
	"internal/engine/node":             {"internal/engine/budget", "internal/engine/deal", "internal/engine/stills", "internal/engine/evidence", "internal/engine/replica", "internal/engine/demand", "internal/engine/gateway", "internal/engine/planner"},
	"internal/engine/host":             {"internal/engine/budget", "internal/engine/deal", "internal/engine/stills", "internal/engine/span", "internal/engine/replica", "internal/engine/node", "internal/cluster"},
	"internal/cluster":                 nil,
	"internal/field":                   nil,
}

func TestImportsPointOneWay(t *testing.T) {
	parts := append(slices.Collect(maps.Keys(layers)), "internal/server")
	for name, paths := range imports(t) {
		for _, path := range paths {
			own := strings.TrimPrefix(path, "./")
			if !under(own, parts...) {
				continue
			}
			for part, allowed := range layers {
				if under(name, part) && !under(own, part) && !under(own, allowed...) {
					t.Errorf("%s imports %s", name, own)
				}
			}
			if under(name, vocabulary...) || under(name, "internal/model/breach", "internal/model/interval", "internal/model/query", "internal/model/rank", "internal/model/shape") {
				t.Errorf("%s is vocabulary, but imports %s", name, own)
			}
		}
	}
}
