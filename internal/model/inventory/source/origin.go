package source

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
)

// Origin is one register, object, node or key, spelt in one way. Two sensors that share one would count it twice.
type Origin struct {
	// Device is HOST:PORT. Path and Node are of an OPC UA server.
	Device, Path, Node string
	// Key is set, and nothing else, for a value of the feed.
	Key KeyName
	// Point is set, and nothing else, for a point on the sensor link or a value at a broker.
	Point string

	static              string
	table               Table
	unit, register, bit int
}

func (o Origin) String() string {
	if o.Key != "" {
		return fmt.Sprintf("key %s of the feed", o.Key)
	}
	if o.Point != "" {
		return o.Point
	}
	if o.Node != "" {
		return fmt.Sprintf("node %s at opc.tcp://%s%s", o.Node, o.Device, o.Path)
	}
	if o.static != "" {
		return fmt.Sprintf("%s at %s", o.static, o.Device)
	}
	if o.table == 0 {
		return fmt.Sprintf("object %d/%d at %s", o.unit, o.register, o.Device)
	}
	return fmt.Sprintf("register %d of unit %d at %s", o.register, o.unit, o.Device)
}

// Origins returns at least one, and all have one Device.
func Origins(s Source) (origins []Origin) {
	switch s := s.(type) {
	case Register:
		at := Origin{Device: PlainAddress(s.Gateway.Address), unit: int(s.Unit), table: s.Table, bit: s.Bit}
		for at.register = s.First; at.register < s.Own().End; at.register++ {
			origins = append(origins, at)
		}
	case Object:
		origins = []Origin{{Device: PlainAddress(s.Outstation.Address), unit: s.Common, register: s.Address, bit: s.Bit}}
	case Static:
		origins = []Origin{{Device: PlainAddress(s.Channel.Address), static: s.place()}}
	case Linked:
		origins = []Origin{{Point: s.Address()}}
	case Published:
		origins = []Origin{{Point: s.Place()}}
	case Key:
		origins = []Origin{{Key: s.Name}}
	case Node:
		address, path := s.Endpoint.Place()
		origins = []Origin{{Device: address, Path: path, Node: s.plainID()}}
	}
	return origins
}

// Place spells the endpoint's HOST:PORT and its path in one way.
func (e Endpoint) Place() (address, path string) {
	host, path, _ := strings.Cut(strings.TrimPrefix(e.URL, "opc.tcp://"), "/")
	return PlainAddress(host), strings.TrimRight("/"+path, "/")
}

// PlainAddress spells a source's HOST:PORT in one way, for comparing. Connections use it as it was written.
func PlainAddress(address string) string {
	host, port, _ := net.SplitHostPort(strings.ToLower(address))
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(strings.TrimSuffix(host, "."), strings.TrimLeft(port, "0"))
}
