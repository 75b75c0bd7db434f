package lineage

//go:generate go tool msgp -file lineage.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Seek Summary History Range Position Stamp Witness

const (
	// EpochLimit is above every epoch. A group's epochs start from the Unix time in milliseconds.
	EpochLimit = 1 << 46
	// MaxWitnessed is the highest epoch that a witness is believed to show.
	MaxWitnessed = EpochLimit / 4 * 3
	// BallotsPerMs makes a ballot the microsecond of its founding, unless an earlier one was higher.
	BallotsPerMs = 1000
)

// Seek is what a server without a leader keeps telling all the others.
type Seek struct {
	Disk     Summary
	Address  string // its own, if it was added later and so may be unknown
	Group    uint64
	Seat     uint64
	Resigned uint64 // the last term that this seat led
	Round    int    // the last round of the group's invitation that it has answered
	Free     bool   // it would accept an invitation
	Hears    []int
	Promised uint64
	// Witnesses and RolledBack are as in View. Forsaken is the last group that it left because of a witness.
	Witnesses  []Witness
	Forsaken   uint64
	RolledBack uint64
	Full       bool // its disk cannot be written
}

// Summary is what a server tells others of its disk.
type Summary struct {
	Cluster string // its identity
	Group   uint64
	Log     Stamp
	History History
	Servers []int // as the end of the log lists them
	Voters  []int // those of them that have ever caught up
	Voter   bool  // the log counts its own server as one, and may found
	Barred  bool
	Behind  bool   // a witness contradicts it
	Reached uint64 // an index past the end of Log, if it has done without some entries
	// ReachedTerm is the term there, which the next founding must pass.
	ReachedTerm uint64
	// Chosen numbers the last rollback that an operator has asked of this very server.
	Chosen uint64
}

// History is what a log has been through. The methods are in history.go.
type History struct {
	// Runs has the last change of each leader that made any, oldest first. It says nothing up to the index Since.
	Runs  []Position `json:"runs,omitempty"`
	Since uint64     `json:"since,omitempty"`
	// Confirmed is the last change that was on every server's disk.
	Confirmed Position `json:"confirmed,omitzero"`
	// Supersedes names the clusters whose backups were restored into this one.
	Supersedes []string `json:"supersedes,omitempty"`
	// Listed has every server that has belonged, removed ones too.
	Listed []int `json:"listed,omitempty"`
	// Untried says that one server founded the cluster alone, and that there has been no restore since, nor has another server joined.
	Untried bool `json:"untried,omitempty"`
	// RolledBack numbers the last rollback, by which an operator gave up all that this log then lacked. It is above every epoch that was known.
	RolledBack uint64 `json:"rolled_back,omitempty"`
	// ConfirmedLate says that no caller waited for Confirmed. Awaited is then the last change for which one did.
	ConfirmedLate bool     `json:"confirmed_late,omitempty"`
	Awaited       Position `json:"awaited,omitzero"`
	// Leaps has the latest ranges of ballots that its foundings skipped, to reach the wall clock.
	Leaps []Range `json:"leaps,omitempty"`
	// Unasked is the last change that the servers made by themselves, and AskedBefore the last before it that they did not.
	Unasked     Position `json:"unasked,omitzero" msg:"-"`
	AskedBefore Position `json:"asked_before,omitzero" msg:"-"`
	// FoundedAbove is the highest epoch that the disks of its last founders had, and MeetsClock is as in PaceEpochs. Earlier releases drop both.
	FoundedAbove uint64 `json:"founded_above,omitempty" msg:"-"`
	MeetsClock   uint64 `json:"meets_clock,omitempty" msg:"-"`
	// SavedBy is the group that made the first backup of another cluster to be restored, if the backup says.
	// A later one may come from lost disks that had started in between.
	SavedBy uint64 `json:"saved_by,omitempty" msg:"-"`
}

// Range is the numbers between two, without those.
type Range struct {
	Above uint64 `json:"above"`
	Below uint64 `json:"below"`
}

// Has reports whether n is in the range.
func (r Range) Has(n uint64) bool { return r.Above < n && n < r.Below }

// Position names an entry among all the logs of a cluster.
type Position struct {
	Group uint64 `json:"group"`
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Stamp says how advanced a log is. It is zero for an empty disk.
type Stamp struct {
	Ballot uint64 `json:"generation"` // as disks have always named it
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
}

// Witness is what a field process remembers of the log. The methods are in witness.go.
type Witness struct {
	Cluster    string
	Supersedes string // the last cluster whose backup was restored into this one
	Epoch      uint64 // of the last Renewal
	// Last is the last committed change, and Confirmed is as in history.
	Last, Confirmed Position
	Group           uint64 // the one that had the epoch
	// Earlier has the other clusters that this one has superseded, with spaces between.
	Earlier string
	// RolledBack and SavedBy are as in History. Earlier releases tell neither, and leave Full false.
	RolledBack, SavedBy uint64
	Full                bool
}
