package device

import (
	"strings"
	"testing"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestOneOriginUnderTwoNamesIsUnknown(t *testing.T) {
	t.Parallel()
	server, meter, rtu := devicetest.OPCUA(t, false), devicetest.Modbus(t), devicetest.StartRTU(t, devicetest.Points(t, asdu.MeasuredFloat{IOA: 1, Value: 80}, asdu.MeasuredFloat{IOA: 2, Value: 5}))
	server.Do("rename-namespace urn:plant")
	server.Do("set kw Double 80.0 0")
	server.Do("set other Double 5.0 0")
	meter.Do("set 2 holding 0 uint32 abcd 80")
	meter.Do("set 2 holding 2 uint16 abcd 5")
	byName := strings.NewReplacer("127.0.0.1", "localhost").Replace
	const options = "?security=none&stamps=changes&node="
	at, registers, objects := "opc.tcp://"+server.Address, "modbus://"+meter.Address+"/holding/", "iec104://"+rtu.Address+"/1/"
	for name, c := range map[string]struct{ first, twin, other string }{
		"namespace": {at + options + "ns=2;s=kw", at + options + "nsu=urn:plant;s=kw", at + options + "nsu=urn:plant;s=other"},
		"path":      {at + options + "ns=2;s=kw", at + "/ua" + options + "ns=2;s=kw", at + "/ua" + options + "ns=2;s=other"},
		"server":    {at + options + "ns=2;s=kw", byName(at) + options + "ns=2;s=kw", byName(at) + options + "ns=2;s=other"},
		"meter":     {registers + "0?unit=2&type=uint32", byName(registers) + "1?unit=2&type=uint16", byName(registers) + "2?unit=2&type=uint16"},
		"RTU":       {objects + "1", byName(objects) + "1", byName(objects) + "2"},
	} {
		t.Run(name, func(t *testing.T) {
			n := NewNetwork(line.Options{Dir: t.TempDir(), Wait: devicetest.Patience, FirstConnections: []string{rtu.Address, byName(rtu.Address)}})
			first, twin := devicetest.OpenNamed(t, n, "a", c.first), devicetest.OpenNamed(t, n, "b", c.twin)
			devicetest.Expect(t, first.Read(), 80.0)
			devicetest.Expect(t, devicetest.OpenNamed(t, n, "c", c.other).Read(), 5.0)
			devicetest.Expect(t, twin.Read(), `sensor "a" reads it too`)
			devicetest.Expect(t, first.Read(), `sensor "b" reads it too`)
			twin.Close()
			devicetest.Expect(t, first.Read(), 80.0)
			// While an edit respells a source, the old reader is still open.
			devicetest.Expect(t, devicetest.OpenNamed(t, n, "a", c.twin).Read(), 80.0)
		})
	}
}
