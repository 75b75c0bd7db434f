package modbus

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

// directory puts the gateway at whatever address a name has.
type directory struct {
	*gateway
	hosts map[string]string
}

func (d directory) LookUp(_ context.Context, host string) ([]netip.Addr, error) {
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
			g.network.Dialer = directory{g, hosts}
			devicetest.Expect(t, devicetest.OpenNamed(t, g.network, "a", "modbus://one/holding/80?type=uint16").Read(), 80.0)
			twin := devicetest.OpenNamed(t, g.network, "b", "modbus://two/holding/80?type=uint16")
			devicetest.Expect(t, twin.Read(), `sensor "a" reads it too`)
			time.Sleep(2 * line.IdleLimit)
			hosts["one"], hosts["two"] = first, "192.0.2.2"
			devicetest.Expect(t, twin.Read(), want)
		})
	}
}

func TestTwinIsNoticedHoweverItsSiblingHasFared(t *testing.T) {
	const at = "modbus://one/holding/80?type=uint16"
	for name, meanwhile := range map[string]func(*testing.T, *gateway, *devicetest.Site){
		"nothing": func(*testing.T, *gateway, *devicetest.Site) {},
		"an edit beside it": func(t *testing.T, g *gateway, first *devicetest.Site) {
			devicetest.OpenNamed(t, g.network, "a", at)
			first.Close()
		},
		"a failed read": func(t *testing.T, g *gateway, first *devicetest.Site) {
			sound := g.serve
			g.serve = func(q query) []byte { return q.refuse(unitIsSilent) }
			devicetest.Expect(t, first.Read(), "exception 11")
			g.serve = sound
		},
	} {
		for _, host := range []string{"one", "two"} {
			t.Run(name+", "+host, func(t *testing.T) {
				withGateway(t, func(t *testing.T, g *gateway) {
					g.network.Dialer = directory{g, map[string]string{"one": "192.0.2.1", "two": "192.0.2.1"}}
					first := devicetest.OpenNamed(t, g.network, "a", at)
					devicetest.Expect(t, first.Read(), 80.0)
					meanwhile(t, g, first)
					devicetest.Expect(t, devicetest.OpenNamed(t, g.network, "b", "modbus://"+host+"/holding/80?type=uint16").Read(), `sensor "a" reads it too`)
				})
			})
		}
	}
}
