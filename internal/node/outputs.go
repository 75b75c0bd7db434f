package node

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/replica"
	"halden.example/bracket/internal/wire"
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

func (n outputs) Held(_ replica.Identity, e replica.Entry) {
	// Excursions only widen, so they need not wait until they are stable. A barrier may not wait for that either.
	n.store.Recall(e.Batch.Excursions)
	if r := e.Batch.Requests; r != nil && r.Size() == 0 {
		n.toldExcursions = false
	} else if r != nil {
		n.peerRequests = append(n.peerRequests, e)
	}
}

func (n outputs) Apply(stream replica.Identity, e replica.Entry) {
	n.store.Take(n.now, stream.Server, e.Sealed, e.Batch, n)
}

func (n outputs) Frame(now clock.Time, from *evidence.Process, station int32, f *wire.Frame, outcome evidence.Outcome) {
	n.gateway.Frame(now, from, station, f, outcome)
}

func (n outputs) LostTime(most time.Duration) {
	n.store.ClockLost(most)
	if most == evidence.AnyLoss {
		return // Nobody is left that could tell.
	}
	n.Out.Alarm("", "this server's clock stood still for up to "+most.String())
}

// gatewayOutputs passes on what the field has shown of this server's clock as if a peer had.
type gatewayOutputs struct{ outputs }

func (n gatewayOutputs) LostTime(most time.Duration) { n.replica.LoseTime(n.now, most) }
