package iec104

import (
	"slices"
	"testing"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestTimeoutSaysWhatDidArrive(t *testing.T) {
	const confirms, gives, ends = asdu.CauseActivationCon, asdu.CauseInterrogatedStation, asdu.CauseActivationTerm
	for want, lacks := range map[string][]asdu.Cause{
		"the RTU sent a confirmation and values, but no termination": {ends},
		"the RTU sent values and a termination, but no confirmation": {confirms},
		"the RTU sent values, but no confirmation or termination":    {confirms, ends},
		"the RTU sent a confirmation, but no values or termination":  {gives, ends},
	} {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				return slices.DeleteFunc(replyTo(request, 0, float(1, 7)), func(a *asdu.ASDU) bool { return slices.Contains(lacks, a.Cause) })
			}
			devicetest.Expect(t, g.open(t, line.Options{}, "/1/1").Read(), "no reply in time: "+want)
		})
	}
}
