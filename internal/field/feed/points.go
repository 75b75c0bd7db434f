package feed

import "slices"

const (
	// maxUnlistedBytes bounds the points that no sensor reads. Each counts as its texts and pointBytes more.
	maxUnlistedBytes = 32 << 20
	pointBytes       = 256
)

// point is all that is known at one address.
type point struct {
	newest
	reads
	channels []*channel
}

// points also keeps values that no sensor reads, since a feeder may be quicker than the sensor list, or than an edit of it.
type points struct {
	listed, unlisted map[string]*point
	unlistedBytes    int
}

func newPoints() points { return points{listed: map[string]*point{}, unlisted: map[string]*point{}} }

func (all *points) take(address string, v *Value) *point {
	if p := all.listed[address]; p != nil {
		p.take(v)
		return p
	}
	p := all.remove(address)
	p.take(v)
	all.keep(address, p)
	return p
}

func (all *points) keep(address string, p *point) {
	if all.unlistedBytes+p.size(address) > maxUnlistedBytes {
		all.unlisted, all.unlistedBytes = map[string]*point{}, 0
	}
	all.unlisted[address], all.unlistedBytes = p, all.unlistedBytes+p.size(address)
}

func (p *point) size(address string) int { return pointBytes + len(address) + len(p.bad) }

// remove returns an unlisted point, or a new one.
func (all *points) remove(address string) *point {
	p := all.unlisted[address]
	if p == nil {
		return new(point)
	}
	delete(all.unlisted, address)
	all.unlistedBytes -= p.size(address)
	return p
}

// list returns a point that is kept however many others come, since only it orders its values.
func (all *points) list(address string) *point {
	if all.listed[address] == nil {
		all.listed[address] = all.remove(address)
	}
	return all.listed[address]
}

func (all *points) join(c *channel) {
	c.point = all.list(c.source.Address())
	c.point.channels = append(c.point.channels, c)
}

// leave keeps the value, so that a station which takes the sensor up knows to ask for another.
func (all *points) leave(c *channel) {
	c.point.channels = slices.DeleteFunc(c.point.channels, func(other *channel) bool { return other == c })
	if len(c.point.channels) == 0 {
		delete(all.listed, c.source.Address())
		all.keep(c.source.Address(), &point{newest: c.point.newest})
	}
}
