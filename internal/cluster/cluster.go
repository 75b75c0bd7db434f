package cluster

import (
	"errors"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

const (
	// MaxServers is the size of the largest cluster.
	MaxServers = 9
	// MaxServerNumber is the highest number that a server may have.
	MaxServerNumber = 255
	// EpochLimit is above every epoch. A group's epochs start from the Unix time in milliseconds.
	EpochLimit = lineage.EpochLimit
	// Unnamed stands for the cluster that wrote a backup before backups had names in them.
	Unnamed = lineage.Unnamed
	// MaxProposal is the length of the longest proposal.
	MaxProposal = 1792 << 20
)

// Events tells the user who leads. A member starts as if after Follow(0).
type Events interface {
	// Lead says that this server leads and has applied every earlier entry.
	Lead(epoch uint64)
	// Follow names the leader. It is 0 when none is known, and while catching up.
	Follow(leader int)
}

// LogReader is given a log.
type LogReader = disk.LogReader

// StateMachine is the state that the log builds.
type StateMachine interface {
	LogReader
	Snapshot() []byte
	// Scratch returns an empty one that nobody else can see.
	Scratch() StateMachine
}

// Network may lose, delay, repeat and reorder messages. Bulk ones should not hold up the others.
type Network interface {
	Send(to int, msg []byte, bulk bool)
}

// The ways in which a proposal or a change of servers can end without success.
var (
	ErrNotLeader      = errors.New("this server is not the leader")
	ErrBusy           = errors.New("too many changes are waiting to be stored")
	ErrUnknownOutcome = errors.New("leadership was lost, so the change may or may not have been made")
	ErrNotListed      = errors.New("not in the cluster")
	ErrStopped        = errors.New("this server has stopped")
)
