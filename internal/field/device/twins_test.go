package device

import (
	"context"
	"net"
	"net/netip"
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

// directory puts the gateway at whatever address a name has.
type directory struct {
	*gateway
	hosts map[string]string
}

func (d directory) LookupNetIP(_ context.Context, _, host string) ([]netip.Addr, error) {
	return []netip.Addr{netip.MustParseAddr(d.hosts[host])}, nil
}

func (d directory) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, _, _ := net.SplitHostPort(address)
	conn, err := d.gateway.DialContext(ctx, network, address)
	return connTo{conn, &net.TCPAddr{IP: net.ParseIP(d.hosts[host]), Port: 502}}, err
}

type connTo struct {
	net.Conn
	peer net.Addr
}

func (c connTo) RemoteAddr() net.Addr { return c.peer }

func TestTwinStaysUnknownWhenBothNamesMove(t *testing.T) {
	for first, want := range map[string]any{"192.0.2.2": `sensor "a" reads it too`, "192.0.2.1": 80.0} {
		withGateway(t, func(t *testing.T, g *gateway) {
			hosts := map[string]string{"one": "192.0.2.1", "two": "192.0.2.1"}
			g.network.dialer = directory{g, hosts}
			expect(t, openNamed(t, g.network, "a", "modbus://one/holding/80?type=uint16").read(), 80.0)
			twin := openNamed(t, g.network, "b", "modbus://two/holding/80?type=uint16")
			expect(t, twin.read(), `sensor "a" reads it too`)
			time.Sleep(2 * idleLimit)
			hosts["one"], hosts["two"] = first, "192.0.2.2"
			expect(t, twin.read(), want)
		})
	}
}
