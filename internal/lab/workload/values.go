package workload

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"strconv"

	"halden.example/bracket/internal/model/inventory"
)

// valuesRow is one line of values.csv. A row that is not wanted has no values.
type valuesRow struct {
	sensor int32
	series Series
}

func readValues(path string, v *inventory.Inventory, kept []bool) ([]Series, error) {
	rows, err := parseLines(path, func(line []byte) (valuesRow, error) { return parseValues(line, v, kept) })
	if err != nil {
		return nil, err
	}
	truth := make([]Series, v.Len())
	for _, row := range rows {
		if truth[row.sensor].Values != nil {
			return nil, fmt.Errorf("%s: sensor %q has two rows", path, v.List()[row.sensor].ID)
		}
		truth[row.sensor] = row.series
	}
	for _, station := range v.Stations {
		for i := station.First; i < station.End && kept[i]; i++ {
			if truth[i].Values == nil {
				return nil, fmt.Errorf("%s: sensor %q has no row", path, v.List()[i].ID)
			}
			if truth[i].Phase != truth[station.First].Phase {
				return nil, fmt.Errorf("%s: the sensors of station %q differ in phase", path, station.Name)
			}
		}
	}
	return truth, nil
}

var comma = []byte{','}

func parseValues(line []byte, v *inventory.Inventory, kept []bool) (valuesRow, error) {
	id, cells, err := cutID(line)
	if err != nil {
		return valuesRow{}, err
	}
	sensor, ok := v.Find(id)
	if !ok {
		return valuesRow{}, fmt.Errorf("sensor %q is not in the inventory", id)
	}
	if !kept[sensor] {
		return valuesRow{sensor: sensor}, nil
	}
	numbers := make([]float64, 0, bytes.Count(cells, comma)+1)
	for cell := range bytes.SplitSeq(cells, comma) {
		number := math.NaN()
		if len(cell) > 0 {
			if number, err = strconv.ParseFloat(string(cell), 64); err != nil {
				return valuesRow{}, fmt.Errorf("%.40q is not a number", string(cell))
			}
		}
		numbers = append(numbers, number)
	}
	if len(numbers) < 2 || math.IsNaN(numbers[0]) {
		return valuesRow{}, errors.New("a row needs an id, a phase and at least one value")
	}
	return valuesRow{sensor, Series{Phase: fromMs(numbers[0]), Values: numbers[1:]}}, nil
}

// cutID splits off the first cell, the only one that can need quotes.
func cutID(line []byte) (id string, cells []byte, err error) {
	if line[0] != '"' {
		first, rest, _ := bytes.Cut(line, comma)
		return string(first), rest, nil
	}
	end := bytes.LastIndexByte(line, '"') + 1
	record, err := csv.NewReader(bytes.NewReader(line[:end])).Read()
	if err != nil {
		return "", nil, err
	}
	return record[0], bytes.TrimPrefix(line[end:], comma), nil
}

// keptSensors turns a choice of stations into a flag for each sensor.
func keptSensors(v *inventory.Inventory, keep func(station int) bool) []bool {
	kept := make([]bool, v.Len())
	for i, station := range v.Stations {
		if keep == nil || keep(i) {
			for s := station.First; s < station.End; s++ {
				kept[s] = true
			}
		}
	}
	return kept
}
