package node

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// copySensors bounds one part of a copy, so that neither server's other work waits for long.
	copySensors = 4096
	// A part that holds up a barrier for over slowPart is too large for its line. The next is cut to take half that, but to no fewer than fewestSensors.
	// Parts begin with firstSensors, and double while they take less than that half.
	slowPart, fewestSensors, firstSensors = 30 * time.Millisecond, 128, 256
	// askCopyAgain is how often a request is repeated until its part arrives.
	askCopyAgain = 200 * time.Millisecond
	// A request is for twice as many parts as the last, up to mostParts, if those came within askCopyAgain each. A thin link gets one at a time.
	mostParts = 16
	// A full part is most of a megabyte, and shares its server's network with the beats and the field. So parts leave partGap apart,
	// whoever they are for. While a barrier is over queuedFor late, they wait for up to longestPartGap.
	partGap, queuedFor, longestPartGap = 16 * time.Millisecond, 10 * time.Millisecond, 80 * time.Millisecond
)

// A copy that has brought nothing for stalledCopy keeps no other waiting.
const stalledCopy = time.Second

// copying is this server's copy of another's evidence, part by part, and the parts that others want of its own.
// Frames go on being applied meanwhile. Each station's part says which of them it holds.
type copying struct {
	asked   CopyRequest
	askedAt clock.Time
	// movedAt is when it began, last waited for its turn, or last brought a part.
	movedAt clock.Time
	// taken counts the stations that have come for that request. repeated says that some were slow to.
	taken    int
	repeated bool
	wanted   []*wantedCopy
	// answered has each server's last request. A thin link cannot afford a part that is sent again while it is on its way.
	answered map[int]CopyRequest
	// sentAt is when the last part left, if answered is not nil.
	sentAt clock.Time
	// That part had room for partSensors. Barriers have since been late by up to heldUp.
	partSensors int
	heldUp      time.Duration
	// While that part's copy is unfinished, barriers follow each other. They have since restedAt.
	unfinished bool
	restedAt   clock.Time
}

type wantedCopy struct {
	CopyRequest
	server int
	at     clock.Time
	// So many parts have been sent, with so many stations.
	parts, stations int
	// barrier is how long the first took to pass, before any of these parts could hold it up.
	barrier time.Duration
}

// takeCopyRequest waits for a barrier, which brings in all that the asker has skipped, and for a check of the clock that the copy's times rest on.
func (n *Node) takeCopyRequest(from int, r *CopyRequest) {
	if n.answered[from] == *r {
		n.Out.ToPeer(from, &Message{Answered: r})
		return
	}
	// A repeat keeps its place, since repeats may come faster than a barrier passes.
	if !slices.ContainsFunc(n.wanted, func(w *wantedCopy) bool { return w.server == from && w.CopyRequest == *r }) {
		n.wanted = append(slices.DeleteFunc(n.wanted, func(w *wantedCopy) bool { return w.server == from }), &wantedCopy{CopyRequest: *r, server: from, at: n.now})
	}
	n.replica.Confirm()
}

// wantedCheck is the time by which the clock must be checked, for the queries and the requests for copies that are in hand.
func (n *Node) wantedCheck() clock.Time {
	wanted := n.planner.WantedCheck()
	for _, w := range n.wanted {
		wanted = max(wanted, w.at)
	}
	return wanted
}

func (n *Node) copy(checked clock.Instant) {
	r := n.replica
	confirmed := min(r.Confirmed(), checked.At)
	if n.unfinished && n.now.Sub(n.sentAt) < stalledCopy {
		n.heldUp = max(n.heldUp, n.now.Sub(max(r.Confirmed(), n.restedAt))-r.Trip())
		r.Confirm()
	} else {
		n.restedAt = n.now
	}
	n.wanted = slices.DeleteFunc(n.wanted, func(w *wantedCopy) bool {
		if w.at <= confirmed && w.Generation == r.Generation() && w.Start == r.Self().Start {
			return n.partIsDue(w, confirmed) && !n.sendCopy(clock.Instant{At: confirmed, Hidden: checked.Hidden}, w)
		}
		return w.at <= confirmed
	})
	if slices.ContainsFunc(n.wanted, func(w *wantedCopy) bool { return w.Extra > 0 || w.barrier > 0 }) {
		r.Confirm() // A later barrier dates the next part more closely, and shows whether the last has left a queue.
	}
	source, attempt := r.Source()
	if source == 0 {
		return
	}
	if attempt != n.asked.Attempt {
		n.asked = CopyRequest{Generation: r.Generation(), Start: r.Latest(source).Start, Asker: r.Self().Start, Attempt: attempt}
		n.askedAt, n.movedAt, n.taken = -clock.Never, n.now, 0
	}
	if n.MayCopy != nil && !n.MayCopy() {
		n.movedAt = n.now
	} else if n.askedAt.Add(askCopyAgain) <= n.now {
		n.askedAt, n.repeated = n.now, n.askedAt != -clock.Never
		n.Out.ToPeer(source, &Message{CopyRequest: new(n.asked)})
	}
}

// isCopying reports whether a copy of a peer's evidence is coming, or waits only for its turn.
func (n *Node) isCopying(now clock.Time) bool {
	return n.replica != nil && !n.replica.Live() && now.Sub(n.movedAt) < stalledCopy
}

func (n *Node) partIsDue(w *wantedCopy, confirmed clock.Time) bool {
	w.barrier = cmp.Or(w.barrier, n.now.Sub(w.at))
	since, queued := n.now.Sub(n.sentAt), n.now.Sub(confirmed) > w.barrier+queuedFor
	if n.answered != nil && (since < partGap || queued && since < longestPartGap) {
		return false
	}
	n.sentAt, n.partSensors, n.heldUp = n.now, n.nextPartSensors(), 0
	return true
}

func (c *copying) nextPartSensors() int {
	switch {
	case c.partSensors == 0:
		return firstSensors
	case c.heldUp > slowPart:
		return max(fewestSensors, int(time.Duration(c.partSensors)*slowPart/2/c.heldUp))
	case c.heldUp > slowPart/2:
		return min(copySensors, c.partSensors+c.partSensors/8) // A busy server's barriers are that late with no copy.
	}
	return min(copySensors, 2*c.partSensors)
}

// sendCopy sends one part, and reports whether another is to follow.
func (n *Node) sendCopy(at clock.Instant, w *wantedCopy) (more bool) {
	c := &Copy{Request: w.CopyRequest, At: at.At, Offset: w.stations}
	next := w.From + w.stations
	for sensors := 0; next < len(n.store.Cursors) && sensors < n.partSensors; next++ {
		x := n.store.Export(at, n.store.Cursors[next])
		c.Stations, sensors = append(c.Stations, x), sensors+1+len(x.Sensors)
	}
	if c.Last, c.Ledger = next >= len(n.store.Cursors), n.keeper.StableRevision(); c.Last {
		c.Shortfalls, c.Unlogged = n.Budgets().Shortfalls(n.now), n.Unlogged()
	}
	if n.unfinished = !c.Last; n.answered == nil {
		n.answered = map[int]CopyRequest{}
	}
	if c.More = !c.Last && w.parts < w.Extra; c.More {
		w.parts, w.stations = w.parts+1, w.stations+len(c.Stations)
	} else {
		n.answered[w.server] = w.CopyRequest
	}
	n.Out.ToPeer(w.server, &Message{Copy: c})
	return c.More
}

func (n *Node) takeAnswered(r *CopyRequest) {
	if *r == n.asked {
		n.asked.Losses++
		n.askForTheRest()
	}
}

func (c *copying) askForTheRest() {
	if c.asked.Extra = min(2*c.asked.Extra+1, mostParts-1); c.repeated {
		c.asked.Extra = 0
	}
	c.asked.From, c.taken, c.askedAt = c.asked.From+c.taken, 0, -clock.Never
}

func (n *Node) takeCopy(from int, c *Copy) {
	source, attempt := n.replica.Source()
	request := c.Request
	request.Losses = n.asked.Losses // One that was taken for lost is as good.
	if from != source || request != n.asked || c.Offset != n.taken || attempt != n.asked.Attempt {
		return
	}
	at, echo := n.replica.Date(n.now, from, c.At)
	for i := range c.Stations {
		n.store.Import(n.now, echo, at, &c.Stations[i], outputs{n})
		n.store.ImportTraces(at, &c.Stations[i])
	}
	if n.taken, n.askedAt, n.movedAt = n.taken+len(c.Stations), n.now, n.now; !c.More {
		n.askForTheRest()
	}
	if c.Last {
		n.copiedAt = n.now
		n.Budgets().Adopt(n.now, c.Shortfalls)
		n.keeper.TakeCopied(c.Ledger, c.Unlogged)
		n.replica.Copied()
	}
}
