package httpapi

import (
	"bytes"
	"net/http"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/transport/tagged"
)

// refusalCacheBytes bounds what one stream keeps.
const refusalCacheBytes = 1 << 20

// refusalCache remembers the requests that a stream has shed, by their bytes. Most of a query's cost is its JSON, so
// a refusal that was made afresh would save too little for an overloaded server to catch up.
type refusalCache struct {
	grounds   desk.Grounds
	byRequest map[string]*cachedRefusal
	// byCaller is for the requests whose texts are not read.
	byCaller map[unreadKey]*cachedRefusal
	bytes    int
}

type unreadKey struct {
	client  string
	decides bool
}

// unreadText stands in the record for the texts of those.
const unreadText = "(not read)"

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

// awaitBarrier waits for one that will serve for all the lines that have been read by now.
// It stops well before the backlog counts as full, which would have the lines of other names shed too.
func (s *stream) awaitBarrier(q *activeQuery) desk.Grounds {
	return s.Queries.awaitGrounds(q.Received, s.backlog.whenFilling(), func(g desk.Grounds) clock.Time {
		if !g.AwaitBarrier() || s.backlog.filling() {
			return q.Received
		}
		return s.Queries.desk.BarrierBy(&q.Query)
	})
}

func (s *refusalCache) find(grounds desk.Grounds, body []byte) *cachedRefusal {
	if s.grounds != grounds || s.bytes > refusalCacheBytes {
		*s = refusalCache{grounds: grounds, byRequest: map[string]*cachedRefusal{}, byCaller: map[unreadKey]*cachedRefusal{}}
	}
	return s.byRequest[string(body)]
}

// unread also takes the text out of the query, whose record stands for all of its caller's that are shed with it.
func (s *refusalCache) unread(q *activeQuery) (_ *cachedRefusal, err error) {
	key := unreadKey{q.Request.Client, !q.Request.Accuracy.Given}
	if s.byCaller[key] == nil {
		s.byCaller[key], err = newCachedRefusal(api.Request{}, s.grounds.Unread(&q.Request))
		s.bytes += 2 * (len(key.client) + len(s.byCaller[key].refusal))
	}
	q.Request = api.Request{Query: unreadText, Client: key.client, DeadlineMs: q.Request.DeadlineMs}
	return s.byCaller[key], err
}

// refusalOf is for a request whose text the catalog remembers. known is nil unless it has been shed before.
func (s *stream) refusalOf(q *activeQuery, grounds desk.Grounds, known *cachedRefusal, body []byte) (*cachedRefusal, error) {
	cached := s.refusalCache.grounds
	if known == nil {
		checked := *q // Only this copy goes to the heap.
		question, err := s.Queries.check(&checked, q.Received, q.Received)
		if err != nil {
			return nil, err
		}
		if known, err = newCachedRefusal(q.Request, cached.Refusal(question)); err != nil {
			return nil, err
		}
		s.refusalCache.byRequest[string(body)] = known
		s.refusalCache.bytes += 2 * (len(body) + len(known.refusal))
	}
	if grounds != cached && s.awaitBarrier(q) != cached {
		return known.withoutBounds()
	}
	return known, nil
}

// shedLines is the refusals of the chunks that waited together, which are written and counted as one.
// Equal requests get one id and one record between them, so that a flood does not fill the record.
type shedLines struct {
	lines   []tagged.Line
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
		reply.record.ID = s.Queries.ids.next()
		if reply.body = slices.Concat(known.refusal, []byte(`,"id":"`+reply.record.ID+`"}`)); shed.replies == nil {
			shed.replies, shed.since = map[*cachedRefusal]*shedReply{}, clock.Now()
		}
		shed.replies[known] = reply
	}
	shed.lines = append(shed.lines, tagged.Line{Tag: tag, Number: http.StatusOK, Body: reply.body})
}

func (s *stream) oweShed(shed *shedLines) {
	if shed.lines == nil {
		return
	}
	for _, reply := range shed.replies {
		s.metrics.refusals.WithLabelValues(string(reply.record.Reason)).Add(float64(1 + reply.record.Repeats))
		s.Record.Add(&reply.record)
	}
	s.owed.Add(1)
	s.ready(&response{shed: shed.lines})
	*shed = shedLines{}
}
