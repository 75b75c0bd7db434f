package custody

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"
)

//go:generate go tool msgp -file ledger.go -o ledger_gen.go -io=false -tests=false
//msgp:vartuple Tenure Amendment Departure Stamp Sleeper
//msgp:ignore Ledger

// Tenure says who reads a station's devices, or read them last.
type Tenure struct {
	Station string
	// Version rises by one with each amendment of it.
	Version uint64
	Holder  Claimant
	// Serial is that of the holder's claim.
	Serial  uint64
	Devices []Device
	// Reading is false once the holder has let go of them all.
	Reading bool
	// Assigned says that the holder had the station by an assignment, and not only by its certificate.
	Assigned bool
	// Shared says that the holder knows of another process for the station, and so keeps to a Lease.
	Shared bool
	// Standby says that a server has heard from such a process, which the holder may not know yet.
	Standby bool
	// Restored says that it is from a backup or from disks that were rolled back, and so may be long out of date. With no devices, see Doubting.
	Restored bool
	// Cloned says that the standby has the holder's place, so that a later start there may be either's.
	Cloned bool
	// Wanted says that another start waits for the holder to let go of the station.
	Wanted bool
	// Departed is for the devices that edits have taken from the station. Amendments leave it out, and never end it.
	Departed []Departure
	// Heirs may have read some of its devices since the backup or the disks that the ledger is from. One that has let go has none.
	Heirs []Heir
	// Forerunners has the other processes that have had the station.
	Forerunners []string
	// Units has the sorted ids of each Modbus unit that this station has had, while its sensors are at several. Amendments leave it out, and never end it.
	Units [][]string
	// RolledBack is the site's last rollback, as far as the tenure allows for it.
	RolledBack uint64
	// Beside is only in an amendment. It has the tenures that keep its units, whose versions rise with it, so that two places are not granted a part each.
	Beside []Stamp
	// Sleepers lost the station when their leases lapsed, and have not been heard to let go.
	Sleepers []Sleeper
}

// Sleeper has the serial of the start's last claim that the ledger had.
type Sleeper struct {
	Claimant Claimant
	Serial   uint64
}

// Stamp names a version of a tenure.
type Stamp struct {
	Station string
	Version uint64
}

// Departure has the ids of such sensors. They show where the device now is, whatever its address.
type Departure struct {
	Device  Device
	Sensors []string
	// WasRead says that some process had been granted it.
	WasRead bool
	// Retired has the registers of those that have been retired, until another sensor takes them up.
	Retired []uint64
}

// isEmpty reports whether the ledger can forget it.
func (t *Tenure) isEmpty() bool {
	return len(t.Devices)+len(t.Units)+len(t.Departed)+len(t.Heirs)+len(t.Forerunners) == 0 && !t.Restored
}

// isPresumed reports whether the tenure stands for whoever read the station before the site had a ledger.
func (t *Tenure) isPresumed() bool { return t.Reading && t.Holder.Start == 0 }

func (t *Tenure) isPaired() bool { return t.Shared || t.Standby }

func (t *Tenure) isLike(other *Tenure) bool {
	return t.Holder == other.Holder && t.Serial == other.Serial && t.Reading == other.Reading && t.Assigned == other.Assigned && t.Shared == other.Shared &&
		t.Standby == other.Standby && t.Restored == other.Restored && t.Cloned == other.Cloned && t.Wanted == other.Wanted && slices.Equal(t.Devices, other.Devices) &&
		slices.EqualFunc(t.Heirs, other.Heirs, Heir.isLike) && slices.Equal(t.Sleepers, other.Sleepers)
}

// Amendment replaces tenures. It counts only at the revision of the registry that it was made from.
type Amendment struct {
	Revision uint64
	Tenures  []Tenure
}

// Ledger is in the order of the stations, and is never changed in place.
type Ledger []Tenure

func (l Ledger) find(station string) (int, bool) {
	return slices.BinarySearchFunc(l, station, func(t Tenure, name string) int { return strings.Compare(t.Station, name) })
}

// of returns a blank tenure for a station that has none.
func (l Ledger) of(station string) Tenure {
	if i, found := l.find(station); found {
		return l[i]
	}
	return Tenure{Station: station}
}

// Is reports whether two ledgers are one and the same.
func (l Ledger) Is(other Ledger) bool {
	return len(l) == len(other) && (len(l) == 0 || &l[0] == &other[0])
}

// Amended leaves out each tenure that another server has amended first. One with no devices ends, and leaves only what is known of its past.
func (l Ledger) Amended(a *Amendment, revision uint64) Ledger {
	fresh, grantedTo := map[string]Tenure{}, map[string]Claimant{}
	for _, t := range a.Tenures {
		isOvertaken := func(s Stamp) bool {
			other, isGranted := grantedTo[s.Station]
			return s.Version != l.of(s.Station).Version || isGranted && other != t.Holder
		}
		if _, twice := fresh[t.Station]; !twice && a.Revision == revision && t.Version == l.of(t.Station).Version+1 && !slices.ContainsFunc(t.Beside, isOvertaken) {
			for _, s := range t.Beside {
				grantedTo[s.Station] = t.Holder
			}
			t.Beside = nil
			t.Departed, t.Units = slices.Concat(t.Departed, l.of(t.Station).Departed), slices.Concat(t.Units, l.of(t.Station).Units)
			fresh[t.Station] = t
		}
	}
	if len(fresh) == 0 {
		return l
	}
	next := slices.DeleteFunc(slices.Clone(l), func(t Tenure) bool { _, replaced := fresh[t.Station]; return replaced })
	for station := range grantedTo {
		if i, found := next.find(station); found {
			next[i].Version++
		}
	}
	for _, t := range fresh {
		if len(t.Devices) == 0 {
			old := l.of(t.Station)
			t = Tenure{Station: t.Station, Version: t.Version, Units: t.Units, Departed: t.Departed, Heirs: t.Heirs, Forerunners: t.forerunnersOf(""), Restored: old.isDoubted()}
		}
		if !t.isEmpty() {
			next = append(next, t)
		}
	}
	next.sort()
	return next
}

func (l Ledger) sort() {
	slices.SortFunc(l, func(a, b Tenure) int { return strings.Compare(a.Station, b.Station) })
}

// Save gives what a backup keeps, or nil.
func (l Ledger) Save() []byte {
	if len(l) == 0 {
		return nil
	}
	saved, _ := (&Amendment{Tenures: l}).MarshalMsg(nil) // Appending to a slice cannot fail.
	return saved
}

// Load takes what Save gave.
func Load(saved []byte) (Ledger, error) {
	var a Amendment
	if len(saved) == 0 {
		return nil, nil
	} else if _, err := msgp.Skip(saved); err != nil { // The decoder allocates for whatever length a list claims.
		return nil, err
	}
	_, err := a.UnmarshalMsg(saved)
	for i := range a.Tenures {
		a.Tenures[i].Version = 1
		a.Tenures[i].outdate(0)
	}
	return Ledger{}.Amended(&a, a.Revision), err
}

// predates reports whether it has a holder from before a rollback.
func (t *Tenure) predates(rollback uint64) bool { return len(t.Devices) > 0 && t.RolledBack < rollback }

// outdate takes the holder to be reading, since it may have begun again in the time that has been lost.
func (t *Tenure) outdate(rollback uint64) {
	t.Reading, t.Restored, t.Wanted, t.RolledBack = true, true, false, rollback
}

// Digest tells ledgers apart.
func (l Ledger) Digest() uint64 { return xxhash.Sum64(l.Save()) }

// ReadBy lists the stations whose devices a process may be reading.
func (l Ledger) ReadBy(process string) (stations []string) {
	for _, t := range l {
		if t.Reading && t.Holder.Process == process {
			stations = append(stations, t.Station)
		}
	}
	return stations
}

// Stopped takes an operator's word that a process reads nothing, and so has no standby. An empty name changes nothing.
func (l Ledger) Stopped(process string) Ledger {
	if process == "" {
		return l
	}
	next := slices.Clone(l)
	for i := range next {
		if t := &next[i]; (t.Reading || t.isPaired()) && t.Holder.Process == process {
			t.Reading, t.Shared, t.Standby, t.Cloned, t.Wanted = false, false, false, false, false
			t.Version++
		}
		if heirs, ended := next[i].heirsWithout(func(h Heir) bool { return h.Process == process }); ended {
			next[i].Heirs, next[i].Version = heirs, l[i].Version+1
		}
		if left := slices.DeleteFunc(slices.Clone(l[i].Sleepers), func(s Sleeper) bool { return s.Claimant.Process == process }); len(left) < len(l[i].Sleepers) {
			next[i].Sleepers, next[i].Version = left, l[i].Version+1
		}
	}
	return next
}

// IsSwayedBy reports whether an operator's word that a process is stopped would change anything.
func (l Ledger) IsSwayedBy(process string) bool {
	return !slices.EqualFunc(l, l.Stopped(process), func(a, b Tenure) bool { return a.Version == b.Version })
}
