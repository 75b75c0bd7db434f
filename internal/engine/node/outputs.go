package node

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// outputs joins the node's parts to each other and to the outside.
type outputs struct{ *Node }

func (n outputs) Send(server int, b *replica.Beat)  { n.Out.ToPeer(server, &Message{Beat: b}) }
func (n outputs) ToField(link uint64, d *wire.Down) { n.Out.ToField(link, d) }
func (n outputs) Alarm(name, text string)           { n.Out.Alarm(name, text) }
func (n outputs) Moved(p *evidence.Process)         { n.gateway.Moved(p) }

func (n outputs) FieldAhead(generation uint64) {
	n.fieldGeneration, n.fieldDue = generation, n.now.Add(fieldWait)
}

func (n outputs) Resolve(query string, skipOutOfService bool) {
	n.Out.Resolve(n.Grid, query, skipOutOfService)
}

func (n outputs) Confirm() {
	if n.replica != nil {
		n.replica.Confirm()
	}
}

func (n outputs) Held(stream replica.Identity, e replica.Entry) {
	if n.keeper.HearOfLedger(e.Batch); e.Batch.Requests != nil {
		n.peerRequests = append(n.peerRequests, peerEntry{e, stream.Server})
	}
}

func (n outputs) Apply(stream replica.Identity, e replica.Entry) (work int) {
	if e.Batch.Ledger != nil {
		n.store.FinishFrames(n) // The ledger changes limits, which the earlier frames must not meet.
	}
	n.keeper.TakeStable(e.Batch.Ledger)
	n.store.Take(n.now, stream.Server, e.Sealed, e.Batch, n)
	work = n.store.Work(e.Batch)
	n.work.Applied += work
	return work
}

func (n outputs) Frame(now clock.Time, from *evidence.Process, station int32, f *wire.Frame, outcome evidence.Outcome) {
	n.gateway.Frame(now, from, station, f, outcome)
}

func (n outputs) Replaced(former *evidence.Process, station int32) {
	n.gateway.Replaced(former, station)
}

// allowForLostTime applies what the witnesses have found.
func (n *Node) allowForLostTime() {
	if loss, found := n.settleClock(); found && n.store != nil {
		if loss.Proven {
			most := min(loss.Most, time.Hour)
			if n.lostTime += most; n.ClockStopped != nil && n.isSite() {
				n.ClockStopped(most)
			}
			n.store.SharedStop(n.now, n.gateway.NeedsNoCheck)
		}
		if n.store.ClockLost(loss); loss.Proven && loss.Most < clock.AnyLoss {
			n.gateway.ClockLost(loss.Most)
			n.Out.Alarm("", "this server's clock stood still for up to "+loss.Most.String())
		}
	}
}
