package custody

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"halden.example/bracket/internal/model/inventory"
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

// rewired has the sensors that an edit gives another address, at which their station has already been granted a unit of its own.
// That was polled beside their old one, so it is another device.
func (l Ledger) rewired(before, after *inventory.Site) map[string]bool {
	all, unitOf := map[string]bool{}, sync.OnceValue(l.unitsByID)
	for i := range l {
		t := &l[i]
		if partition, listed := after.PartitionOf(t.Station); !listed || after.Shares(before, partition) {
			continue
		}
		had := sync.OnceValue(func() map[Device][]string {
			ids := map[Device][]string{}
			for id, text := range sensorsOf(before, t.Station) {
				d, _ := deviceAt(text)
				ids[d] = append(ids[d], id)
			}
			return ids
		})
		for id, text := range sensorsOf(after, t.Station) {
			if was := before.Sensor(id); was != nil && was.Source != text {
				at, isModbus := modbusUnitAt(text)
				old, _ := deviceAt(was.Source)
				isOfItsUnit := func(other string) bool { _, found := slices.BinarySearch(unitOf()[id], other); return found }
				if isModbus && at.Device != old && has(t.Devices, at.Device) && len(had()[at.Device]) > 0 && !slices.ContainsFunc(had()[at.Device], isOfItsUnit) {
					all[id] = true
				}
			}
		}
	}
	return all
}

// forget parts some sensors from their former units, in a ledger that nobody else has yet.
func (l Ledger) forget(ids map[string]bool) {
	without := func(all []string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(id string) bool { return ids[id] })
	}
	for i := 0; i < len(l) && len(ids) > 0; i++ {
		units, departed := l[i].Units, l[i].Departed
		l[i].Units, l[i].Departed = nil, nil
		for _, unit := range units {
			if unit = without(unit); len(unit) > 0 {
				l[i].Units = append(l[i].Units, unit)
			}
		}
		for _, gone := range departed {
			if gone.Sensors = without(gone.Sensors); len(gone.Sensors) > 0 {
				l[i].Departed = append(l[i].Departed, gone)
			}
		}
	}
}
