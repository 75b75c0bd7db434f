package keeper

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// A server that starts and helps to found a generation copies nobody's evidence. So each start asks the others for the traces that they have kept.

// A server of an older release never answers, so it is asked only mostRecollectTries times.
const recollectAgain, mostRecollectTries = time.Second, 10

// recollecting is how far this start has got with one other server.
type recollecting struct {
	from, tries int
	askAt       clock.Time
}

// Recollection is the traces of the stations before Next.
type Recollection struct {
	From, Next int
	Last       bool
	Traces     []evidence.Trace
	Lost       []evidence.LostStation
}

// Moved begins again if the store of a new layout may lack some traces.
// A server that was away may have skipped this version's frames, and only some replicas may have the traces of a large move.
func (k *Keeper) Moved(wasAway bool) {
	if !wasAway && (k.isSite() || k.node.Site().Size() <= mostToldTraces) {
		return
	}
	for _, server := range k.node.Replica().Servers() {
		k.recollecting[server] = recollecting{askAt: k.now().Add(recollectAgain)}
	}
}

// AskTraces does not begin after a copy, which has the traces.
func (k *Keeper) AskTraces(copied bool) {
	for _, server := range k.node.Replica().Servers() {
		if server == k.config.Self || !k.node.Ready(k.now()) || !k.node.Serving(server) {
			continue
		}
		if r, begun := k.recollecting[server]; !begun && !copied || begun && k.now() >= r.askAt && r.tries < mostRecollectTries {
			k.recollecting[server] = recollecting{r.from, r.tries + 1, k.now().Add(recollectAgain)}
			k.node.AskTraces(server, r.from)
		}
	}
}

// Recollect answers another server, from one station on. Its lost stations are as of presentAt, when it could last have heard them.
func (k *Keeper) Recollect(from int, presentAt clock.Time) *Recollection {
	r := &Recollection{From: from, Next: max(0, from)}
	for ; r.Next < k.store().NumStations() && k.store().Inventory.Stations[r.Next].First < k.store().Inventory.Stations[max(0, r.From)].First+int32(k.config.PartSensors); r.Next++ {
		r.Traces = append(r.Traces, k.store().Recollect(k.now(), k.config.Partition, int32(r.Next))...)
	}
	r.Last, r.Lost = r.Next >= k.store().NumStations(), k.store().LostAmong(presentAt, max(0, from), r.Next)
	return r
}

// TakeRecollection takes the answer to AskTraces.
func (k *Keeper) TakeRecollection(from int, tracedAt clock.Time, part *Recollection) {
	r := k.recollecting[from]
	if part.From != r.from || r.askAt == clock.Never {
		return
	}
	at := k.dateTraces(from, tracedAt)
	k.store().Adopt(at, k.config.Partition, part.Traces)
	k.store().AdoptLost(at.Latest, part.Lost)
	if r = (recollecting{from: part.Next, askAt: k.now().Add(k.config.PartGap)}); part.Last {
		r.askAt = clock.Never
	}
	k.recollecting[from] = r
}
