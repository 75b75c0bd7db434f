package custody

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory/source"
)

//go:generate go tool msgp -file claim.go -o claim_gen.go -io=false -tests=false
//msgp:vartuple Claimant Claim Claims Grant Grants Heir

// Device stands for what must have one master: a Modbus unit, or the address of an RTU. Lists of them are sorted.
// The ledger stores them, so the way that they are computed is a stored format.
type Device uint64

// DeviceOf gives zero and false for a source that any number of processes may read, as an OPC UA server keeps its clients apart.
func DeviceOf(s source.Source) (Device, bool) {
	var name string
	switch s := s.(type) {
	case source.Register:
		name = source.PlainAddress(s.Gateway.Address) + "/" + strconv.Itoa(int(s.Unit))
	case source.Object:
		name = source.PlainAddress(s.Outstation.Address)
	case source.Static:
		name = source.PlainAddress(s.Channel.Address)
	}
	if name == "" {
		return 0, false
	}
	return Device(xxhash.Sum64String(name)), true
}

func has(devices []Device, d Device) bool {
	_, found := slices.BinarySearch(devices, d)
	return found
}

func isSubset(some, all []Device) bool {
	return !slices.ContainsFunc(some, func(d Device) bool { return !has(all, d) })
}

func those(devices []Device, keep func(Device) bool) (kept []Device) {
	for _, d := range devices {
		if keep(d) {
			kept = append(kept, d)
		}
	}
	return kept
}

// Claimant is one start of a field process.
type Claimant struct {
	// Process is the name in its certificate, or without one that of its first station.
	Process string
	// Place is the same for each start with one device folder. Start is never the same twice.
	Place, Start uint64
	// Machine is the same for starts that can see each other run, until their machine restarts. Zero is none.
	Machine uint64
}

func (c Claimant) follows(other Claimant) bool {
	return c.Process == other.Process && c.Place == other.Place
}

func (c Claimant) isBeside(other Claimant) bool { return c.Machine != 0 && c.Machine == other.Machine }

// Claim is all the devices of a station that a process reads or wants to read. Serial orders those of one start.
type Claim struct {
	Station string
	Serial  uint64
	Devices []Device
	// Shared says that the process knows of another that hosts the station.
	Shared bool
	// Borrows says that it keeps to a lease until the log has a claim of the station.
	Borrows bool
	// Heirs is as the process was told, for the devices that it has not been granted since.
	Heirs []Heir
	// Lent says that a server has let it borrow.
	Lent bool
	// Granted has those of the devices that it was already reading when this was sent. A ledger that has gone back may not know.
	Granted []Device
}

// Heir says that some devices of one station have gone to another, or with it to another process.
type Heir struct {
	From, Station string
	// Process is the station's name if its process is not known.
	Process string
	Devices []Device
	// Era is that of the keeper which told of it.
	Era uint64
}

// Claims is a process's message. It leaves out the stations that have no news.
type Claims struct {
	Claimant Claimant
	List     []Claim
	// Outlives repeats the Earlier of a server's message.
	Outlives []uint64
	// Ended has those of them that do not run on the process's machine. One that does is told of when it ends.
	Ended []uint64
	// Strangers has those that did not run with its device folder, whatever their place.
	Strangers []uint64
}

// Grant answers a claim.
type Grant struct {
	Station  string
	Serial   uint64
	Withheld []Device
	// WaitsFor names a process that has yet to let go of some of those.
	WaitsFor string
	// Unrecorded says that the log has not taken the claim in time, so that the process must borrow.
	Unrecorded bool
	// Shared says that another process hosts the station too.
	Shared bool
	// Wary says that the tenure has a sleeper.
	Wary bool
	// Neighboured has the units whose gateway another process polls too.
	Neighboured []Device
}

// Grants is a server's message.
type Grants struct {
	List []Grant
	// Rivalled has the process's stations that another has just claimed.
	Rivalled []string
	// Earlier has other starts, or a zero. The process must show that it still runs, since the link of one that has ended may linger.
	Earlier []uint64
	// Heirs tells the process who has been given devices that it had.
	Heirs []Heir
}
