package evidence

import (
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file batch.go -o batch_gen.go -io=false -tests=false
//msgp:vartuple Moment Batch Arrival Requests ProbeRequest VouchRequest Need Lease Offer Asked Spent
//msgp:replace clock.Time with:int64

// Moment is a time of which a server knows only bounds on its own clock.
type Moment struct{ Earliest, Latest clock.Time }

// Batch is what one server adds to its stream at a time. It holds no reading of that server's clock, and is never changed.
type Batch struct {
	// Bytes is what its field links have carried since its last batch.
	Bytes uint64
	// Gap is what its links leave between messages.
	Gap      time.Duration
	Arrivals []Arrival
	Requests *Requests
	// Ledger announces a revision that the log has committed. WantsLedger asks the others for the whole of theirs.
	Ledger      *breach.Update
	WantsLedger bool
	// Bare counts the pings and checks of the clock on its field links since its last batch. Each costs 1, and is no station's.
	Bare uint32
}

// Size is about how many sensors the batch speaks of.
func (b *Batch) Size() int {
	size := 1
	if b.Ledger != nil {
		size += len(b.Ledger.Changed)
	}
	for i := range b.Arrivals {
		for j := range b.Arrivals[i].Frames {
			size += b.Arrivals[i].Frames[j].Entries()
		}
	}
	if b.Requests != nil {
		size += b.Requests.Size() / 8
	}
	return size
}

// Arrival is a field process's message. It came Age before its batch was sealed, and left the process at least Relayed
// and Held after a message of this server's, which was sent EchoAge before the sealing. Held is the part since the process last heard its gateway.
type Arrival struct {
	Process, Move               uint64
	Age, EchoAge, Relayed, Held time.Duration
	// Undated says that no message of this server is known to have come before it.
	Undated bool
	Frames  wire.Frames
	// DeviceRequests and DeviceBytes are its wire.Traffic.
	DeviceRequests, DeviceBytes uint64
	// Rationed is as in wire.Up.
	Rationed bool
}

// Requests is what a server wants of the field, or has told it. Every server notes them, and each station's gateway acts.
// Losing one costs time or money, and never truth.
type Requests struct {
	// Layout is the ID of the layout in which the indexes below hold.
	Layout    uint64
	Probes    []ProbeRequest
	Vouches   []VouchRequest
	Snapshots []int32
	Needs     []Need
	Leases    []Lease
	Offers    []Offer
	Asked     []Asked
	Spent     []Spent
}

// Size is the number of requests.
func (r *Requests) Size() int {
	return len(r.Probes) + len(r.Vouches) + len(r.Snapshots) + len(r.Needs) + len(r.Leases) + len(r.Offers) + len(r.Asked) + len(r.Spent)
}

// ProbeRequest asks a sensor for its samples From to Through. It leaves Wait after it was made.
type ProbeRequest struct {
	Sensor        int32
	From, Through int64
	Wait          time.Duration
	// Copies is how many more of it leave with it, in case it is late. Only one that does not wait has any.
	Copies uint8
	// Past asks for nothing after Through. It needs level 2.
	Past bool
}

// VouchRequest asks a sample group's station to speak in time for a deadline, unless it has since its frame Seq.
type VouchRequest struct {
	SampleGroup int32
	Seq         uint64
	Deadline    time.Duration
	// LastCall asks it to wait for no more signals, this once.
	LastCall bool
}

// Need says that in a sample a question with this deadline wanted a vouch of a sample group at least once in Stride samples.
type Need struct {
	SampleGroup, Stride int32
	Sample              int64
	Deadline            time.Duration
	// Aged says that it would do without, if no fresh question wanted any.
	Aged bool
	// Unless Phase is zero, it wants one at each still, which is that long after a multiple of their interval on the sampling clock.
	Phase time.Duration
	// FreshFor is how much longer an Aged one expects that, going by its question's other sample groups.
	FreshFor time.Duration
}

// Lease is a standing order that a station was sent: to vouch unasked once in Every, unless that is zero.
type Lease struct {
	Station         int32
	Every, Patience time.Duration
	// Phase is zero unless those vouches are for stills.
	Phase time.Duration
}

// Offer is a promise that a sensor was offered.
type Offer struct {
	Sensor  int32
	Promise wire.Promise
}

// Asked is what a round needed of one set of a question. It is one of two cases, or else it is for the planners.
type Asked struct {
	Query            string
	SkipOutOfService bool
	Set              int32
	// Width was wanted within Deadline, if that is not zero.
	Width    float64
	Deadline time.Duration
	// Spare says that the promises left width to spare.
	Spare bool
	// Otherwise probes were sent to reach Width, and Dearest is the most that a unit of width cost.
	Dearest float64
	// Ahead says that Width is for on-demand sensors to be read ahead for, and not for the policy.
	Ahead bool
	// Undercut says that another partition holds the min, which is at most Lowest. A max is the min of the negated values.
	// For a question that ranks, Lowest is where its value most likely is.
	Undercut bool
	Lowest   float64
	// Age is how long the query had waited for its round, in a crowd. The policy looks for questions that come at regular times.
	Age time.Duration
	// AtStills says that Width is needed only at those, and Age is then that of the latest.
	AtStills bool

	// Question saves the server that made the note from looking it up.
	Question *query.Question `msg:"-"`
}

// Spent is field cost that a client with a budget has caused.
type Spent struct {
	Client       string
	Budget, Cost float64
	// Question, unless it is zero, is the hash of one that has shaped promises. Streaming its sensors would cost so much.
	Question  uint64
	Streaming float64
	// Reserved is what was paid from the reserve for checks of limits.
	Reserved float64
}
