package custody

import (
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/inventory/source"
)

//go:generate go tool msgp -file claim.go -o claim_gen.go -io=false -tests=false
//msgp:vartuple Claimant Claim Claims Grant Grants

// Device stands for what must have one master: a Modbus unit, or the address of an RTU. Lists of them are sorted.
// The ledger stores them, so the way that they are computed is a stored format.
type Device uint64

// DeviceOf reports false for a source that any number of processes may read, as an OPC UA server keeps its clients apart.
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
	return Device(xxhash.Sum64String(name)), name != ""
}

func has(devices []Device, d Device) bool {
	_, found := slices.BinarySearch(devices, d)
	return found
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
	// Place is the same for each start with one device folder. Start is random.
	Place, Start uint64
}

func (c Claimant) follows(other Claimant) bool {
	return c.Process == other.Process && c.Place == other.Place
}

// Claim is all the devices of a station that a process reads or wants to read. Serial orders those of one start.
type Claim struct {
	Station string
	Serial  uint64
	Devices []Device
	// Shared says that the process knows of another that hosts the station.
	Shared bool
}

// Claims is a process's message. It leaves out the stations that have no news.
type Claims struct {
	Claimant Claimant
	List     []Claim
	// Outlives repeats the Earlier of a server's message.
	Outlives []uint64
}

// Grant answers a claim.
type Grant struct {
	Station  string
	Serial   uint64
	Withheld []Device
	// WaitsFor names a process that has yet to let go of some of those.
	WaitsFor string
	// Unrecorded says that the log has not taken the claim in time.
	Unrecorded bool
	// Shared says that another process hosts the station too.
	Shared bool
}

// Grants is a server's message.
type Grants struct {
	List []Grant
	// Rivalled has the process's stations that another has just claimed.
	Rivalled []string
	// Earlier has other starts in its place. It must show that it still runs, since the link of one that has ended may linger.
	Earlier []uint64
}
