package chaos

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

// report names one of a sensor's reports. Two processes can be given the same incarnation, and their keys then decide.
type report struct {
	incarnation, process uint64
	seq                  uint32
}

func (r report) olderThan(other report) bool {
	return cmp.Or(cmp.Compare(r.incarnation, other.incarnation), cmp.Compare(r.process, other.process), cmp.Compare(r.seq, other.seq)) < 0
}

// floor is the newest report of each sensor that has been acknowledged, or used in a reply, and the newest inventory in one.
// It is empty in a quick world.
type floor struct {
	acknowledged, used []report
	inventory          uint64
	// shown has each sensor's terms in recent replies. They are dated, so a clone needs none.
	shown map[string][]shown
}

func (f floor) clone() floor {
	return floor{acknowledged: slices.Clone(f.acknowledged), used: slices.Clone(f.used), inventory: f.inventory}
}

func raise(newest *report, r report) {
	if newest.olderThan(r) {
		*newest = r
	}
}

// term is what one sensor gave to a reply's bounds.
type term struct {
	// report is zero if it stood at its limits.
	report
	// It was taken to be one of the samples first to last, if sampled.
	sampled     bool
	first, last int64
	// Its station's clock was taken to read from earliest to latest.
	earliest, latest clock.Time
	// ignores is empty, or else what the store knew of a later time and the term does not allow for.
	ignores string
	have    interval.Interval
}

// basis is what a round's bounds were computed from. A reply's own explanation will not do, since that is read afresh.
// A reply has one for each partition that it spans. That of a partition which stood at its limits is zero.
type basis struct {
	life      *life
	store     *evidence.Store
	inventory uint64
	// rows is the sensors that the keys of terms index.
	rows  []inventory.Sensor
	terms map[int32]term
}

func (b *basis) Tallied(view evidence.View, sensors []int32) {
	for _, sensor := range sensors {
		have, restsOn, seq := view.At(sensor)
		t, station := term{}, b.store.Station(b.store.StationOf(sensor))
		if limits := b.store.Inventory.List()[sensor].Limits; have.Lo > limits.Lo || have.Hi < limits.Hi {
			own, state := view.Of(sensor), b.store.Sensor(sensor)
			t = term{
				report: report{station.Incarnation, station.Process.Key, seq}, sampled: restsOn != evidence.Missing, first: own.First, last: own.Last,
				ignores: ignored(state, own.Last, have), have: have,
			}
			// A lower bound means nothing beyond the station's last word, since the clock may have stood still from then on.
			t.earliest, t.latest = view.Clock()
			t.earliest = min(t.earliest, station.Vouched)
		}
		b.terms[sensor] = t
	}
}

// Joined holds a short cut to what the store says of each sensor. Doubt about a clock grows, so a view may have come
// near a boundary since the short cut was made. What that proved stays true, and must then lie within.
func (b *basis) Joined(a tally.Arithmetic, view evidence.View, sensors []int32, joined interval.Interval) {
	want := a.None()
	for _, sensor := range sensors {
		have, _, _ := view.At(sensor)
		want = a.Join(want, a.Term(sensor, have))
	}
	if joined != want && (view.First == view.Last || want.Hull(joined) != want) {
		b.life.world.breachf("short cut: sensors %v came to %v at server %d, but one by one to %v", sensors, joined, b.life.number, want)
	}
}

func (b *basis) Replied(reply *api.Reply) { b.life.world.bases[reply] = []basis{b.asOfNow()} }

func (b *basis) Repeated(reply, earlier *api.Reply) { b.life.world.joinBases(reply, earlier, nil) }

func (b *basis) Reported(report *deal.Report) { b.life.world.reportBases[report] = b.asOfNow() }

func (b *basis) asOfNow() basis {
	return basis{life: b.life, inventory: b.inventory, rows: b.store.Inventory.List(), terms: maps.Clone(b.terms)}
}

// checkBasis holds a reply's basis to promises 1, 3 and 4. That finds faults which the values happen to hide.
func (w *World) checkBasis(c *call, reply *api.Reply) {
	parts, found := w.bases[reply]
	if !found {
		if reply.Status == api.Answer && !w.Quick {
			w.breachf("unfounded: %s was answered from no evidence", c.request.Query)
		}
		if !reply.Unbounded() && reply.InventoryVersion < c.floor.inventory {
			w.breachf("old inventory: %s was refused with the limits of version %d after %d", c.request.Query, reply.InventoryVersion, c.floor.inventory)
		}
		return
	}
	delete(w.bases, reply)
	var servers []int
	for _, b := range parts {
		if b.life != nil {
			servers = append(servers, b.life.number)
		}
	}
	breachf := func(format string, args ...any) {
		w.breachf(format+" (servers %v, %s, sent at %v)", append(args, servers, c.request.Query, c.sent)...)
	}
	w.checkSensors(c, reply, parts, breachf)
	if reply.InventoryVersion < c.floor.inventory {
		breachf("old inventory: version %d was used after %d", reply.InventoryVersion, c.floor.inventory)
	}
	w.floor.inventory = max(w.floor.inventory, reply.InventoryVersion)
	w.editions.shown(w.Now(), reply.InventoryVersion)
	from, until := w.opens(c, reply), w.Now()
	for _, b := range parts {
		if b.life != nil && reply.InventoryVersion != b.inventory {
			breachf("wrong inventory: version %d was named, and %d used", reply.InventoryVersion, b.inventory)
		}
		earliest, latest := w.checkTerms(c, &b, breachf)
		from, until = max(from, earliest), min(until, latest)
	}
	if from > until {
		breachf("no instant: one term is of %v or later, and another of %v or earlier", from, until)
	} else if until < c.sent {
		checkNewest(parts, breachf)
	}
	// A server reads its wall clock once a second, in whole milliseconds, and its own clock drifts in between.
	told := time.Duration(reply.InstantMs-timeZeroMs) * time.Millisecond
	if doubt := 4*time.Millisecond + (w.Now()-told)/1000; !w.wallWasWrong && w.timeLost == 0 && (told < from-doubt || told > until+doubt) {
		breachf("misdated: its instant_ms is %v, and its terms are of %v to %v", told, from, until)
	}
}

// checkSensors demands a basis for each of the question's partitions. One that did not stand at its limits must have read exactly its own sensors.
func (w *World) checkSensors(c *call, reply *api.Reply, bases []basis, breachf func(format string, args ...any)) {
	catalog := w.catalog
	if reply.InventoryVersion < w.version {
		catalog = w.superseded[reply.InventoryVersion]
	}
	question := mustCode(catalog.Resolve(c.request.Query, c.request.SkipOutOfService))
	parts := question.Parts
	if parts == nil {
		parts = []query.Part{{Question: question}}
	}
	if len(bases) != len(parts) {
		breachf("unfounded: %d of %d partitions were joined", len(bases), len(parts))
		return
	}
	sensors := 0
	for i, part := range parts {
		wanted, read := map[string]bool{}, map[string]bool{}
		for _, set := range part.Question.Sets {
			for _, sensor := range set.Members {
				wanted[catalog.Site().Slices()[part.Partition].At(sensor).ID] = true
			}
		}
		for index := range bases[i].terms {
			read[bases[i].rows[index].ID] = true
		}
		if sensors += len(wanted); bases[i].life != nil && !maps.Equal(read, wanted) {
			breachf("unfounded: partition %d read %v in place of %v", part.Partition, read, wanted)
		}
	}
	if sensors != reply.Sensors {
		breachf("unfounded: the reply counts %d sensors of %d", reply.Sensors, sensors)
	}
}

// checkTerms holds each to promises 3 and 4, and returns the times between which all were current.
func (w *World) checkTerms(c *call, b *basis, breachf func(format string, args ...any)) (from, until time.Duration) {
	from, until = -forever, w.Now()
	for _, index := range slices.Sorted(maps.Keys(b.terms)) {
		t, id := b.terms[index], b.rows[index].ID
		if t.report == (report{}) {
			continue
		}
		if !w.editions.inService(b.inventory, id) {
			breachf("wrong inventory: %s was used, and is not in service in version %d", id, b.inventory)
		}
		sensor, _ := w.Inventory.Find(id)
		ordered := !w.editions.hasMoved(id) // Each station numbers its reports by itself.
		if newest := c.floor.acknowledged[sensor]; ordered && t.olderThan(newest) {
			breachf("stale: report %v of %s was used after %v was acknowledged", t.report, id, newest)
		}
		if newest := c.floor.used[sensor]; ordered && t.olderThan(newest) {
			breachf("backwards: report %v of %s was used after %v", t.report, id, newest)
		}
		if raise(&w.floor.used[sensor], t.report); ordered {
			w.checkShown(c, id, t, breachf)
		}
		// Samples are long, so bounds on a clock are wrong far more often than they pick the wrong sample.
		from, until = max(from, w.whenRead(&b.rows[index], t.earliest)), min(until, w.whenRead(&b.rows[index], t.latest+1))
		if !t.sampled {
			continue
		}
		takenAt := w.sampleTimes(&b.rows[index])
		from, until = max(from, takenAt(t.first)), min(until, takenAt(t.last+1))
	}
	return from, until
}

func (l *life) checkClocks(now clock.Time, n *node.Node) {
	if l.world.Quick {
		return
	}
	n.EachClock(now, func(station int32, earliest, latest clock.Time) {
		if v := n.Grid.Catalog.Inventory(); v != l.world.Inventory {
			station, _ = l.world.Inventory.Station(v.Stations[station].Name)
		}
		l.checkClock(station, earliest, latest)
	})
}

// checkClock holds a server's bounds on a station's clock to the truth. Lost time is allowed for only at a barrier.
func (l *life) checkClock(station int32, earliest, latest clock.Time) {
	w := l.world
	sampling := w.machineOf(int(station)).now().Add(-w.Truth[w.Inventory.Stations[station].First].Phase)
	if miss := max(earliest.Sub(sampling), sampling.Sub(latest)); miss > 0 && w.timeLost == 0 {
		w.breachf("clock: server %d's bounds on the clock of station %d miss it by %v", l.number, station, miss)
	}
}
