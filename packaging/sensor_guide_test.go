package packaging

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// untilItShows has the guide's pauses last as long as a busy machine needs, and lets a refusal pass.
const untilItShows = `
bracket() { case $1 in query | credentials | found) command bracket "$@" || [ $? = 3 ] ;; *) exec bracket "$@" ;; esac; }
sleep() {
	case $1 in 6) wanted='"high":94' ;; *) wanted='"reason":"unreachable"' ;; esac
	for _ in {1..150}; do
		if bracket query 'max(oil)' --accuracy 0 --json | grep "$wanted" >/dev/null; then return; fi
		command sleep 0.2
	done
}
`

func TestSensorLinkGuide(t *testing.T) {
	port := testtool.Ports(t)
	script := guideBlocks(t)[0] + `cd "$EMPTY"` + untilItShows + strings.Join(blocksOf(t, "sensor-link.md"), "")
	for _, offset := range []int{0, 20, 21, 40} {
		script = strings.ReplaceAll(script, fmt.Sprint(":", 7400+offset), fmt.Sprint(":", port+offset))
	}
	out := shell(t, script, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "EMPTY="+t.TempDir(), "BRACKET_DEVICE_DIR="+t.TempDir())
	wantOutput(t, out, "no: 94", "verdict unknown: -40 to 180 C")
}
