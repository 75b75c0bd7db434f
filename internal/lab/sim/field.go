package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// Host is the station logic that a field drives, as station.Host provides it.
type Host interface {
	Signal(now clock.Time, station int, sensor uint16, s wire.Signal)
	Report(now clock.Time, station int, r *wire.Report)
	Read(now clock.Time, station int, r *wire.Report, took time.Duration)
	Receive(now clock.Time, server int, d *wire.Down)
	Tick(now clock.Time) (next clock.Time)
	Restart(now clock.Time, station int)
}

// Config describes one field process.
type Config struct {
	Inventory *inventory.Inventory
	Truth     []workload.Series
	// Reads, unless it is nil, is for each sensor nil, or when its station reads it as it would a real device.
	Reads []Reads
	// Wired, if set, takes the place of Truth and Reads. Any station can then read any of the inventory's sensors, however it is declared.
	Wired func(station string, spec wire.Spec) (*workload.Series, Reads)
	// Faults that strike servers, or stations hosted elsewhere, are ignored.
	Faults []workload.Fault
	// Hosts picks this process's stations from the inventory. Nil picks all.
	Hosts   func(station int) bool
	Servers int
	Near    []int
	Uplink  station.Uplink
	Seed    uint64
	// Machine is zero unless a server may share the process's clock.
	Machine uint64
	// Acknowledged, if set, hears of each report when its station learns that it was acknowledged.
	Acknowledged func(record.Report)
	// Answered, if set, hears of each read of a when-asked sensor as its station gets it.
	Answered func(station string, spec wire.Spec, read AskedRead)
	// Unsized leaves the bytes to be counted at real sockets, which saves encoding each message twice.
	Unsized bool
	// SensorLink may be nil.
	SensorLink *SensorLink
	// Intercept, if set, puts something between the stations and the rest of the field.
	Intercept func(Host) Host
}

// Field is some stations and their sensors. Its times are measured from the workload's start, and never fall.
type Field struct {
	config Config
	now    clock.Time
	// host is bare, unless it is intercepted.
	host   Host
	bare   *station.Host
	sites  []site
	byName map[string]int
	wheel  *Wheel[event]
	random *rand.Rand
	meter  *meter
	faults faults
	// connected has the unit at the other end of each connection from a remote device.
	connected map[hub.Path]*unit
	// homes has the server in use for each partition.
	homes      map[uint64]int
	milestones Milestones
}

// site is a station's surroundings: its devices, its clocks and the state of its link.
type site struct {
	inventory.Station
	phase   time.Duration
	devices []device
	// enrolment rises with each sensor list. kept gives each sensor's index in the sensor list before, or -1.
	enrolment uint32
	kept      []int
	// A station that is down is also cut.
	cut, down bool
	ackLog    ackLog
	debt      debt
	// hub is nil unless some sensor is on the sensor link.
	hub   *hub.Hub
	units map[source.DeviceName]*unit
}

// NewField starts a field whose stations know nothing yet.
func NewField(now clock.Time, c Config) *Field {
	c.SensorLink = cmp.Or(c.SensorLink, new(SensorLink))
	f := &Field{
		config: c, now: now, byName: map[string]int{}, wheel: NewWheel[event](now),
		random: rand.New(rand.NewPCG(c.Seed, 0)), connected: map[hub.Path]*unit{}, homes: map[uint64]int{},
	}
	var names []string
	for i, s := range c.Inventory.Stations {
		if c.Hosts == nil || c.Hosts(i) {
			f.byName[s.Name] = len(names)
			names = append(names, s.Name)
			f.sites = append(f.sites, site{Station: s, phase: c.Truth[s.First].Phase, units: map[source.DeviceName]*unit{}})
		}
	}
	f.wheel.Ahead = f.prefetch
	f.meter = newMeter(len(names))
	f.meter.unsized = c.Unsized
	f.bare = station.NewHost(station.Config{Stations: names, Servers: c.Servers, Near: c.Near, Driver: driver{f}, Uplink: uplink{f}, Seed: c.Seed, Machine: c.Machine})
	if f.host = f.bare; c.Intercept != nil {
		f.host = c.Intercept(f.host)
	}
	for _, fault := range c.Faults {
		f.Inject(fault)
	}
	return f
}

// Advance plays everything that happens up to now. Call it after each batch of Receive, and no later than next.
func (f *Field) Advance(now clock.Time) (next clock.Time) {
	f.catchUp(now)
	next = f.tickHubs(f.host.Tick(now))
	f.meter.settle()
	return min(next, f.wheel.Next())
}

func (f *Field) catchUp(now clock.Time) {
	f.wheel.Run(now, f.handle)
	f.now = now
}

// Totals returns what the field has cost so far.
func (f *Field) Totals() Totals { return f.meter.read() }
