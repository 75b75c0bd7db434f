package custody

import (
	"net"
	"net/netip"

	"halden.example/bracket/internal/model/inventory/source"
)

// A host name may stand for any other host, and only a field machine knows for which. So where the ledger knows some sensors
// to have been on one unit, a new host parts them only if both hosts are IP addresses of one family.

// spelling is the address of a Modbus unit.
type spelling struct {
	Device
	outlet
	// family is the number of bits in its IP address, or zero for a host name.
	family int
}

// outlet is what no spelling of a host changes.
type outlet struct {
	port string
	unit uint8
}

// modbusUnitAt reports false for an RTU, which may keep its masters apart. A Modbus gateway gives a late reply to whoever asks next.
func modbusUnitAt(text string) (at spelling, isModbus bool) {
	parsed, _ := source.Parse(text)
	r, isModbus := parsed.(source.Register)
	if at.Device, _ = DeviceOf(parsed); isModbus {
		host, port, _ := net.SplitHostPort(source.PlainAddress(r.Gateway.Address))
		ip, _ := netip.ParseAddr(host)
		at.outlet, at.family = outlet{port, r.Unit}, ip.BitLen()
	}
	return at, isModbus
}

// mayBe is for two addresses of sensors that have been on one unit.
func (s spelling) mayBe(other spelling) bool {
	return s.Device == other.Device || s.outlet == other.outlet && (s.family == 0 || s.family != other.family)
}
