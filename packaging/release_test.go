package packaging

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

const releaseVersion = "1.4.0+g0abc"

// mainJob has an installed program start servers and a small field, and answer. Then shed_load.py asks them.
// Each asks until it is answered, since a busy machine may cause refusals.
func mainJob(t *testing.T, program, python, example string) {
	t.Helper()
	out := shell(t, `cd "$HOME"
		bracket version
		bracket up --scale 0.02 --field-processes 2 --port "${BRACKET_SERVER#*:}" &
		again() { until "$@"; do kill -0 $!; sleep 0.5; done; }
		again bracket query 'sum(load{feeder="1"})' --accuracy 400 --deadline 5s --json
		"$PYTHON" -E "$EXAMPLE" 2>&1 | grep 'Shed blocks of load' # Its usage comes only if it can import the client.
		again "$PYTHON" -E "$EXAMPLE" 1 1000000`,
		"HOME="+t.TempDir(), "PATH="+filepath.Dir(program)+":/usr/bin:/bin", "PYTHON="+python, "EXAMPLE="+example,
		fmt.Sprint("BRACKET_SERVER=127.0.0.1:", testtool.Ports(t)))
	wantOutput(t, out, "bracket "+releaseVersion+" go", `"status":"answer"`, "feeder 1 is safe")
}

func TestRelease(t *testing.T) {
	for _, program := range []string{"nfpm", "cyclonedx-gomod", "cosign", "openssl", "umoci", "dpkg-deb", "rpm2archive"} {
		testtool.Program(t, program)
	}
	python, out := testtool.Python(t, "setuptools, pip"), t.TempDir()
	release := filepath.Join(out, "bracket-"+releaseVersion+"-"+runtime.GOARCH)
	shell(t, `(cd "$OUT" && cosign generate-key-pair)
		make release NFPM=nfpm CYCLONEDX=cyclonedx-gomod KEY="$OUT/cosign.key"
		cp "$OUT/cosign.pub" "$RELEASE"`,
		"OUT="+out, "PYTHON="+python, "RELEASE="+release, "VERSION="+releaseVersion, "COSIGN_PASSWORD=secret", "GOFLAGS=-buildvcs=false")
	// inRelease runs a script among the release's files, and returns the empty folder that it had as $ROOT.
	inRelease := func(t *testing.T, script string) (root, printed string) {
		t.Helper()
		root = t.TempDir()
		return root, shell(t, "cd \"$RELEASE\"\n"+script, "RELEASE="+release, "ROOT="+root, "PYTHON="+python)
	}

	t.Run("verify", func(t *testing.T) {
		page := blocksOf(t, "tasks/install-a-release.md")
		verify := "sums() {\n" + page[0] + "}\nsigned() {\n" + page[1] + "}\n"
		_, printed := inRelease(t, verify+"sums\nsigned")
		wantOutput(t, printed, ".deb: OK", ".rpm: OK", ".whl: OK", ".oci.tar: OK", ".cdx.json: OK")
		inRelease(t, verify+`cp SHA256SUMS* cosign.pub *.whl "$ROOT"
			cd "$ROOT"
			sums
			echo >>"$(echo *.whl)"
			if sums; then exit 1; fi
			sha256sum *.whl >SHA256SUMS
			if sums || signed; then exit 1; fi`)
	})

	for name, install := range map[string]string{
		"deb": `dpkg-deb --extract bracket_*.deb "$ROOT"`,
		"rpm": `rpm2archive - <bracket-*.rpm | tar -xz -C "$ROOT"`,
	} {
		t.Run(name, func(t *testing.T) {
			root, _ := inRelease(t, install+`
				test ! -e "$ROOT/usr/share/doc/bracket/journal"
				test -f "$ROOT/usr/share/doc/bracket/SECURITY.md"
				test -f "$ROOT/etc/bracket/server.conf"
				find "$ROOT" -name bracket@.service | grep lib/systemd/system/`)
			testLinks(t, root)
			mainJob(t, root+"/usr/bin/bracket", python, root+"/usr/share/doc/bracket/clients/python/examples/shed_load.py")
		})
	}

	// The wheel has no servers, so it asks those of the image.
	t.Run("image and wheel", func(t *testing.T) {
		root, printed := inRelease(t, `mkdir "$ROOT/oci"
			tar -xf bracket-*.oci.tar -C "$ROOT/oci"
			umoci unpack --rootless --image "$ROOT/oci:$(umoci list --layout "$ROOT/oci")" "$ROOT/image"
			for blob in "$ROOT"/oci/blobs/sha256/*; do tar -tvzf "$blob" --numeric-owner 2>/dev/null || cat "$blob"; done
			umoci list --layout "$ROOT/oci"
			"$PYTHON" -m venv --without-pip "$ROOT/venv"
			"$PYTHON" -m pip --python "$ROOT/venv/bin/python" install --no-index --no-cache-dir ./bracket_client-*.whl`)
		wantOutput(t, printed, "localhost/bracket:1.4.0-g0abc\n", `"User":"65532:65532"`, `"Entrypoint":["/usr/bin/bracket"]`, "drwxr-xr-x 65532/65532", "client-"+releaseVersion)
		mainJob(t, root+"/image/rootfs/usr/bin/bracket", root+"/venv/bin/python",
			testtool.MustGet(filepath.Abs("../clients/python/examples/shed_load.py")))
	})

	t.Run("bill of materials", func(t *testing.T) {
		type component struct{ Name, Version string }
		var bill struct {
			Metadata   struct{ Component component }
			Components []component
		}
		testtool.Must(t, json.Unmarshal(testtool.MustGet(os.ReadFile(filepath.Join(release, filepath.Base(release)+".cdx.json"))), &bill))
		listed := fmt.Sprint(bill)
		wantOutput(t, listed, "{halden.example/bracket "+releaseVersion+"}", "{std "+runtime.Version()+"}")
		modules := shell(t, `go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}{{end}}{{end}}' ./cmd/bracket`, "CGO_ENABLED=0")
		for module := range strings.Lines(modules) {
			wantOutput(t, listed, "{"+strings.TrimSpace(module)+"}")
		}
	})
}

func TestReleaseRefusesBadInputAndWritesNothing(t *testing.T) {
	out := shell(t, `if make release VERSION=v1.4-rc1 || make release VERSION=1.4 KEY="$OUT/lost.key"; then exit 1; fi
		test ! -e "$OUT"`, "OUT="+filepath.Join(t.TempDir(), "dist"))
	wantOutput(t, out, "the version 'v1.4-rc1' is not numbers", "cannot read the key")
}
