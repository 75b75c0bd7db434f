package modbus

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestDevicesLeaveDescriptorsForTheRestOfTheProcess(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.network, g.toAll = newNetwork(line.Options{OpenFiles: 50}), true
		g.network.Dialer = g
		meter := func(n int) *devicetest.Site {
			return devicetest.OpenNamed(t, g.network, fmt.Sprint("m", n), fmt.Sprintf("modbus://meter%d/holding/%d?type=uint16", n, n))
		}
		g.refusing = true
		for n := range 10 {
			devicetest.Expect(t, meter(10+n).Read(), "refused") // These keep none.
		}
		g.refusing = false
		devicetest.Expect(t, meter(1).Read(), 1.0)
		devicetest.Expect(t, meter(2).Read(), 2.0)
		third := meter(3)
		devicetest.Expect(t, third.Read(), "may open only 50 files")
		time.Sleep(2 * line.IdleLimit)
		devicetest.Expect(t, third.Read(), 3.0)
	})
}
