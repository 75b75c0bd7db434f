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

	"halden.example/bracket/internal/lab/testtool"
)

const module, root = "halden.example/bracket/", "../../"

// Each name stands for that package and all below it.
var (
	// harness knows the truth or the faults, or starts what does.
	harness = []string{"internal/lab", "internal/field/device/devicetest", "cmd/bracket/internal/lab"}
	// decisions must run unchanged in the deterministic simulation.
	decisions = []string{
		"internal/breach", "internal/interval", "internal/query", "internal/rank", "internal/shape", "internal/prefetch", "internal/sparse",
		"internal/evidence", "internal/cover", "internal/tally", "internal/deal", "internal/span", "internal/prospect", "internal/budget", "internal/replica", "internal/demand", "internal/gateway", "internal/planner",
		"internal/node", "internal/host", "internal/placement", "internal/cluster/lineage", "internal/field/sensor", "internal/field/feed", "internal/field/mqtt", "internal/field/hub", "internal/sensorwire", "internal/field/station", "internal/field/device/ledger",
	}
	vocabulary = []string{"api", "internal/clock", "internal/contain", "internal/wire", "internal/inventory"}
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
	if len(all["internal/lab/check"]) == 0 || len(all["internal/query"]) == 0 {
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
			if name == "internal/host" && path == "./internal/cluster" {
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
	"internal/evidence":         nil,
	"internal/cover":            nil,
	"internal/tally":            nil,
	"internal/deal":             {"internal/tally"},
	"internal/span":             {"internal/deal", "internal/tally"},
	"internal/replica":          {"internal/evidence"},
	"internal/prospect":         {"internal/evidence"},
	"internal/budget":           {"internal/evidence"},
	"internal/demand":           {"internal/evidence", "internal/prospect"},
	"internal/gateway":          {"internal/evidence", "internal/prospect", "internal/demand"},
	"internal/planner":          {"internal/budget", "internal/deal", "internal/evidence", "internal/cover", "internal/tally", "internal/prospect"},
	"internal/planner/ondemand": {"internal/evidence", "internal/cover", "internal/tally", "internal/prospect"},
	"internal/node":             {"internal/budget", "internal/deal", "internal/evidence", "internal/replica", "internal/demand", "internal/gateway", "internal/planner"},
	"internal/host":             {"internal/budget", "internal/deal", "internal/span", "internal/replica", "internal/node", "internal/cluster"},
	"internal/cluster":          nil,
	"internal/field":            nil,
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
			if under(name, vocabulary...) || under(name, "internal/breach", "internal/interval", "internal/query", "internal/rank", "internal/shape") {
				t.Errorf("%s is vocabulary, but imports %s", name, own)
			}
		}
	}
}
