package cluster

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
)

// messageKind is a message's first byte. The peer link's greeting carries the format's version.
// Unknown kinds are ignored, so one that a server can do without needs no new version.
type messageKind byte

const (
	kindRaft messageKind = iota + 1
	kindSnapshot
	kindSeek
	kindWelcome
	kindInvite
)

// seek is what a server without a leader keeps telling all the others.
type seek struct {
	Cluster  string   `json:"cluster"` // the identity on its disk
	Address  string   `json:"address"` // its own, if it was added later and so may be unknown
	Group    uint64   `json:"group"`
	Seat     uint64   `json:"seat"`
	Resigned uint64   `json:"resigned"` // the last term that this seat led
	Round    int      `json:"round"`    // the last round of the group's invitation that it has answered
	Free     bool     `json:"free"`     // it would accept an invitation
	Voter    bool     `json:"voter"`    // its own log counts it as a voter
	Hears    []int    `json:"hears"`
	Promised uint64   `json:"promised"`
	Log      logStamp `json:"log"`
}

// welcome is what a leader tells a seeker from outside its group, and a server that it does not hear.
type welcome struct {
	Cluster    string `json:"cluster"`
	Address    string `json:"address"` // as in seek
	Group      uint64 `json:"group"`
	Generation uint64 `json:"generation"`
	Listed     bool   `json:"listed"` // the seeker is one of the cluster's servers
}

// invite asks a seeker to leave its group for one that is being founded.
type invite struct {
	Cluster    string `json:"cluster"` // empty if the founder's disk is, and so the cluster will be new
	Group      uint64 `json:"group"`
	Generation uint64 `json:"generation"`
	Round      int    `json:"round"`
}

func encode(kind messageKind, body any) []byte {
	return append([]byte{byte(kind)}, must(json.Marshal(body))...)
}

func encodeRaft(msg proto.Message) []byte {
	return must(proto.MarshalOptions{}.MarshalAppend([]byte{byte(kindRaft)}, msg))
}

func handle[T any](from int, body []byte, handler func(int, T)) {
	var msg T
	if json.Unmarshal(body, &msg) == nil {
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
