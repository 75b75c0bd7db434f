package httpapi

import (
	"context"
	"sync"

	"halden.example/bracket/internal/transport/tagged"
)

// hangUps lets a stream's client hang up on one line. A proxy's stream carries the queries of many scripts, and outlives them all.
type hangUps struct {
	stream context.Context
	mutex  sync.Mutex
	byTag  map[uint64]*response
}

// allow comes before the query goes to the desk, and forget once its response has been written.
func (h *hangUps) allow(p *response) {
	if p.Due().Sub(p.Sent) <= tagged.WorthCancelling {
		return
	}
	ctx, hangUp := context.WithCancel(h.stream)
	p.Gone, p.hangUp = ctx.Done(), hangUp
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.byTag[p.tag] = p
}

func (h *hangUps) forget(p *response) {
	if p.hangUp == nil {
		return
	}
	p.hangUp()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byTag[p.tag] == p { // A client may use a tag twice.
		delete(h.byTag, p.tag)
	}
}

// on does nothing if that line has had its response.
func (h *hangUps) on(tag uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if p := h.byTag[tag]; p != nil {
		p.hangUp()
	}
}
