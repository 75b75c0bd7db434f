package main

import (
	"cmp"
	"slices"
)

// A history holds the newest readings of the replies that had been received by some moment.
type history struct {
	highest *exchange
	reports map[string]sighting
}

type sighting struct {
	reportID
	in *exchange
}

func (h *history) take(e *exchange) {
	if h.highest == nil || e.reply.Version > h.highest.reply.Version {
		h.highest = e
	}
	for _, x := range e.reply.Explain {
		if h.reports[x.Sensor].before(x.reportID) {
			h.reports[x.Sensor] = sighting{x.reportID, e}
		}
	}
}

// checkOrder compares each reply with all that any sender had received, from any server, before its query was sent.
func (a *audit) checkOrder(replies []*exchange) {
	replies = filter(replies, func(e *exchange) bool { return e.reply.fromEvidence() })
	bySender := map[int][]*exchange{}
	for _, e := range replies {
		bySender[e.sender] = append(bySender[e.sender], e)
	}
	compared := 0
	for sender, own := range bySender {
		byReceipt := slices.SortedFunc(slices.Values(replies), func(x, y *exchange) int {
			return cmp.Compare(a.receivedBy(x, sender), a.receivedBy(y, sender))
		})
		h := history{reports: map[string]sighting{}}
		for _, e := range own {
			for ; len(byReceipt) > 0 && a.receivedBy(byReceipt[0], sender) < e.Sent; byReceipt = byReceipt[1:] {
				h.take(byReceipt[0])
			}
			compared += a.compareWith(&h, e)
		}
	}
	a.note("order: %d versions and %d readings compared with earlier ones", len(replies), compared)
}

// receivedBy is when e's reply had surely arrived, on the given sender's clock.
func (a *audit) receivedBy(e *exchange, sender int) float64 {
	if e.sender == sender {
		return e.Received
	}
	return e.Received + a.clockError
}

func (a *audit) compareWith(h *history, e *exchange) (compared int) {
	if h.highest != nil && e.reply.Version < h.highest.reply.Version {
		a.convict(backwards, e, "the version is lower than in (%v)", h.highest)
	}
	for _, x := range e.reply.Explain {
		seen, known := h.reports[x.Sensor]
		if !known || x.reportID == (reportID{}) {
			continue
		}
		if compared++; x.before(seen.reportID) {
			a.convict(backwards, e, "%s is at %v, but was at %v in (%v)", x.Sensor, x.reportID, seen.reportID, seen.in)
			break
		}
	}
	return compared
}
