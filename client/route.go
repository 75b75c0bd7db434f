package client

import (
	"cmp"
	"net/http"
	"sync/atomic"
)

// route is one carrier's connections to its server, which it can give up for new ones.
type route struct {
	shared  caller // which it uses until then, as other routes do
	own     atomic.Pointer[http.Transport]
	another func() *http.Transport
}

func (r *route) caller() caller {
	return caller{cmp.Or(r.own.Load(), r.shared.transport), r.shared.header}
}

// replace lets the requests that are under way finish.
func (r *route) replace() { r.use(r.another()) }

func (r *route) use(next *http.Transport) {
	if old := r.own.Swap(next); old != nil {
		old.CloseIdleConnections()
	}
}
