package packaging

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// patiently has the guide's pauses last as long as a busy machine needs, and lets a refusal pass.
const patiently = `
bracket() { if [ $1 = query ]; then command bracket "$@" || [ $? = 3 ]; else exec bracket "$@"; fi; }
sleep() {
	case $1 in 2) wanted='"high":96' ;; *) wanted='"reason":"unreachable"' ;; esac
	until bracket query 'max(oil)' --accuracy 4 --json | grep "$wanted" >/dev/null && [ -S feed.sock ]; do command sleep 0.2; done
}
`

func TestFeedGuide(t *testing.T) {
	testtool.Program(t, "python3")
	port := testtool.Ports(t)
	script := guideBlocks(t)[0] + `cd "$EMPTY"` + patiently + strings.Join(blocksOf(t, "feed.md"), "")
	for _, offset := range []int{0, 20, 40} {
		script = strings.ReplaceAll(script, fmt.Sprint(":", 7400+offset), fmt.Sprint(":", port+offset))
	}
	out := shell(t, script, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "EMPTY="+t.TempDir())
	wantOutput(t, out, "no: 92 to 96 C", "unknown: 92 to 96 C", "(unreachable), verdict unknown: -40 to 180 C", `the station wrote {"read":"m1"`, "120.3")
	if strings.Contains(out, `"read":"m2"`) {
		t.Errorf("no question needed m2, and it was read:\n%s", out)
	}
}
