package device

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/devicetest"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

// openNamed opens one sensor.
func openNamed(t *testing.T, n *Network, id, text string) *site {
	s := &site{tb: t, sensors: 1, readers: []*Reader{n.Open(source.Group([]wire.Spec{{ID: id, Source: text, Period: time.Second}})[0])}}
	t.Cleanup(s.close)
	return s
}

func TestOneOriginUnderTwoNamesIsUnknown(t *testing.T) {
	t.Parallel()
	server, meter, rtu := devicetest.OPCUA(t, false), devicetest.Modbus(t), devicetest.StartRTU(t, devicetest.Points(t, float(1, 80), float(2, 5)))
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
			n := NewNetwork(Options{Dir: t.TempDir(), Wait: patience, FirstConnections: []string{rtu.Address, byName(rtu.Address)}})
			first, twin := openNamed(t, n, "a", c.first), openNamed(t, n, "b", c.twin)
			expect(t, first.read(), 80.0)
			expect(t, openNamed(t, n, "c", c.other).read(), 5.0)
			expect(t, twin.read(), `sensor "a" reads it too`)
			expect(t, first.read(), `sensor "b" reads it too`)
			twin.close()
			expect(t, first.read(), 80.0)
			// While an edit respells a source, the old reader is still open.
			expect(t, openNamed(t, n, "a", c.twin).read(), 80.0)
		})
	}
}
