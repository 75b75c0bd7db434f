package cluster

import (
	"github.com/tinylib/msgp/msgp"
	"google.golang.org/protobuf/proto"

	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/transport/peer"
)

//go:generate go tool msgp -file message.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple snapshotPart receipt welcome invite diskFault fieldNews
//msgp:ignore messageKind

// messageKind is a message's first byte. Unknown kinds are skipped, so one that a server can do without needs no new level.
type messageKind byte

const (
	kindRaft messageKind = iota + 1
	_
	kindSeek
	kindWelcome
	kindInvite
	kindPart
	kindReceipt
	kindRaftFromFullDisk // what it acknowledges may not be stored
	kindFieldNews
)

// welcome is what a leader tells a seeker from outside its group, and a server that it does not hear.
type welcome struct {
	Disk    lineage.Summary
	Address string // as in lineage.Seek
	Listed  bool   // the seeker is one of the cluster's servers
}

// fieldNews shares a seat's claims with its group, since a station may reach only one server.
type fieldNews struct {
	Group, Witnessed uint64
	Unproven         int
}

// invite asks a seeker to leave its group for one that is being founded.
type invite struct {
	Cluster string // empty if the founder's disk is, and so the cluster will be new
	Group   uint64
	Ballot  uint64
	Round   int
}

// snapshotPart is a piece of an encoded snapshot, with Raft's offer of the whole.
type snapshotPart struct {
	Seat, Transfer      uint64
	Round, Size, Offset int
	Offer, Data         []byte
}

// receipt answers a part with how much of the snapshot has arrived.
type receipt struct {
	Seat, Transfer uint64
	Round, Bytes   int
}

// diskFault is why its sender's log cannot be written, and which logs it has set aside. It has a stream of its own, and so no kind.
type diskFault struct{ Cause, SetAside string }

func encode(kind messageKind, body msgp.Marshaler) []byte {
	return must(body.MarshalMsg([]byte{byte(kind)}))
}

func encodeRaft(kind messageKind, msg proto.Message) []byte {
	return must(proto.MarshalOptions{}.MarshalAppend([]byte{byte(kind)}, msg))
}

func handle[T any, P interface {
	*T
	msgp.Unmarshaler
}](from int, body []byte, handler func(int, T)) {
	var msg T
	if _, err := peer.Decode(body, P(&msg)); err == nil {
		handler(from, msg)
	}
}

// must and check guard calls that only a bug in this package can make fail.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
