package packaging

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// followDeviceGuide runs a protocol's page, with the values that a reader would give its variables.
func followDeviceGuide(t *testing.T, page, prelude string, variables map[string]string) string {
	t.Helper()
	port := testtool.Ports(t)
	script := strings.Join(blocksOf(t, page), "")
	for _, offset := range []int{0, 20, 40} {
		script = strings.ReplaceAll(script, fmt.Sprint(":", 7400+offset), fmt.Sprint(":", port+offset))
	}
	for name, value := range variables {
		wantOutput(t, "\n"+script, "\n"+name+"=")
		script = regexp.MustCompile("(?m)^"+name+"=.*").ReplaceAllLiteralString(script, name+"="+value)
	}
	script = guideBlocks(t)[0] + `cd "$EMPTY"` + "\n" + prelude + "\n" + script
	return shell(t, script, "GOBIN="+bin, "PATH="+bin+":"+os.Getenv("PATH"), "EMPTY="+t.TempDir())
}

func TestModbusGuide(t *testing.T) {
	meter := devicetest.Modbus(t)
	meter.Do("set 1 holding 100 float32 abcd 231.5")
	meter.Do("set 1 holding 102 uint16 abcd 2304")
	out := followDeviceGuide(t, "modbus.md", "", map[string]string{"METER": meter.Address})
	wantOutput(t, out, "  231.5 kW", "  230.4 V", "answer: 231.5 kW")
}

func TestIEC104Guide(t *testing.T) {
	rtu := devicetest.StartRTU(t, devicetest.Points(t, asdu.MeasuredFloat{IOA: 4001, Value: 412.5}))
	out := followDeviceGuide(t, "iec104.md", "", map[string]string{"RTU": rtu.Address})
	wantOutput(t, out, "ms  412.5 kW", "answer: 412.5 kW")
}

// firstCheckFails is as the guide says. The second is repeated, since a busy machine can stamp the value late.
const firstCheckFails = `
bracket() {
	case $1 in
	check) if grep -q fingerprint sensors.csv; then until command bracket "$@"; do sleep 1; done; else command bracket "$@" || [ $? = 1 ]; fi ;;
	query) command bracket "$@" ;;
	*) exec bracket "$@" ;;
	esac
}
sed() { [ -f devices/station.der ] && command sed "$@"; }
`

func TestOPCUAGuide(t *testing.T) {
	plc := devicetest.OPCUA(t, true)
	var polling sync.WaitGroup
	done := make(chan struct{})
	defer polling.Wait()
	defer close(done)
	polling.Go(func() {
		for {
			plc.Do("set Oil Double 61.5 0")
			select {
			case <-done:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	out := followDeviceGuide(t, "opcua.md", firstCheckFails, map[string]string{"PLC": plc.Address, "FINGERPRINT": plc.Fingerprint})
	wantOutput(t, out, "then write fingerprint="+plc.Fingerprint, "ms  61.5 C", "answer: 61.5 C")
}
