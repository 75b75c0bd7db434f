package workload

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
)

// The files of a workload's folder.
const (
	SensorsFile = "sensors.csv"
	valuesFile  = "values.csv"
	queriesFile = "queries.jsonl"
	faultsFile  = "faults.jsonl"
)

// Open reads the inventory of the workload in dir. The other files are read when they are asked for.
func Open(dir string) (*Workload, error) {
	v, err := sheet.ReadFile(filepath.Join(dir, SensorsFile))
	if err != nil {
		return nil, err
	}
	return &Workload{
		Inventory: v,
		Truth: func(keep func(int) bool) ([]Series, error) {
			return readValues(filepath.Join(dir, valuesFile), v, keptSensors(v, keep))
		},
		Queries: func() ([]Query, error) {
			queries, err := parseLines(filepath.Join(dir, queriesFile), parseQuery)
			slices.SortStableFunc(queries, func(a, b Query) int { return cmp.Compare(a.At, b.At) })
			return queries, err
		},
		Faults: func() ([]Fault, error) {
			faults, err := ReadFaults(filepath.Join(dir, faultsFile), v)
			if errors.Is(err, fs.ErrNotExist) {
				return nil, nil
			}
			return faults, err
		},
	}, nil
}

// ReadFaults reads a file of faults, and puts them in time order.
func ReadFaults(path string, v *inventory.Inventory) ([]Fault, error) {
	faults, err := parseLines(path, func(line []byte) (Fault, error) { return parseFault(line, v) })
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return faults, err
}
