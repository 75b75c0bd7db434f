package workload

import (
	"bufio"
	"encoding/csv"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"halden.example/bracket/internal/model/inventory/sheet"
)

// Write saves the workload as a folder that Open reads. An endless series is cut off after the last query's deadline.
func (w *Workload) Write(dir string) error {
	truth, errTruth := w.Truth(nil)
	queries, errQueries := w.Queries()
	faults, errFaults := w.Faults()
	if err := errors.Join(errTruth, errQueries, errFaults, os.MkdirAll(dir, 0o750)); err != nil {
		return err
	}
	return errors.Join(
		writeFile(filepath.Join(dir, SensorsFile), func(out io.Writer) error { return sheet.Write(out, w.Inventory) }),
		writeFile(filepath.Join(dir, valuesFile), func(out io.Writer) error { return w.writeValues(out, truth, End(queries)) }),
		writeFile(filepath.Join(dir, queriesFile), func(out io.Writer) error { return writeLines(out, queries) }),
		writeFile(filepath.Join(dir, faultsFile), func(out io.Writer) error { return writeLines(out, faults) }),
	)
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	out := bufio.NewWriterSize(file, blockSize)
	return errors.Join(write(out), out.Flush(), file.Close())
}

func (w *Workload) writeValues(out io.Writer, truth []Series, end time.Duration) error {
	rows := csv.NewWriter(out)
	var row []string
	for i := range truth {
		series, sensor := &truth[i], &w.Inventory.List()[i]
		samples := int64(len(series.Values))
		if samples == 0 {
			samples = int64(end/sensor.Period) + 1
		}
		row = append(row[:0], sensor.ID, strconv.FormatFloat(toMs(series.Phase), 'f', -1, 64))
		for k := range samples {
			row = append(row, strconv.FormatFloat(series.At(k), 'g', -1, 64))
		}
		if err := rows.Write(row); err != nil {
			return err
		}
	}
	rows.Flush()
	return rows.Error()
}

func writeLines[T interface{ line() any }](out io.Writer, items []T) error {
	encoder := json.NewEncoder(out)
	encoder.SetEscapeHTML(false)
	for _, item := range items {
		if err := encoder.Encode(item.line()); err != nil {
			return err
		}
	}
	return nil
}
