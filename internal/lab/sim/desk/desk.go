// Package desk stands in for clients and the HTTP handler in virtual time.
// It turns queries into what a node is asked, and keeps the record that the checker judges.
package desk

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/timetable"
)

// Desk numbers queries from 0, and that number is the node's ticket.
type Desk struct {
	Records []check.Record
	Acks    []check.Ack

	catalog *query.Catalog
}

// New returns a desk that has seen nothing.
func New(catalog *query.Catalog) *Desk { return &Desk{catalog: catalog} }

// Ticket is a query on its way to a node.
type Ticket struct {
	Number uint64
	Ask    node.Ask
	// GiveUp is when the handler stops waiting for the node.
	GiveUp clock.Time
}

// Send records a query. It returns false for a mistake, which no node is asked.
func (d *Desk) Send(now clock.Time, q *workload.Query) (Ticket, bool) {
	number := uint64(len(d.Records))
	d.Records = append(d.Records, check.Record{Sent: time.Duration(now), Request: q.Request})
	question, err := d.catalog.Check(&q.Request)
	if err != nil {
		d.Records[number].Received, d.Records[number].Failure = time.Duration(now), err.Error()
		return Ticket{Number: number}, false
	}
	times := timetable.For(&q.Request, question)
	return Ticket{number, node.Ask{Request: q.Request, Left: times.Engine, Client: q.Client}, now.Add(times.GiveUp)}, true
}

// Reply records the first reply to a query.
func (d *Desk) Reply(now clock.Time, ticket uint64, reply *api.Reply) {
	if r := &d.Records[ticket]; r.Reply == nil {
		r.Received, r.Reply = time.Duration(now), reply
	}
}

// AtLimits is the refusal that a handler falls back on when it gives up.
func (d *Desk) AtLimits(ticket uint64, reason api.Reason) *api.Reply {
	question, _ := d.catalog.Check(&d.Records[ticket].Request) // It passed when it was sent.
	return question.AtLimits(reason)
}

// Acknowledged records that a station heard a report acknowledged.
func (d *Desk) Acknowledged(r record.Report) {
	d.Acks = append(d.Acks, r.Ack())
}
