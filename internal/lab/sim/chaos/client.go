package chaos

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/model/query"
)

// Client is who asks. Its Budget is field cost per second, or zero for no limit.
type Client struct {
	Name string
	// Owner is its token, if that has other names too.
	Owner  string
	Budget float64
}

// call is one query, from its client's side.
type call struct {
	// number is its place in the world's records.
	number   uint64
	client   Client
	request  api.Request
	question *query.Question
	sent     time.Duration
	done     bool
	// frozen says that its client was not running when it should have ended.
	frozen bool
	// firstLeft is when the first reply left any server.
	firstLeft time.Duration
	// floor is what its reply may not be older than.
	floor floor
	// gone is nil unless its client hangs up.
	gone chan struct{}
}

// Send asks one server, counted from 1, without waiting. Like a client library it takes an interim refusal, and so gets overtime.
// It returns the number of the query's record.
func (w *World) Send(server int, request api.Request) uint64 {
	return w.SendAs(Client{Name: "client"}, server, request)
}

// SendAs is Send for a named client.
func (w *World) SendAs(client Client, server int, request api.Request) uint64 {
	request.Client = client.Name
	c := w.begin(client, request)
	w.askOnly(server, c)
	return c.number
}

// sendAgain is Send for a caller whose first try was lost, and whose second reaches the server after age.
func (w *World) sendAgain(server int, request api.Request, age time.Duration) uint64 {
	request.Client = "client"
	c := w.begin(Client{Name: request.Client}, request)
	c.request.SpentMs = int(age.Milliseconds())
	w.after(age, func() { w.askOnly(server, c) })
	return c.number
}

func (w *World) askOnly(server int, c *call) {
	if l := w.servers[server-1].life; l != nil && !c.done {
		w.expectReply(c, l)
		l.ask(c, func(*api.Reply) {}, func(reply *api.Reply) { w.finish(c, reply) })
	}
}

// Record returns a query, and its reply if it has had one.
func (w *World) Record(number uint64) check.Record { return w.Records[number] }

// begin records a query. A mistake is done at once, since no node is asked it.
func (w *World) begin(client Client, request api.Request) *call {
	request = w.age(request)
	c := &call{number: uint64(len(w.Records)), client: client, request: request, sent: w.Now(), firstLeft: forever, floor: w.floor.clone()}
	record := check.Record{Sent: w.Now(), Request: request}
	var err error
	if c.question, err = w.catalog.Check(&c.request); err != nil {
		c.done, record.Received, record.Failure = true, w.Now(), err.Error()
	}
	w.Records = append(w.Records, record)
	return c
}

func (c *call) deadline() time.Duration {
	return time.Duration(c.request.DeadlineMs) * time.Millisecond
}

// finish hands a reply to its client, who has stopped listening if the deadline has passed.
func (w *World) finish(c *call, reply *api.Reply) {
	if c.done || w.Now()-c.sent > c.deadline() && !c.frozen {
		return
	}
	r := &w.Records[c.number]
	c.done, r.Received, r.Reply = true, w.Now(), reply
	if w.Trace != nil {
		w.tracef("%s within %v, sent at %.3f: %s %s [%g, %g] version %d",
			r.Request.Query, r.Request.Accuracy, r.Sent.Seconds(), reply.Status, reply.Reason, reply.Low, reply.High, reply.Version)
	}
	w.checkBasis(c, reply)
}
