// Package hostlog is what each machine of a run notes about itself, and the rule by which a judge turns that into faults.
//
//   - A kill lasts from the server's last sign of life to its next start. A server syncs a sign to disk ten times a second.
//   - A blackout lasts while all the servers are down together.
//   - A cut lasts while the field host's pings reach no server, for a second or more, and some server is up.
//   - A field host that is lost for good is cut off from the last ping that a server heard. A lost server excuses nothing.
package hostlog

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// Kind is a kind of event.
type Kind string

const (
	// Started begins any host's life. It is Loaded once it has its workload or, if it is a server, takes queries.
	Started Kind = "started"
	Loaded  Kind = "loaded"
	// Joined is a host learning the schedule, and Finished its reaching the end. Both have a Reading.
	Joined   Kind = "joined"
	Finished Kind = "finished"
	// Up begins a server's life, and the last Alive is the last that is known of it.
	Up    Kind = "up"
	Alive Kind = "alive"
	// Crashed is a host's program failing by itself.
	Crashed Kind = "crashed"
	// Parted is a field host ceasing to reach any server, and Reached its reaching one again.
	Parted  Kind = "parted"
	Reached Kind = "reached"
	// LastHeard is the last ping that a server had from the field host with the number Field.
	LastHeard Kind = "last heard"
)

// Event is one line of a log.
type Event struct {
	Kind    Kind      `json:"kind"`
	At      time.Time `json:"at"`
	Field   int       `json:"field,omitempty"`
	Reading *Reading  `json:"reading,omitempty"`
}

// Schedule is the time of a run. By End, the last deadline has passed.
type Schedule struct {
	Zero time.Time `json:"zero"`
	End  time.Time `json:"end"`
}

// Reading is the state of a machine, at the start or the end of one run.
type Reading struct {
	Schedule
	Clock Offset `json:"clock"`
	// StolenS is the part of CPUS that a virtual machine's host took. Both count from the machine's start.
	StolenS float64 `json:"stolen_s"`
	CPUS    float64 `json:"cpu_s"`
}

// Offset is how far a clock is ahead of the first sender's, give or take WithinMs.
type Offset struct {
	Ms       float64 `json:"offset_ms"`
	WithinMs float64 `json:"within_ms"`
}

// Log keeps events through a loss of power. It is safe for concurrent use.
type Log struct{ file *os.File }

// Open adds to the log of any earlier life.
func Open(path string) (*Log, error) {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer func() { _ = folder.Close() }()
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString("\n") // That life's last line may be torn.
	if err := errors.Join(err, folder.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Log{file}, nil
}

// Add returns once the events are on disk.
func (l *Log) Add(events ...Event) (err error) {
	if len(events) == 0 {
		return nil
	}
	for _, e := range events {
		err = errors.Join(err, json.NewEncoder(l.file).Encode(e))
	}
	return errors.Join(err, l.file.Sync())
}

// Note adds an event that happens now.
func (l *Log) Note(kind Kind) error { return l.Add(Event{Kind: kind, At: time.Now()}) }

// Close closes the file.
func (l *Log) Close() error { return l.file.Close() }

// Read skips torn lines.
func Read(path string) (events []Event, err error) {
	text, err := os.ReadFile(path)
	for line := range bytes.Lines(text) {
		if e := (Event{}); json.Unmarshal(line, &e) == nil {
			events = append(events, e)
		}
	}
	return events, err
}
