package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strconv"
)

type span struct{ low, high float64 }

func (s span) width() float64 { return s.high - s.low }

func (s span) covers(inner span, tolerance float64) bool {
	return s.low <= inner.low+tolerance && inner.high-tolerance <= s.high
}

// either is a span that anything covering s, or covering other, covers too. Its low end may be above its high end.
func (s span) either(other span) span { return span{max(s.low, other.low), min(s.high, other.high)} }

// A sensor is a row of sensors.csv with its row of values.csv. Times are milliseconds from time zero.
type sensor struct {
	id, station   string
	cells         map[string]string
	limits        span
	rate, latency float64
	onDemand      bool
	outOfService  bool
	period, phase int64
	values        []float64
	faults        []*fault
}

// sampleAt is the number of the sample that is current at t.
func (s *sensor) sampleAt(t int64) int64 { return max(0, (t-s.phase)/s.period) }

func (s *sensor) takenAt(sample int64) int64 { return s.phase + sample*s.period }

// truth is what a reply must allow for at t: the sample, or the physical limits if that is bad or not to be used.
func (s *sensor) truth(t int64) span {
	k := min(s.sampleAt(t), int64(len(s.values)-1))
	// Nobody need have read an on-demand sensor's bad sample. Its last good one will do, or the limit that it has passed.
	for s.onDemand && k > 0 && !(math.Abs(s.values[k]) <= math.MaxFloat32) {
		k--
	}
	v := s.values[k]
	if s.onDemand {
		v = min(max(v, s.limits.low), s.limits.high)
	}
	if v >= s.limits.low && v <= s.limits.high && !s.outOfService {
		return span{v, v}
	}
	return s.limits
}

type grid struct {
	sensors    []*sensor
	byID       map[string]*sensor
	byStation  map[string][]*sensor
	byQuantity map[string][]*sensor
	questions  map[string]*question
}

func numberOr(text string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(text, 64); err == nil {
		return v
	}
	return otherwise
}

func readSensors(r io.Reader) (*grid, error) {
	rows, err := csv.NewReader(r).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 {
		return nil, errors.New("no sensors")
	}
	g := &grid{byID: map[string]*sensor{}, byStation: map[string][]*sensor{}, byQuantity: map[string][]*sensor{}, questions: map[string]*question{}}
	for _, row := range rows[1:] {
		cells := map[string]string{}
		for i, name := range rows[0] {
			cells[name] = row[i]
		}
		s := &sensor{
			id: cells["id"], station: cells["station"], cells: cells,
			limits:       span{numberOr(cells["min"], math.NaN()), numberOr(cells["max"], math.NaN())},
			rate:         numberOr(cells["max_rate"], math.Inf(1)),
			onDemand:     cells["read"] == "on_demand",
			outOfService: cells["out_of_service"] != "",
			latency:      numberOr(cells["latency_ms"], 50),
			period:       int64(numberOr(cells["period_ms"], 1000)),
		}
		if !(s.limits.low <= s.limits.high) || s.period <= 0 {
			return nil, fmt.Errorf("sensor %q has bad limits or a bad period", s.id)
		}
		g.sensors = append(g.sensors, s)
		g.byID[s.id] = s
		g.byStation[s.station] = append(g.byStation[s.station], s)
		g.byQuantity[cells["quantity"]] = append(g.byQuantity[cells["quantity"]], s)
	}
	return g, nil
}

func (g *grid) readValues(r io.Reader) error {
	rows := csv.NewReader(r)
	rows.FieldsPerRecord, rows.ReuseRecord = -1, true
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		s := g.byID[row[0]]
		if s == nil || len(row) < 3 {
			return fmt.Errorf("the row of %q has no sensor or no values", row[0])
		}
		if s.phase, err = strconv.ParseInt(row[1], 10, 64); err != nil {
			return err
		}
		for _, cell := range row[2:] {
			s.values = append(s.values, numberOr(cell, math.NaN()))
		}
	}
	for _, s := range g.sensors {
		if s.values == nil {
			return fmt.Errorf("sensor %q has no values", s.id)
		}
	}
	return nil
}

// openSensors reads a workload's inventory, without the values.
func openSensors(workload string) (g *grid, err error) {
	err = withFile(filepath.Join(workload, "sensors.csv"), func(r io.Reader) (err error) {
		g, err = readSensors(r)
		return err
	})
	return g, err
}
