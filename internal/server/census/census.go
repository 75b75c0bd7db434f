// Package census joins what the replicas of each partition report into one view of the whole field. It has no I/O.
package census

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
)

// maxListed bounds the lists of sensors, as in one node's report.
const maxListed = 1000

// Replica is what one server tells of its copy of a partition. A copy that is not ready tells nothing.
type Replica struct {
	Partition uint64
	Server    int
	Report    node.Report
}

// Partition is how one of them stands.
type Partition struct {
	Partition uint64 `json:"partition"`
	Sensors   int    `json:"sensors"`
	Stations  int    `json:"stations"`
	// Servers are meant to hold it. Those in Ready have caught up, and are in touch with a majority of them.
	Servers []int `json:"servers"`
	Ready   []int `json:"ready"`
}

// Whole reports whether it has been placed, and all its replicas are ready.
func (p *Partition) Whole() bool { return len(p.Ready) >= max(1, len(p.Servers)) }

// Field is the whole field. Partitions leaves out those with no sensors.
type Field struct {
	node.Report
	Partitions []Partition
}

// Census remembers enough to keep the totals from jumping when another replica has to be believed.
type Census struct {
	// Ledger gives the breaches in the registry's log, which are all that is known of a lost partition's.
	Ledger func() *breach.Ledger

	partitions []history
	totals     evidence.Totals
}

// history is the last report that was used for a partition.
type history struct {
	last Replica
	// lostAt is when it was first found with no replica ready, while that lasts.
	lostAt clock.Time
}

// Join takes the inventory of each partition, the servers that hold each, and all that those have told.
func (c *Census) Join(now clock.Time, inventories []*inventory.Inventory, servers func(partition uint64) []int, told []Replica) *Field {
	f := &Field{Report: node.Report{StationsAt: map[int]int{}}}
	for len(c.partitions) < len(inventories) {
		c.partitions = append(c.partitions, history{lostAt: clock.Never})
	}
	for i, v := range inventories {
		h := &c.partitions[i]
		p := Partition{Partition: uint64(i), Sensors: v.Len(), Stations: len(v.Stations), Ready: []int{}}
		var source *Replica
		for j := range told {
			if r := &told[j]; r.Partition == p.Partition {
				if p.Ready = append(p.Ready, r.Server); source == nil || r.Server == h.last.Server {
					source = r
				}
			}
		}
		if source == nil {
			h.lostAt = min(h.lostAt, now)
			f.add(h.lost(now, v, c.Ledger()))
		} else {
			c.count(h, source)
			f.add(&source.Report)
		}
		if p.Sensors > 0 {
			p.Servers = append([]int{}, servers(p.Partition)...)
			slices.Sort(p.Servers)
			slices.Sort(p.Ready)
			f.Partitions = append(f.Partitions, p)
		}
	}
	f.Totals = c.totals
	return f
}

// count adds what a partition's totals have grown by. Each server counts from its own start, so the totals of two
// cannot be compared, and the growth during a change of source goes uncounted.
func (c *Census) count(h *history, source *Replica) {
	before, now := h.last.Report.Totals, source.Report.Totals
	switch {
	case h.last.Server != source.Server && h.last.Server != 0:
		before = now
	case fell(before, now):
		before = evidence.Totals{}
	}
	*h = history{last: *source, lostAt: clock.Never}
	t := &c.totals
	t.Probes += now.Probes - before.Probes
	t.Pushes += now.Pushes - before.Pushes
	t.Vouches += now.Vouches - before.Vouches
	t.SensorCost += now.SensorCost - before.SensorCost
	t.StationCost += now.StationCost - before.StationCost
	t.Devices.Requests += now.Devices.Requests - before.Devices.Requests
	t.Devices.Bytes += now.Devices.Bytes - before.Devices.Bytes
	t.Bytes += now.Bytes - before.Bytes
}

// fell reports whether the count has begun again.
func fell(before, now evidence.Totals) bool {
	return now.Probes < before.Probes || now.Pushes < before.Pushes || now.Vouches < before.Vouches ||
		now.SensorCost < before.SensorCost || now.StationCost < before.StationCost || now.Bytes < before.Bytes ||
		now.Devices.Requests < before.Devices.Requests || now.Devices.Bytes < before.Devices.Bytes
}

// lost stands in for the report of a partition that nobody answers for. None of its sensors can be reached.
func (h *history) lost(now clock.Time, v *inventory.Inventory, ledger *breach.Ledger) *node.Report {
	r := &node.Report{
		Stations: len(v.Stations), Unreachable: v.Len(),
		StreamingCost: h.last.Report.StreamingCost, StreamBytes: h.last.Report.StreamBytes,
	}
	for i := range min(v.Len(), maxListed) {
		r.Silent = append(r.Silent, node.SilentSensor{Sensor: v.ID(int32(i)), Station: v.At(int32(i)).Station, SilentMs: now.Sub(h.lostAt).Milliseconds()})
	}
	for _, b := range ledger.Breaches {
		sensor, found := b.In(v)
		if !found {
			continue
		}
		if limits := v.Numbers(sensor).Limits; !b.Stretch.IsUnproven() && b.Stretch.Over(limits) != limits {
			r.OutOfRange, r.OutOfRangeSensors = r.OutOfRange+1, append(r.OutOfRangeSensors, b.ID)
		}
		if b.Rate != nil {
			r.BrokenRates, r.BrokenRateSensors = r.BrokenRates+1, append(r.BrokenRateSensors, b.ID)
		}
	}
	return r
}

func (f *Field) add(r *node.Report) {
	f.StreamingCost += r.StreamingCost
	f.StreamBytes += r.StreamBytes
	f.ByteRate += r.ByteRate
	f.Stations += r.Stations
	f.StationsSynced += r.StationsSynced
	for server, stations := range r.StationsAt {
		f.StationsAt[server] += stations
	}
	f.Unreachable, f.Silent = f.Unreachable+r.Unreachable, listed(f.Silent, r.Silent)
	f.OutOfRange, f.OutOfRangeSensors = f.OutOfRange+r.OutOfRange, listed(f.OutOfRangeSensors, r.OutOfRangeSensors)
	f.BrokenRates, f.BrokenRateSensors = f.BrokenRates+r.BrokenRates, listed(f.BrokenRateSensors, r.BrokenRateSensors)
}

func listed[T any](list, more []T) []T {
	return append(list, more[:min(len(more), maxListed-len(list))]...)
}
