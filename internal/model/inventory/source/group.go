package source

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// nodesPerRequest keeps a reply small enough for one message of a small server.
const nodesPerRequest = 100

// Line is what one connection reaches: a Gateway, an Endpoint, an Outstation, a Channel or a KeyName. It is comparable.
type Line any

type batch struct {
	line Line
	// part tells apart what one line cannot give in one request.
	part any
}

// Request is the sensors that one question to a device reads.
type Request struct {
	Line Line
	// Period, Kind and WhenAsked are those of all its sensors.
	Period    time.Duration
	Kind      wire.Kind
	WhenAsked bool
	// Sensors[i] is the index, among the specs given to Group, of the sensor that Sources[i] reads.
	Sensors  []int
	IDs      []string
	Sources  []Source
	MaxRates []float64
	// Err says why a sensor cannot be read at all. Its request has no Line and no Sources.
	Err error
}

// Group puts each of a station's sensors in exactly one request. It depends on nothing but the specs,
// so servers and stations agree on the requests and on their order.
func Group(specs []wire.Spec) []Request {
	type key struct {
		batch
		period    time.Duration
		kind      wire.Kind
		whenAsked bool
	}
	var requests []Request
	var keys []key
	batches := map[key][]point{}
	for i, spec := range specs {
		parsed, err := Of(spec)
		if spec.Source == "" {
			err = errors.New("the inventory gives no source")
		}
		if err != nil {
			requests = append(requests, Request{Period: spec.Period, Kind: spec.Kind, WhenAsked: spec.WhenAsked(), Sensors: []int{i}, Err: err})
			continue
		}
		k := key{parsed.batch(), spec.Period, spec.Kind, spec.WhenAsked()}
		if batches[k] == nil {
			keys = append(keys, k)
		}
		batches[k] = append(batches[k], point{i, parsed})
	}
	for _, k := range keys {
		for _, points := range divide(batches[k]) {
			r := Request{Line: k.line, Period: k.period, Kind: k.kind, WhenAsked: k.whenAsked}
			for _, p := range points {
				r.Sensors, r.Sources = append(r.Sensors, p.sensor), append(r.Sources, p.source)
				r.IDs, r.MaxRates = append(r.IDs, specs[p.sensor].ID), append(r.MaxRates, specs[p.sensor].MaxRate)
			}
			requests = append(requests, r)
		}
	}
	return requests
}

type point struct {
	sensor int
	source Source
}

// divide cuts one batch to the size of its protocol's requests.
func divide(points []point) [][]point {
	switch points[0].source.(type) {
	case Register:
		return joinNeighbours(points)
	case Static:
		return joinRanges(points)
	case Node:
		return slices.Collect(slices.Chunk(points, nodesPerRequest))
	}
	return [][]point{points}
}

// joinNeighbours gives each request its registers in order. It never reads across a gap, which a device may refuse.
func joinNeighbours(points []point) (requests [][]point) {
	register := func(p point) Register { return p.source.(Register) }
	slices.SortStableFunc(points, func(a, b point) int {
		s, t := register(a).Span(), register(b).Span()
		return cmp.Or(cmp.Compare(s.First, t.First), cmp.Compare(s.End, t.End))
	})
	most := register(points[0]).perRequest
	for _, p := range points {
		most = min(most, register(p).perRequest)
	}
	var last Span
	for i, p := range points {
		if span := register(p).Span(); i > 0 && span.First <= last.End && last.Join(span).Len() <= most {
			last = last.Join(span)
		} else {
			last, requests = span, append(requests, nil)
		}
		requests[len(requests)-1] = append(requests[len(requests)-1], p)
	}
	return requests
}
