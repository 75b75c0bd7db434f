package publish

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/transport/socket"
)

// Outlet is where Modbus is served, and to whom. The protocol has no login, so only loopback needs no allowing.
type Outlet struct {
	address string
	allowed []netip.Prefix
}

// NewOutlet takes HOST:PORT, and the addresses or networks of masters on other machines. Without those, an empty host is loopback.
func NewOutlet(address string, allow []string) (*Outlet, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("--modbus must be HOST:PORT: %w", err)
	}
	o := &Outlet{address: address}
	for _, text := range allow {
		network, err := netip.ParsePrefix(text)
		if one, oneErr := netip.ParseAddr(text); oneErr == nil {
			network = netip.PrefixFrom(one, one.BitLen())
		} else if err != nil {
			return nil, fmt.Errorf("--allow %q is neither an IP address nor a network such as 10.1.2.0/24", text)
		}
		o.allowed = append(o.allowed, network)
	}
	if len(allow) == 0 {
		if host = cmp.Or(host, "127.0.0.1"); !socket.IsLoopback(host) {
			return nil, fmt.Errorf("other machines can reach %s, and Modbus has no login: name the masters with --allow", address)
		}
		o.address = net.JoinHostPort(host, port)
	}
	return o, nil
}

func (o *Outlet) allows(master string) bool {
	from, _ := netip.ParseAddrPort(master) // An address that is not valid is in no network.
	address := from.Addr().Unmap().WithZone("")
	return address.IsLoopback() || slices.ContainsFunc(o.allowed, func(network netip.Prefix) bool { return network.Contains(address) })
}

// Serve listens until stop is called.
func (o *Outlet) Serve(f *Follower) (stop func() error, _ error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", o.address)
	if err != nil {
		return nil, err
	}
	go newMasters(maxMasters, newRegisters(o, f).respond).serve(listener)
	slog.Info("serving Modbus", "listen", o.address, "allow", o.allowed, "points", len(f.rows))
	return listener.Close, nil
}

// registers shows the same blocks as holding and as input registers, and refuses all else.
type registers struct {
	outlet     *Outlet
	follower   *Follower
	units      map[int][]board.Block
	complaints rate.Sometimes
}

func newRegisters(o *Outlet, f *Follower) *registers {
	r := &registers{outlet: o, follower: f, units: map[int][]board.Block{}, complaints: rate.Sometimes{Interval: complainEvery}}
	for _, row := range byAddress(f.rows) {
		r.units[row.Unit] = append(r.units[row.Unit], row.Block)
	}
	r.units[0], r.units[255] = r.units[firstUnit], r.units[firstUnit] // Masters use these for a device that is no gateway.
	return r
}

// These are the protocol's own numbers.
const (
	readHolding, readInput, exceptionFlag         = 3, 4, 0x80
	illegalFunction, illegalAddress, illegalValue = 1, 2, 3
	mostRegisters, allAddresses                   = 125, 1 << 16
)

// longestWait outlasts hedgeAfter, and is within the 2 s that a master is told to allow.
const longestWait = 1600 * time.Millisecond

func (r *registers) read(unit, first, count int) (values []uint16, err error) {
	r.follower.readAwake(clock.Now().Add(longestWait), func(b board.Board, now clock.Time) {
		values, err = b.Registers(now, r.units[unit], first, count)
	})
	return values, err
}

// respond takes a request from its function code on.
func (r *registers) respond(master string, unit byte, request []byte) []byte {
	function := request[0]
	if function != readHolding && function != readInput {
		return []byte{function | exceptionFlag, illegalFunction}
	}
	var read struct{ First, Count uint16 }
	refuse := func(exception byte, cause any) []byte {
		r.complaints.Do(func() {
			slog.Warn("refused a Modbus read", "master", master, "unit_id", unit, "address", read.First, "count", read.Count, "cause", cause)
		})
		return []byte{function | exceptionFlag, exception}
	}
	switch n, _ := binary.Decode(request[1:], binary.BigEndian, &read); { // It takes no bytes if there are too few.
	case !r.outlet.allows(master):
		return refuse(illegalFunction, "--allow does not name that master")
	case n != len(request)-1 || read.Count == 0 || read.Count > mostRegisters:
		return refuse(illegalValue, "a read must be of 1 to 125 registers")
	case int(read.First)+int(read.Count) > allAddresses:
		return refuse(illegalAddress, "it goes past the last address")
	}
	values, err := r.read(int(unit), int(read.First), int(read.Count))
	if err != nil {
		return refuse(illegalAddress, err)
	}
	response, _ := binary.Append([]byte{function, byte(2 * len(values))}, binary.BigEndian, values) // Those have a fixed size.
	return response
}
