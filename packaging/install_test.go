// Package packaging tests Bracket as a site gets it: installed, and run outside the checkout.
package packaging

import (
	"bytes"
	"context"
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// shell runs a script in the checkout with bash, and returns what it printed. It ends the script's background jobs.
func shell(t *testing.T, script string, env ...string) string {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("sites run Linux")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	bash := exec.CommandContext(ctx, "bash", "-ec", "trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT\n"+script)
	env = append([]string{"BRACKET_DEVICE_DIR=" + t.TempDir()}, env...) // The default is in the home folder.
	var out bytes.Buffer
	bash.Dir, bash.Env, bash.Stdout, bash.Stderr = "..", append(os.Environ(), env...), &out, &out
	bash.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	bash.Cancel = func() error { return syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) }
	if err := bash.Run(); err != nil {
		t.Fatalf("%v\n%s", errors.Join(err, ctx.Err()), &out)
	}
	return out.String()
}

func wantOutput(t *testing.T, out string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(out, part) {
			t.Fatalf("no %q in:\n%s", part, out)
		}
	}
}

// testInstalled has the program start the built-in grid and answer, with an empty folder and no Go at hand.
func testInstalled(t *testing.T, program string) {
	t.Helper()
	binary, err := elf.Open(program)
	testtool.Must(t, err)
	if slices.ContainsFunc(binary.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
		t.Error("the binary is not static")
	}
	testtool.Must(t, binary.Close())
	out := shell(t, `cd "$HOME"
		test "$(bracket version)" = "$(bracket --version)"
		bracket version
		bracket up --port "$PORT" &
		until bracket query 'sum(load{feeder="17"})' --accuracy 400 --json --server "127.0.0.1:$PORT"; do
			kill -0 $!
			sleep 1
		done`,
		"HOME="+t.TempDir(), "PATH="+filepath.Dir(program)+":/usr/bin:/bin", fmt.Sprint("PORT=", testtool.Ports(t)))
	wantOutput(t, out, runtime.Version(), `"status":"answer"`, `"sensors":300`)
}

func TestGoInstall(t *testing.T) {
	bin := t.TempDir()
	shell(t, guideBlocks(t)[0], "GOBIN="+bin)
	testInstalled(t, filepath.Join(bin, "bracket"))
}

func TestDebianPackage(t *testing.T) {
	for _, program := range []string{"nfpm", "dpkg-deb", "systemd-analyze"} {
		testtool.Program(t, program)
	}
	root := t.TempDir()
	shell(t, `make deb NFPM=nfpm OUT="$ROOT/dist"
		dpkg-deb --extract "$ROOT"/dist/bracket_*.deb "$ROOT"
		cd "$ROOT"
		for role in server station proxy publish; do
			sed "s|/usr/bin/bracket|$ROOT&|" lib/systemd/system/bracket@.service > bracket@$role.service
			systemd-analyze verify ./bracket@$role.service
			systemd-analyze security --offline=true --threshold=20 ./bracket@$role.service
			for flag in $(grep '^#FLAGS' etc/bracket/$role.conf | grep -oE -- '--[a-z-]+'); do
				usr/bin/bracket $role --help | grep -q -- "$flag="
			done
		done`, "ROOT="+root)
	testLinks(t, root)
	testInstalled(t, filepath.Join(root, "usr/bin/bracket"))
}

// The script's own tools work on a folder here, in place of the machine's /etc.
func TestInstallMakesTheUserWhetherOrNotItsGroupExists(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root may add users")
	}
	for _, group := range []string{"", "bracket:x:950:\n"} {
		root := t.TempDir()
		testtool.Must(t, os.Mkdir(filepath.Join(root, "etc"), 0o700))
		testtool.Must(t, os.WriteFile(filepath.Join(root, "etc/group"), []byte(group), 0o600))
		shell(t, `touch "$ROOT/etc/passwd"
			getent() { grep "^$2:" "$ROOT/etc/$1"; }
			useradd() { /usr/sbin/useradd --prefix "$ROOT" "$@"; }
			groupadd() { /usr/sbin/groupadd --prefix "$ROOT" "$@"; }
			systemctl() { :; }
			. packaging/postinstall.sh
			. packaging/postinstall.sh
			test "$(getent passwd bracket | cut -d: -f4)" -eq "$(getent group bracket | cut -d: -f3)"`, "ROOT="+root)
	}
}

// testLinks follows the unit's link to the installed manual, and every link from there on.
func testLinks(t *testing.T, root string) {
	t.Helper()
	unit := testtool.MustGet(os.ReadFile("bracket@.service"))
	pages := []string{string(regexp.MustCompile(`Documentation=file://(.+)`).FindSubmatch(unit)[1])}
	link := regexp.MustCompile(`\]\(([^):#]*[./][^):#]*)[#)]`)
	for i := 0; i < len(pages); i++ {
		text, err := os.ReadFile(filepath.Join(root, pages[i]))
		if err != nil {
			t.Errorf("the package lacks %s", pages[i])
		}
		if filepath.Ext(pages[i]) != ".md" {
			continue
		}
		for _, found := range link.FindAllSubmatch(text, -1) {
			if target := filepath.Join(filepath.Dir(pages[i]), string(found[1])); !slices.Contains(pages, target) {
				pages = append(pages, target)
			}
		}
	}
}

func TestUnitRestartsAfterAnyExit(t *testing.T) {
	unit := string(testtool.MustGet(os.ReadFile("bracket@.service")))
	wantOutput(t, unit, "\nRestart=always\n", "\nStartLimitIntervalSec=0\n")
	if strings.Contains(unit, "RestartPreventExitStatus") {
		t.Error("some exit statuses are not restarted")
	}
}
