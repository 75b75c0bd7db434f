package packaging

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// guideBlocks returns the commands of the site guide. The first block installs.
func guideBlocks(t *testing.T) []string { return blocksOf(t, "site-guide.md") }

// startTheTrial is the link by which a protocol's guide has its reader run the commands of devices.md.
const startTheTrial = "[Start a server and a station](devices.md#a-trial-on-one-machine)"

func blocksOf(t *testing.T, name string) (blocks []string) {
	t.Helper()
	page, err := os.ReadFile("../docs/" + name)
	testtool.Must(t, err)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```|"+regexp.QuoteMeta(startTheTrial)).FindAllStringSubmatch(string(page), -1) {
		if match[0] == startTheTrial {
			blocks = append(blocks, blocksOf(t, "devices.md")...)
		} else {
			blocks = append(blocks, match[1])
		}
	}
	return blocks
}

// follow installs as the site guide says, and runs the manual's commands in an empty folder, on free ports.
func follow(t *testing.T, script string) string {
	t.Helper()
	port := testtool.Ports(t)
	offsets := map[string]int{"7400": 0, "7420": 20, "7421": 21, "7440": 40, "7502": 52, "7503": 53}
	script = regexp.MustCompile(`\b7[45]\d\d\b`).ReplaceAllStringFunc(script, func(written string) string {
		offset, known := offsets[written]
		if !known {
			t.Fatalf("no free port stands in for %s", written)
		}
		return fmt.Sprint(port + offset)
	})
	return shell(t, guideBlocks(t)[0]+"cd \"$EMPTY\"\n"+script, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "EMPTY="+t.TempDir())
}

// afterTheGuide changes the running site's credentials, as docs/security.md says to.
const afterTheGuide = `
export BRACKET_TOKEN=$(cat control-room.token)
ask() { bracket query 'sum(load)' --accuracy 1 --json; }
answers() { until ask; do sleep 0.2; done; }
answers | tail -n 1 | sed 's/^/first: /'
if BRACKET_TOKEN= ask; then exit 1; fi

bracket credentials revoke site yard
until ask | grep '"reason":"unreachable"'; do sleep 0.2; done
bracket credentials issue site --field yard=yard
answers

for party in server-1 server-2 server-3 yard admin; do bracket credentials replace site $party; done
old=$BRACKET_TOKEN
sleep 3 # for every process to reread its folder and drop its old links
answers | tail -n 1 | sed 's/^/last: /'
export BRACKET_TOKEN=$(cat site/admin/token)
bracket token revoke control-room
while BRACKET_TOKEN=$old ask; do sleep 0.2; done
`

func TestSiteGuide(t *testing.T) {
	meter := devicetest.Modbus(t)
	meter.Do("set 1 holding 0 float32 abcd 231.5")
	meter.Do("set 1 holding 2 uint16 abcd 1000")
	rtu := devicetest.StartRTU(t, devicetest.Points(t, asdu.MeasuredFloat{IOA: 4001, Value: 61.5}))

	script := strings.Join(append(guideBlocks(t)[1:], blocksOf(t, "tasks/add-an-rtu.md")...), "")
	for written, used := range map[string]string{"127.0.0.1:7502": meter.Address, "rtu.example:2404": rtu.Address} {
		wantOutput(t, script, written)
		script = strings.ReplaceAll(script, written, used)
	}
	out := follow(t, script+afterTheGuide)
	wantOutput(t, out, "231.5 kW", "100 kW", "61.5 C", "yes: 61.")

	replies := regexp.MustCompile(`(?m)^(?:first|last): .*"low":([\d.]+),"high":([\d.]+)`).FindAllStringSubmatch(out, -1)
	if len(replies) != 2 {
		t.Fatalf("want two answers in:\n%s", out)
	}
	for _, reply := range replies {
		var low, high float64
		_, err := fmt.Sscan(reply[1]+" "+reply[2], &low, &high)
		testtool.Must(t, err)
		if low > 331.5 || high < 331.5 || high-low > 1 {
			t.Errorf("the meter holds 331.5 kW in all, but: %s", reply[0])
		}
	}
}
