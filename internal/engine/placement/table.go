package placement

import "slices"

// Table is immutable. The zero value is that of a site which has never been split.
type Table struct {
	// Revision counts its changes.
	Revision uint64
	// Era names the site's generation. The partitions of any other are void.
	Era uint64
	// Highest is the highest generation that any partition has had.
	Highest uint64
	// Centres is by server number. It is kept here so that all servers agree, also about one that is down.
	Centres []string
	// Partitions begins with partition 1, since partition 0 is on every server.
	Partitions []Replicas

	// The rest are empty below level 2.

	// Absent is the voters whose partitions go elsewhere, in order.
	Absent  []int
	History History
}

// Replicas is where one partition is.
type Replicas struct {
	Generation uint64
	// The generation began at revision Founded, and the seats last changed at revision Changed.
	Founded, Changed uint64
	// Both lists are in the order of the servers' numbers.
	Founders []Founder
	Seats    []Seat
	// Fence voids the generations below it, whose servers may still be running.
	Fence uint64
}

// Seat is a server that has held a partition since a revision.
type Seat struct {
	Server int
	Since  uint64
}

// Founder is a server with which a generation began. Only this Start of it has nothing to copy.
type Founder struct {
	Server int
	Start  uint64
}

// After returns the table that stands once a proposal has been committed.
func (t *Table) After(proposed *Table) *Table {
	if proposed.Revision != t.Revision+1 {
		return t
	}
	return proposed
}

// Of returns nil for a partition that has not been placed in that era.
func (t *Table) Of(era, partition uint64) *Replicas {
	if era != t.Era || partition == 0 || partition > uint64(len(t.Partitions)) {
		return nil
	}
	return &t.Partitions[partition-1]
}

// Heeds reports whether a wish is of the present state of its partition.
func (t *Table) Heeds(era uint64, w Wish) bool {
	r := t.Of(era, w.Partition)
	return w.Era == era && r != nil && r.Changed == w.Changed
}

// Servers is empty for nil.
func (r *Replicas) Servers() (servers []int) {
	for i := 0; r != nil && i < len(r.Seats); i++ {
		servers = append(servers, r.Seats[i].Server)
	}
	return servers
}

// Has is false for nil.
func (r *Replicas) Has(server int) bool {
	return r != nil && slices.ContainsFunc(r.Seats, func(s Seat) bool { return s.Server == server })
}
