package costs

import (
	"slices"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// In a split site, a server sees the cost of only the partitions that it holds. So one replica of each divides that between
// the questions, and tells all the servers. Each then charges its own replies' part, with the next stretch.

// patience is how many stretches a replica lets pass without a division from a higher one, before it makes its own.
const patience = 2

// PartSpending is the Spending of one partition, in the order of its slice.
type PartSpending struct {
	Partition uint64
	Spending
}

// dividing is what a server knows of one partition's divisions.
type dividing struct {
	// stretch is that of the last one that was taken. Two replicas may both divide it.
	stretch int64
	// rest is how many more stretches are left to another replica.
	rest  int
	rates *rates
}

// HearDivision takes another server's. It may be called at any time.
func (a *Accounts) HearDivision(d *Division) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heardBytes >= mostBytes {
		return
	}
	a.divisions = append(a.divisions, d)
	for _, share := range d.Shares {
		a.heardBytes += share.Key.bytes()
	}
}

// chargeDivisions adds this server's part of each to what its questions owe.
func (a *Accounts) chargeDivisions(heard []*Division) {
	for _, d := range heard {
		p := a.dividing(d.Partition)
		if wire.Rank(d.Partition, d.Server) > wire.Rank(d.Partition, a.Self) {
			p.rest = patience
		}
		if p.stretch == d.Stretch {
			continue
		}
		p.stretch = d.Stretch
		for _, share := range d.Shares {
			if c := a.byKey[share.Key]; c != nil && c.own > 0 {
				c.owe(share.Cost)
			}
		}
	}
}

// divideParts makes the divisions that fall to this server.
func (a *Accounts) divideParts(spent Spending) (made []*Division) {
	for _, part := range spent.Parts {
		p := a.dividing(part.Partition)
		if p.rest > 0 {
			p.rest, p.rates = p.rest-1, nil
			continue
		}
		d := &Division{Server: a.Self, Partition: part.Partition, Stretch: spent.Stretch}
		sets := func(c *account) []*query.Set { return c.setsIn(spent.Catalog, &part) }
		a.divide(part.Spending, &p.rates, sets, func(c *account, cost float64) { d.Shares = append(d.Shares, Share{c.Key, cost}) })
		made = append(made, d)
	}
	return made
}

// setsIn is the question's sets in one slice. The whole site's catalog knows them, unless an edit has reached only one of the two.
func (c *account) setsIn(whole *query.Catalog, part *PartSpending) []*query.Set {
	if c.question == nil || !whole.Site().Shares(part.Catalog.Site(), part.Partition) {
		if q := part.Catalog.Remembered(c.Key.Query, c.Key.SkipOutOfService); q != nil {
			return q.Sets
		}
	} else if i := slices.IndexFunc(c.question.Parts, func(p query.Part) bool { return p.Partition == part.Partition }); i >= 0 {
		return c.question.Parts[i].Question.Sets
	}
	return nil
}

func (a *Accounts) dividing(partition uint64) *dividing {
	if a.partitions == nil {
		a.partitions = map[uint64]*dividing{}
	}
	if a.partitions[partition] == nil {
		a.partitions[partition] = new(dividing)
	}
	return a.partitions[partition]
}
