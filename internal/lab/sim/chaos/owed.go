package chaos

import "slices"

// owedReply is a query that was sent to one server only. The checker never sees one that got no reply in time.
type owedReply struct {
	*call
	by *life
}

// expectReply asks nothing of a try that has no time to go there and back. Each way, and two waits at the desk, last whole steps.
func (w *World) expectReply(c *call, from *life) {
	if from.audible() && w.Now()+2*w.Centres.fromCaller(c.client.Name, from.number)+4*step < c.sent+c.deadline() {
		w.owed = append(w.owed, owedReply{c, from})
	}
}

// checkOwed excuses a server only if it died, paused or was cut off from the caller while the query waited.
func (w *World) checkOwed() {
	w.owed = slices.DeleteFunc(w.owed, func(o owedReply) bool {
		if o.done || o.by.life != o.by || !o.by.audible() {
			return true
		}
		late := w.Now()-o.sent > o.deadline()
		if late {
			w.breachf("late: server %d did not reply to %s, sent at %v, within %v", o.by.number, o.request.Query, o.sent, o.deadline())
		}
		return late
	})
}
