// Package device reads real meters, over Modbus, OPC UA, IEC 60870-5-104 and DNP3. It never writes to one.
// Each protocol has a package below this one, and package line has what they share.
package device

import (
	"halden.example/bracket/internal/field/device/dnp3"
	"halden.example/bracket/internal/field/device/iec104"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/field/device/modbus"
	"halden.example/bracket/internal/field/device/opcua"
	"halden.example/bracket/internal/model/inventory/source"
)

// These are all that a caller needs in order to read.
type (
	Options = line.Options
	Network = line.Network
	Reader  = line.Reader
	Reply   = line.Reply
	Reading = line.Reading
)

// NewNetwork speaks every protocol. It connects to nothing until the first read.
func NewNetwork(o Options) *Network { return line.NewNetwork(o, speak) }

func speak(n *Network, to source.Line) (line.Protocol, *line.Lock) {
	switch to.(type) {
	case source.Gateway:
		return modbus.Speak(n, to)
	case source.Endpoint:
		return opcua.Speak(n, to)
	case source.Channel:
		return dnp3.Speak(n, to)
	case source.Outstation:
		return iec104.Speak(n, to)
	}
	panic("a line of no known protocol")
}
