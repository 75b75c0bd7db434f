package publish

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/simonvetter/modbus"
	"golang.org/x/time/rate"

	"halden.example/bracket/internal/server/publish/board"
	"halden.example/bracket/internal/transport/socket"
)

const (
	maxMasters = 1000
	masterIdle = 5 * time.Minute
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
	server, err := modbus.NewServer(&modbus.ServerConfiguration{
		URL: "tcp://" + o.address, Timeout: masterIdle, MaxClients: maxMasters, Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}, newRegisters(o, f))
	if err != nil {
		return nil, err
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	slog.Info("serving Modbus", "listen", o.address, "allow", o.allowed, "points", len(f.rows))
	return server.Stop, nil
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

func (r *registers) HandleInputRegisters(q *modbus.InputRegistersRequest) ([]uint16, error) {
	refuse := func(exception error, cause any) ([]uint16, error) {
		r.complaints.Do(func() {
			slog.Warn("refused a Modbus read", "master", q.ClientAddr, "unit_id", q.UnitId, "address", q.Addr, "count", q.Quantity, "cause", cause)
		})
		return nil, exception
	}
	if !r.outlet.allows(q.ClientAddr) {
		return refuse(modbus.ErrIllegalFunction, "--allow does not name that master")
	}
	values, err := r.follower.registers(r.units[int(q.UnitId)], int(q.Addr), int(q.Quantity))
	if err != nil {
		return refuse(modbus.ErrIllegalDataAddress, err)
	}
	return values, nil
}

func (r *registers) HandleHoldingRegisters(q *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if q.IsWrite {
		return nil, modbus.ErrIllegalFunction
	}
	return r.HandleInputRegisters(&modbus.InputRegistersRequest{ClientAddr: q.ClientAddr, UnitId: q.UnitId, Addr: q.Addr, Quantity: q.Quantity})
}

func (*registers) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*registers) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}
