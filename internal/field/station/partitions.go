package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// Every station begins by asking the site's partition, and goes wherever it is redirected.
// The invariant: it speaks to one partition at a time, and obeys no other.

// redirectPause is added to a station's wait each time that it is sent on. Partitions disagree for a moment during a move.
const redirectPause = 20 * time.Millisecond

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
		r.host.due[i] = now
		r.host.order(now, i, &wire.Order{Unlisted: true, Redirected: true, Home: wire.SitePartition}, r.host.Driver.Sampling(i, now))
	}
	for link := range r.links {
		r.forget(link)
	}
	return true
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
