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

// stock holds `overloaded` refusals by the request's bytes. Most of a query's cost is its JSON, so
// a refusal that was made afresh would save too little for an overloaded server to catch up.
type stock struct {
	catalog   *query.Catalog
	byRequest map[string][]byte
	bytes     int
}

// refusal is nil for a request that has a mistake, or whose sensors have yet to be looked up.
func (s *stock) refusal(catalog *query.Catalog, body []byte) []byte {
	if s.catalog != catalog || s.bytes > stockBytes {
		*s = stock{catalog: catalog, byRequest: map[string][]byte{}}
	}
	if known := s.byRequest[string(body)]; known != nil {
		return known
	}
	var request api.Request
	if decodeJSON(body, &request) != nil || !catalog.Remembers(request.Query, request.SkipOutOfService) {
		return nil
	}
	question, err := catalog.Check(&request)
	if err != nil {
		return nil
	}
	refusal, err := question.AtLimits(api.Overloaded).MarshalJSON()
	if err != nil {
		return nil
	}
	s.byRequest[string(body)] = refusal
	s.bytes += len(body) + len(refusal)
	return refusal
}

// shedLines is the refusals of one chunk, which are written and counted as one.
type shedLines struct {
	lines []byte
	count int
}

// shed reports false if it has no refusal for this line.
func (s *stream) shed(into *shedLines, line tagged.Line) bool {
	refusal := s.stock.refusal(s.Engine.Catalog(), line.Body)
	if refusal == nil {
		return false
	}
	if into.lines == nil {
		into.lines = make([]byte, 0, 2*chunkBytes)
	}
	into.lines = tagged.Line{Tag: line.Tag, Number: http.StatusOK, Body: refusal}.Append(into.lines)
	into.count++
	return true
}

func (s *stream) oweShed(shed *shedLines, who *registry.Token) {
	if shed.count == 0 {
		return
	}
	s.metrics.refusals.WithLabelValues(string(api.Overloaded)).Add(float64(shed.count))
	s.Refusals.Record(time.Now(), who.Name, &api.Reply{Reason: api.Overloaded}, shed.count)
	s.owed.Add(1)
	s.ready(&response{shed: shed.lines, inquiry: inquiry{weight: int64(shed.count)}})
}
