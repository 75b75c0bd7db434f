package packaging

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// withoutDownloads also has each of the guide's pauses last as long as a busy machine needs, and lets a refusal pass.
const withoutDownloads = `
npm() { ln -s "$EDGE/node_modules" .; }
bracket() { case $1 in server | station) exec bracket "$@" ;; *) command bracket "$@" || [ $? = 3 ] ;; esac; }
shows() { bracket query "$1" --accuracy 10 --json | grep "$2" >/dev/null; }
sleep() {
	until case $1 in
		1) command sleep 1 ;;
		6) shows 'max(oil)' '"high":96' ;;
		10) shows 'max(oil)' '"reason":"unreachable"' ;;
		5) shows 'sum(load)' '"high":217.5' ;;
		3) shows 'sum(load)' '"high":500' ;;
	esac; do command sleep 0.2; done
}
`

func TestMQTTGuide(t *testing.T) {
	testtool.Program(t, "mosquitto")
	port, edge := testtool.Ports(t), testtool.NodePackage(t, "../cmd/bracket/testdata/edgenode")
	script := guideBlocks(t)[0] + `cd "$EMPTY"` + withoutDownloads + strings.Join(blocksOf(t, "mqtt.md"), "")
	for _, offset := range []int{0, 20, 40, 83} {
		script = strings.ReplaceAll(script, fmt.Sprint(7400+offset), fmt.Sprint(port+offset))
	}
	out := shell(t, script, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "EMPTY="+t.TempDir(), "EDGE="+edge)
	wantOutput(t, out, "61.5 C", "answer: 92 to 96 C", "unknown: 92 to 96 C", "(unreachable), verdict unknown: -40 to 180 C", "answer: 207.5 to 217.5 kW", "unknown: 0 to 500 kW")
}
