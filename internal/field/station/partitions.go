package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Every station begins by asking the site's partition, and goes wherever it is redirected.
// The invariant: it speaks to one partition at a time, and obeys no other. Only while that one is lost may the site's send it on.

// redirectPause is added to a station's wait each time that it is sent on. Partitions disagree for a moment during a move.
const redirectPause = 20 * time.Millisecond

const inquireEvery = 3 * time.Second

// routeTo returns nil if no station has been sent to that partition.
func (h *Host) routeTo(partition uint64) *route {
	if i := slices.IndexFunc(h.routes, func(r *route) bool { return r.partition == partition }); i >= 0 {
		return h.routes[i]
	}
	return nil
}

// find returns the index of a station, and whether it is on this route.
func (r *route) find(name string) (index int, rides bool) {
	index, known := r.host.byName[name]
	return index, known && r.host.routeOf[index] == r
}

// unused reports whether all its stations have gone elsewhere. Such a route costs nothing, since it sends no idle pings.
func (r *route) unused() bool { return len(r.riders) == 0 && len(r.host.routes) > 1 }

func (h *Host) redirect(now clock.Time, index int, partition uint64, sampling clock.Time) {
	s, from, to := &h.stations[index], h.routeOf[index], h.routeTo(partition)
	if to == nil {
		// No partition's generation is below the site's.
		to = newRoute(h, partition, h.routes[0].generation)
		h.routes, to.waits.slowest = append(h.routes, to), max(to.waits.slowest, from.waits.slowest)
	}
	if to.unused() {
		for link := range to.links {
			to.send(now, link, nil)
		}
	}
	from.riders = slices.DeleteFunc(from.riders, func(i int) bool { return i == index })
	to.riders, h.routeOf[index], h.spokeAt[index] = append(to.riders, index), to, -clock.Never
	s.knockAt = sampling.Add(min(time.Duration(s.redirections)*redirectPause, knockEvery))
	s.redirections++
}

// introduce asks a link that has spoken for one partition to speak for the others. A server greets it only for the site.
func (h *Host) introduce(now clock.Time, link int) {
	for _, r := range h.routes {
		if l := &r.links[link]; l.last.Server == 0 && l.pingedAt == clock.Never && (!r.unused() || r.partition == wire.SitePartition) {
			r.send(now, link, nil)
		}
	}
}

// leaveIfGone sends the stations back to the site's partition if theirs is no more, as after a restore.
func (r *route) leaveIfGone(now clock.Time) bool {
	if r.partition == wire.SitePartition || r.best(func(l *link) bool { return l.last.Absent == wire.Nowhere }) == none || r.best(r.usable) != none {
		return false
	}
	for _, i := range slices.Clone(r.riders) {
		r.host.sendOn(now, i, wire.SitePartition)
	}
	for link := range r.links {
		r.forget(link)
	}
	return true
}

// inquire asks the site's partition about the stations of one that nobody serves, since an edit may have moved them.
// They keep their sensors meanwhile, and so miss no excursion. It returns when to call it again.
func (r *route) inquire(now clock.Time) clock.Time {
	if r.partition == wire.SitePartition || r.best(r.usable) != none && !r.noneServes {
		r.inquireAt = 0
		return clock.Never
	}
	if now < r.inquireAt {
		return r.inquireAt
	}
	if site := r.host.routes[0]; r.inquireAt != 0 && site.inUse != none {
		for riders := range slices.Chunk(r.riders, wire.BatchEntries) {
			var hellos []wire.Frame
			for _, i := range riders {
				s := &r.host.stations[i]
				hellos = append(hellos, wire.Frame{Station: s.name, Incarnation: s.incarnation, Hello: true, Displaced: s.displaced})
			}
			site.send(now, site.inUse, hellos)
		}
	}
	r.inquireAt = now.Add(inquireEvery)
	return now
}

// hearOfHome takes the site's order to a station that speaks to another partition.
func (h *Host) hearOfHome(now clock.Time, o *wire.Order) {
	if i, known := h.byName[o.Station]; known && h.routeOf[i].inquireAt != 0 && h.routeOf[i].partition != o.Home {
		h.sendOn(now, i, o.Home)
	}
}

func (h *Host) sendOn(now clock.Time, index int, partition uint64) {
	h.due[index] = now
	h.order(now, index, &wire.Order{Unlisted: true, Redirected: true, Home: partition}, h.Driver.Sampling(index, now))
}

// othersHeard reports whether a link has brought another partition's message since a time. Then the link is not at fault.
func (r *route) othersHeard(link int, since clock.Time) bool {
	return slices.ContainsFunc(r.host.routes, func(other *route) bool {
		return other != r && other.links[link].last.Server != 0 && other.links[link].heardAt > since
	})
}

func (h *Host) forget(link int) {
	for _, r := range h.routes {
		r.forget(link)
	}
}

func (h *Host) redial(link int) {
	h.forget(link)
	h.Uplink.Redial(link)
}
