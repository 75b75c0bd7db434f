package node

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
)

//go:generate go tool msgp -file message.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Message CopyRequest Copy Recollect Recollection
//msgp:replace clock.Time with:int64

// Message is what one server sends another. One of its pointers is set. It may be lost.
type Message struct {
	Beat        *replica.Beat
	CopyRequest *CopyRequest
	Copy        *Copy
	// Answered is a request that was repeated. It travels behind its Copy, so if it arrives alone, that was lost.
	Answered *CopyRequest
	// Amendment is for whichever server leads the registry.
	Amendment *breach.Amendment
	// Partition is the one whose node it is for.
	Partition uint64
	// Wish is for the host of the registry's leader.
	Wish *placement.Wish
	// Era is set if an Amendment is what the sender's site node knows and the ledger lacks. It is also set with Departing.
	Era uint64
	// Departing is sensors that an edit moves to other partitions.
	Departing    []evidence.Trace
	Recollect    *Recollect
	Recollection *Recollection
	// TracedAt is no later than when its traces were made, on the sender's clock.
	TracedAt clock.Time
}

// OfCopy reports whether the message belongs on the connection for copies, which keeps their order.
func (m *Message) OfCopy() bool { return m.Copy != nil || m.Answered != nil || m.Recollection != nil }

// CopyRequest asks one start of a server for its evidence, from one of its stations on.
type CopyRequest struct {
	Generation, Start uint64
	// Asker and Attempt come back with the copy.
	Asker, Attempt uint64
	From           int
	// Losses counts the answers that are known to have been lost. A request that is only repeated is not answered twice.
	Losses int
	// Extra is how many more parts may follow the first without another request.
	Extra int
}

// Copy is the evidence of some stations, as of a time on the sender's clock.
type Copy struct {
	Request  CopyRequest
	At       clock.Time
	Stations []evidence.Extract
	Last     bool
	// Ledger is the revision that is stable. The asker has skipped its announcement.
	Ledger uint64
	// Offset is how many stations earlier parts have given for this request. More says that another follows unasked.
	Offset int
	More   bool
	// Shortfalls, in the last part, is what clients lack of their full savings.
	Shortfalls []evidence.Spent
	// Unlogged, in the last part, is the breaches that the sender knows of and the ledger lacks.
	Unlogged []breach.Breach
}

// Recollect asks a server for its traces, from one of its stations on.
type Recollect struct {
	From int
}

// Recollection is the traces of the stations before Next.
type Recollection struct {
	From, Next int
	Last       bool
	Traces     []evidence.Trace
	Lost       []evidence.LostStation
}
