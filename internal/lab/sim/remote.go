package sim

import (
	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
)

// A remote device runs in another process. Its unit then has no Device, and only prices, delays and loses its datagrams.

// Hear takes a datagram that a remote device has sent. It is lost if no station has enrolled that device yet.
func (f *Field) Hear(now clock.Time, from hub.Path, datagram []byte) {
	f.catchUp(now)
	if _, err := sensorwire.Parse(datagram); err != nil {
		return
	}
	if u := f.unitAt(from); u != nil {
		u.say(datagram)
	}
}

// unitAt takes a new connection for a change of address.
func (f *Field) unitAt(connection hub.Path) *unit {
	if u := f.connected[connection]; u != nil {
		return u
	}
	for i := range f.sites {
		for _, u := range f.sites[i].units {
			if connection.SpeaksFor(u.name) {
				delete(f.connected, u.connection)
				f.connected[connection], u.connection, u.address = u, connection, u.address+1
				return u
			}
		}
	}
	return nil
}
