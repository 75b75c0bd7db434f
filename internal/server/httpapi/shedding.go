package httpapi

import (
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/tagged"
)

// stockBytes bounds what one stream keeps.
const stockBytes = 1 << 20

// stock remembers the requests that a stream has shed, by their bytes. Most of a query's cost is its JSON, so
// a refusal that was made afresh would save too little for an overloaded server to catch up.
type stock struct {
	catalog   *query.Catalog
	byRequest map[string]*stocked
	bytes     int
}

type stocked struct {
	request api.Request
	refusal []byte
}

func (s *stock) find(catalog *query.Catalog, body []byte) *stocked {
	if s.catalog != catalog || s.bytes > stockBytes {
		*s = stock{catalog: catalog, byRequest: map[string]*stocked{}}
	}
	return s.byRequest[string(body)]
}

// restock makes the refusal for a request that is to be shed. It never waits to look a selector up.
func (s *stream) restock(q inquiry, body []byte) (*stocked, error) {
	question, err := s.check(&q, q.received)
	if err != nil {
		return nil, err
	}
	made := &stocked{request: q.request}
	if made.refusal, err = question.AtLimits(api.Overloaded).MarshalJSON(); err != nil {
		return nil, err
	}
	s.stock.byRequest[string(body)] = made
	s.stock.bytes += 2*len(body) + len(made.refusal)
	return made, nil
}

// shedLines is the refusals of one chunk, which are written and counted as one.
type shedLines struct {
	lines []byte
	count int
}

func (s *shedLines) add(tag uint64, refusal []byte) {
	s.lines = tagged.Line{Tag: tag, Number: http.StatusOK, Body: refusal}.Append(s.lines)
	s.count++
}

func (s *stream) oweShed(shed *shedLines, who *registry.Token) {
	if shed.count == 0 {
		return
	}
	s.metrics.refusals.WithLabelValues(string(api.Overloaded)).Add(float64(shed.count))
	s.Refusals.Record(time.Now(), who.Name, &api.Reply{Reason: api.Overloaded}, shed.count)
	s.owed.Add(1)
	s.ready(&response{shed: shed.lines, lines: shed.count})
}
