package chaos

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

// Send asks a server, counted from 1, without waiting. It returns the query's ticket.
func (w *World) Send(server int, request api.Request) uint64 {
	return w.SendAs(Client{Name: "client"}, server, request)
}

// Client is who asks. Its Budget is field cost per second, or zero for no limit.
type Client struct {
	Name   string
	Budget float64
}

// SendAs is Send for a named client.
func (w *World) SendAs(client Client, server int, request api.Request) uint64 {
	request.Client = client.Name
	ticket, ok := w.desk.Send(w.now, &workload.Query{Request: request})
	ticket.Ask.Budget = client.Budget
	s := w.servers[server-1]
	l := s.life
	if !ok || l == nil {
		return ticket.Number
	}
	l.take(func(now clock.Time) { l.node.Ask(now, ticket.Number, ticket.Ask) })
	w.agenda.Add(ticket.GiveUp, func() {
		if s.life != l || !s.running() {
			return
		}
		reason := api.Overloaded
		if !l.node.Ready(s.now()) {
			reason = api.NoQuorum
		}
		w.replied(ticket.Number, w.desk.AtLimits(ticket.Number, reason))
	})
	return ticket.Number
}

// replied hands a reply to its client, who has stopped listening if the deadline has passed.
func (w *World) replied(ticket uint64, reply *api.Reply) {
	r := w.Record(ticket)
	if r.Reply != nil || w.Now()-r.Sent > time.Duration(r.Request.DeadlineMs)*time.Millisecond {
		return
	}
	w.desk.Reply(w.now, ticket, reply)
	w.tracef("%s within %v, sent at %.3f: %s %s [%g, %g] version %d",
		r.Request.Query, r.Request.Accuracy, r.Sent.Seconds(), reply.Status, reply.Reason, reply.Low, reply.High, reply.Version)
}

// Record returns a query, and its reply if it has had one.
func (w *World) Record(ticket uint64) check.Record { return w.desk.Records[ticket] }
