// Package record is the file in which a simulated field notes what its stations had acknowledged,
// so that a checker in another process can tell a stale reply.
//
// Each entry is 40 bytes: the fields of Report in order and little-endian, with its times in nanoseconds.
package record

import (
	"bufio"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"halden.example/bracket/internal/lab/check"
)

// Report is a sensor's report, or a promise in a snapshot, whose frame was acknowledged.
type Report struct {
	// Sensor is an index into the inventory.
	Sensor      int32
	Incarnation uint64
	Seq         uint32
	Sample      int64
	// Sent is when the station sent the frame, and Acked when it heard the acknowledgement, from the workload's start.
	Sent, Acked time.Duration
}

// Ack is the report as the checker takes it.
func (r Report) Ack() check.Ack {
	return check.Ack{At: r.Acked, Sensor: r.Sensor, Incarnation: r.Incarnation, Seq: r.Seq, Sample: r.Sample}
}

// Writer appends reports to a file, each as its fields in order, little-endian. Goroutines may share it.
type Writer struct {
	file *os.File
	mu   sync.Mutex
	out  *bufio.Writer
}

// Create starts an empty record.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, out: bufio.NewWriterSize(file, 1<<16)}, nil
}

// Add appends a report. An error is kept for Flush and Close to return.
func (w *Writer) Add(r Report) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b := binary.LittleEndian.AppendUint32(w.out.AvailableBuffer(), uint32(r.Sensor))
	b = binary.LittleEndian.AppendUint64(b, r.Incarnation)
	b = binary.LittleEndian.AppendUint32(b, r.Seq)
	for _, n := range []int64{r.Sample, int64(r.Sent), int64(r.Acked)} {
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
	}
	_, _ = w.out.Write(b)
}

// Flush makes what was added visible to readers.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Flush()
}

// Close flushes and closes the file.
func (w *Writer) Close() error { return errors.Join(w.Flush(), w.file.Close()) }

// Read returns a file's reports in the order of their acknowledgement. It ignores a last one that is cut short.
func Read(path string) ([]Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reports := make([]Report, len(data)/binary.Size(Report{}))
	_, err = binary.Decode(data, binary.LittleEndian, reports)
	return reports, err
}
