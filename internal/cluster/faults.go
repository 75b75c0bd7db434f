package cluster

import (
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/peer"
)

// diskFaults passes on why a server's log cannot be written, since to the others it only looks slow.
// It passes on the logs that a server has set aside too, so that every status names them.
type diskFaults struct {
	send   func(server int, fault *diskFault)
	tellAt clock.Time
	heard  sync.Map // server to heardFault
}

type heardFault struct {
	diskFault
	at clock.Time
}

func (f *diskFaults) open(mesh *peer.Mesh) {
	f.send = peer.Typed(mesh, "disk-faults", func(from int, fault *diskFault) { f.heard.Store(from, heardFault{*fault, clock.Now()}) })
}

// exchange tells the others of this server's troubles, and adds everyone's to the status.
func (f *diskFaults) exchange(status *Status, setAside string) {
	now := clock.Now()
	own, conflicts := diskFault{status.DiskFault, setAside}, []string{status.Conflict, setAside}
	tell := own != diskFault{} && now >= f.tellAt
	if tell {
		f.tellAt = now.Add(seekMemory)
	}
	for i := range status.Members {
		member := &status.Members[i]
		if member.Server == status.Self {
			member.DiskFault = status.DiskFault
			continue
		}
		if tell {
			f.send(member.Server, &own)
		}
		if last, ok := f.heard.Load(member.Server); ok && now.Sub(last.(heardFault).at) < diskMemory {
			member.DiskFault = last.(heardFault).Cause
			conflicts = append(conflicts, last.(heardFault).SetAside)
		}
	}
	status.Conflict = strings.Join(slices.DeleteFunc(conflicts, func(text string) bool { return text == "" }), ". Also, ")
}
