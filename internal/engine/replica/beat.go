package replica

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

//go:generate go tool msgp -file beat.go -o codec_gen.go -io=false -tests=false
//msgp:vartuple Beat Identity Retirement List Position Run Entry
//msgp:replace clock.Time with:int64

// Identity is one start of a server, and names the stream that it writes. Start is never zero, and rises with each start.
type Identity struct {
	Server int
	Start  uint64
}

// Retirement says that the streams of a server's starts before one are forgotten, and how many entries they had in all.
type Retirement struct {
	Before  Identity
	Entries uint64
}

// List is the servers that count towards a majority, from one index of the registry's log on.
type List struct {
	Index   uint64
	Servers []int
}

// Beat is what one server tells another. It may be lost, repeated or overtaken, and is never changed once it is sent.
type Beat struct {
	Cluster    string
	Generation uint64
	From       Identity
	// Sent is the sender's clock. Unless EchoOf is zero, the sender has had the receiver's beat Echo, of that start, for Held.
	Sent, Echo clock.Time
	Held       time.Duration
	EchoOf     uint64
	// Urgent asks for a beat in return at once.
	Urgent bool
	// Live says that the sender has caught up, so that its positions count. Leaving says that it wants no field links.
	Live, Leaving bool

	// Starts is the newest identity known of each server.
	Starts  []Identity
	Retired []Retirement
	// Lists is in order. A majority of each is needed.
	Lists     []List
	Positions []Position
	// Built is the newest inventory that the sender could use, and Wanted the one that it agrees to.
	Built, Wanted uint64
	// Trip is the sender's round trip to a majority.
	Trip time.Duration
	// Suspects is the servers that the sender has not heard from lately.
	Suspects []int

	Runs []Run
	// Group is as in Members.
	Group uint64
	// Fences is as in SetFences, and NodeLoad as in SetNodeLoad. Only the site's replicas have them.
	Fences   []uint64
	NodeLoad float32
	// SiteAge is as in ShareSiteAge, or zero if that is not told.
	SiteAge time.Duration
	// Placed and FieldLinks are each one more than in the sender's Standing, or zero if that is not told.
	Placed, FieldLinks uint64
	// Lagging is the servers that the sender hears, but that have not caught up or lack the inventory in force. Only the site's replicas tell it.
	Lagging []int
}

// Position is how far the sender has got in one stream. Entries are numbered from 1.
type Position struct {
	Stream Identity
	// It can no longer pass on the entries up to Trimmed.
	Trimmed, Applied, Held uint64
}

// Run is consecutive entries of one stream.
type Run struct {
	Stream  Identity
	First   uint64
	Entries []Entry
}

// Entry is one batch in a stream. Each server that takes it puts its times on its own clock.
type Entry struct {
	Sealed evidence.Moment
	Batch  *evidence.Batch
}
