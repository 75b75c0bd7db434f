package record

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/cluster/lineage"
)

const stopsFile, mostStops = "stops", 256

// Stops remembers each time for which this folder lay unused. A snapshot of every disk leaves no trace in any, so only a station
// can show that the servers ran meanwhile, and it may be heard many starts later.
type Stops struct {
	log     *Log
	all     []unused
	unsaved bool
	// own says that the last of them ended at this start.
	own bool
}

type unused struct {
	FromMs  int64 `json:"from_ms"`
	UntilMs int64 `json:"until_ms"`
	// Skipped is zero until the server has been ready again.
	Skipped  lineage.Skipped `json:"skipped,omitzero"`
	admitted bool
}

// Stops adds the last stop to those that the folder holds. Call it once.
func (l *Log) Stops() *Stops {
	s := &Stops{log: l, own: l.stoppedMs != 0, unsaved: l.stoppedMs != 0}
	if text, _ := os.ReadFile(s.path()); json.Unmarshal(text, &s.all) != nil { // There is none before the first stop.
		s.all = nil
	}
	if s.own {
		s.all = append(s.all, unused{FromMs: l.stoppedMs, UntilMs: l.start.byTheClockMs()})
	}
	if len(s.all) > mostStops { // Joining the oldest two can only admit too much.
		first, second := s.all[0], &s.all[1]
		second.FromMs, second.Skipped.Epochs.Above = min(first.FromMs, second.FromMs), min(first.Skipped.Epochs.Above, second.Skipped.Epochs.Above)
		s.all = s.all[1:]
	}
	return s
}

func (s *Stops) path() string { return filepath.Join(s.log.dir, stopsFile) }

// Hear makes a gap of each stop during which a witness shows that the cluster ran. latest is what this start has skipped, if it is ready.
func (s *Stops) Hear(latest lineage.Skipped, witnesses []lineage.Witness) {
	for i := range s.all {
		stop, own := &s.all[i], s.own && i == len(s.all)-1
		if own { // The clock may have been set since.
			untilMs := s.log.start.byTheClockMs()
			stop.UntilMs, s.unsaved = untilMs, s.unsaved || untilMs > stop.UntilMs+1000
		}
		if stop.Skipped.Cluster == "" && latest.Cluster != "" {
			stop.Skipped, s.unsaved = latest, true
		}
		if !stop.admitted && (slices.ContainsFunc(witnesses, stop.Skipped.Has) || own && slices.ContainsFunc(witnesses, latest.Has)) {
			stop.admitted = true
			s.log.miss(between(stop.FromMs, stop.UntilMs))
		}
	}
}

// Save writes what has changed.
func (s *Stops) Save() error {
	if !s.unsaved {
		return nil
	}
	text, _ := json.Marshal(s.all) // Numbers and strings cannot fail.
	err := durable.WriteFile(s.path(), text)
	s.unsaved = err != nil
	return err
}
