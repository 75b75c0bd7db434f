package cluster

import (
	"testing"
	"time"
)

// sendingWorld has a leader that has begun to send a snapshot to a server that has restarted.
func sendingWorld(t testing.TB) (w *world, joining *host) {
	w = newWorld(t, 1, 3)
	w.quiet, w.forked = true, true
	w.settle(time.Second)
	joining = w.follower()
	joining.kill()
	joining.start()
	w.expect("a snapshot on its way", time.Second, w.leader().member.sendingSnapshot)
	return w, joining
}

// FuzzMessages demands that no message stops a server. Raft's own are left out, since that library trusts its peers as servers do.
func FuzzMessages(f *testing.F) {
	w, joining := sendingWorld(f)
	leader, seat := w.leader().member, joining.member.seat
	disk, transfer := *leader.ownSummary(), leader.lead.followers[seat.id].transfer.id
	for _, msg := range [][]byte{
		encode(kindSeek, new(joining.member.ownSeek())),
		encode(kindWelcome, &welcome{Disk: disk, Address: "somewhere", Listed: true}),
		encode(kindInvite, &invite{disk.Cluster, 7, seat.ballot + 1, 1}),
		encode(kindPart, &snapshotPart{Seat: seat.id, Transfer: 1, Size: 4, Data: []byte("\x02{}\n")}),
		encode(kindPart, &snapshotPart{Seat: seat.id, Transfer: 1, Size: -1}),
		encode(kindReceipt, &receipt{seat.id, transfer, 0, 9}),
		encode(kindReceipt, &receipt{seat.id, transfer, 1, -9}),
		[]byte("\x03\x99\x98\xa0\x00\x93\x00\x00\x00\x96\xdd\xff\xff\xff\xff"), // a seek that claims four billion runs
	} {
		f.Add(msg)
	}
	f.Fuzz(func(t *testing.T, msg []byte) {
		if len(msg) == 0 || messageKind(msg[0]) == kindRaft || messageKind(msg[0]) == kindRaftFromFullDisk {
			return
		}
		var part snapshotPart
		if handle(0, msg[1:], func(_ int, read snapshotPart) { part = read }); part.Size > 1<<24 && part.Size <= maxSnapshot {
			return // It would rightly be given that much memory.
		}
		w, joining := sendingWorld(t)
		leader := w.leader()
		w.isolate(joining, true, true)
		for _, wait := range []time.Duration{askAfterStall + 100*ms, 200 * ms} {
			leader.do(func() { leader.member.Receive(w.now, joining.server, msg) })
			joining.do(func() { joining.member.Receive(w.now, leader.server, msg) })
			joining.do(func() { joining.member.ReceiveStray(w.now, leader.server, msg) })
			w.run(wait)
		}
		forEach(w, func(h *host) { h.member.Status() })
	})
}
