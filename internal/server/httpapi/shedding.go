package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/tagged"
)

// refusalCacheBytes bounds what one stream keeps.
const refusalCacheBytes = 1 << 20

// refusalCache remembers the requests that a stream has shed, by their bytes. Most of a query's cost is its JSON, so
// a refusal that was made afresh would save too little for an overloaded server to catch up.
type refusalCache struct {
	basis     refusalBasis
	byRequest map[string]*cachedRefusal
	bytes     int
}

// refusalBasis is all that a refusal depends on besides its request.
type refusalBasis struct {
	catalog          *query.Catalog
	stretched        *query.Stretched
	ready, confirmed bool
}

func (h *Handler) refusalBasis() refusalBasis {
	catalog := h.Engine.Catalog()
	return refusalBasis{catalog, h.Engine.Stretched(), h.ready(), h.confirms(catalog.Version)}
}

type cachedRefusal struct {
	request api.Request
	reply   *api.Reply
	// refusal is the reply as JSON, with no id and no closing brace.
	refusal   []byte
	unbounded *cachedRefusal
}

func newCachedRefusal(request api.Request, reply *api.Reply) (*cachedRefusal, error) {
	refusal, err := reply.MarshalJSON()
	return &cachedRefusal{request: request, reply: reply, refusal: bytes.TrimSuffix(refusal, []byte("}"))}, err
}

func (c *cachedRefusal) withoutBounds() (_ *cachedRefusal, err error) {
	if c.unbounded == nil {
		c.unbounded, err = newCachedRefusal(c.request, c.reply.WithoutBounds())
	}
	return c.unbounded, err
}

// outlastsBarrier waits for one. It will serve for all the lines that have been read by now.
// It stops well before the backlog counts as full, which would have the lines of other names shed too.
func (s *stream) outlastsBarrier(q *activeQuery, basis refusalBasis) bool {
	for len(s.backlog.chunks) < backlogChunks/4 && s.awaitsBarrier(q, q.spent()) {
		time.Sleep(barrierPoll)
	}
	return s.Engine.BarrierAt() > q.received && s.refusalBasis() == basis
}

func (s *refusalCache) find(basis refusalBasis, body []byte) *cachedRefusal {
	if s.basis != basis || s.bytes > refusalCacheBytes {
		*s = refusalCache{basis: basis, byRequest: map[string]*cachedRefusal{}}
	}
	return s.byRequest[string(body)]
}

// cacheRefusal makes the refusal for a request that is to be shed. It never waits to look a selector up.
func (s *stream) cacheRefusal(q activeQuery, body []byte) (*cachedRefusal, error) {
	question, err := s.check(&q, q.received, q.received)
	if err != nil {
		return nil, err
	}
	basis := s.refusalCache.basis
	made, err := newCachedRefusal(q.request, node.Unbegun(question.AtLimits(api.Overloaded, basis.stretched), basis.ready, basis.confirmed))
	if err != nil {
		return nil, err
	}
	s.refusalCache.byRequest[string(body)] = made
	s.refusalCache.bytes += 2 * (len(body) + len(made.refusal))
	return made, nil
}

// shedLines is the refusals of the chunks that waited together, which are written and counted as one.
// Equal requests get one id and one record between them, so that a flood does not fill the record.
type shedLines struct {
	lines   []byte
	count   int
	since   clock.Time
	replies map[*cachedRefusal]*shedReply
}

type shedReply struct {
	body   []byte
	record record.Record
}

func (s *stream) shed(shed *shedLines, q *activeQuery, tag uint64, known *cachedRefusal) {
	reply := shed.replies[known]
	if reply != nil {
		reply.record.Repeats++
	} else {
		reply = &shedReply{record: recordOf(q, known.reply)}
		reply.record.ID = s.ids.next()
		if reply.body = slices.Concat(known.refusal, []byte(`,"id":"`+reply.record.ID+`"}`)); shed.replies == nil {
			shed.replies, shed.since = map[*cachedRefusal]*shedReply{}, clock.Now()
		}
		shed.replies[known] = reply
	}
	shed.lines = tagged.Line{Tag: tag, Number: http.StatusOK, Body: reply.body}.Append(shed.lines)
	shed.count++
}

func (s *stream) oweShed(shed *shedLines) {
	if shed.count == 0 {
		return
	}
	for _, reply := range shed.replies {
		s.metrics.refusals.WithLabelValues(string(reply.record.Reason)).Add(float64(1 + reply.record.Repeats))
		s.Record.Add(&reply.record)
	}
	s.owed.Add(1)
	s.ready(&response{shed: shed.lines, lines: shed.count})
	*shed = shedLines{}
}
