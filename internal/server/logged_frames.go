package server

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/registry"
)

// framesEntry starts a log entry that holds field frames. No registry format will reach it.
const framesEntry = 0xff

// loggedFrames shares the replicated log between the registry and the frames that the node logs before using them.
// Snapshots leave the frames out, because stations resend their state to each new leader.
type loggedFrames struct {
	*registry.Registry
	engine *engine
}

func (l loggedFrames) Apply(entry []byte) {
	if len(entry) == 0 || entry[0] != framesEntry {
		l.Registry.Apply(entry)
		return
	}
	l.engine.feed(func(now clock.Time) { l.engine.node.Logged(now, entry[1:]) })
}

func (s *server) Log(batch []byte) { s.cluster.Submit(append([]byte{framesEntry}, batch...)) }
