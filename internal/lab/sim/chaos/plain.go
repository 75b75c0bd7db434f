package chaos

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/script"
)

// plainCall is the query of a script with no client library, as in bench.Plain. It learns nothing about which servers are well.
type plainCall struct {
	*call
	// The tries begin with the server of index first.
	first int
	tries script.Tries
}

// AskPlainly is Ask for a script with no client library.
func (w *World) AskPlainly(request api.Request) uint64 {
	c := w.begin(Client{Name: request.Client}, request)
	if !c.done {
		w.turn = (w.turn + 1) % len(w.servers)
		p := &plainCall{call: c, first: w.turn, tries: script.NewTries()}
		w.awaitEnd(p)
		w.tryNext(p)
	}
	return c.number
}

// awaitEnd settles for the fallback once the script's patience has run out.
func (w *World) awaitEnd(p *plainCall) {
	if wait := p.tries.Patience(p.sent+p.deadline()-w.Now(), p.deadline(), true); wait > 0 && !p.done {
		w.after(wait, func() { w.awaitEnd(p) })
	} else {
		w.finish(p.call, p.tries.Fallback)
	}
}

// tryNext gives the next server what is left of the deadline.
func (w *World) tryNext(p *plainCall) {
	request := p.request
	request.DeadlineMs -= int((w.Now() - p.sent).Milliseconds())
	if p.done || !p.tries.MayAsk(len(w.servers), request.DeadlineMs) {
		if p.tries.Open() == 0 {
			w.finish(p.call, p.tries.Fallback)
		}
		return
	}
	try := p.tries.Ask()
	ended := func(reply *api.Reply) {
		if p.tries.Ended(try, reply) {
			w.finish(p.call, p.tries.Fallback)
		} else {
			w.tryNext(p)
		}
	}
	l := w.servers[(p.first+try)%len(w.servers)].life
	if l == nil {
		ended(nil)
		return
	}
	w.after(p.deadline()/script.TriesInDeadline, func() {
		if p.tries.Asked() == try+1 {
			w.tryNext(p)
		}
	})
	l.post(p.call, request, nil, ended)
}
