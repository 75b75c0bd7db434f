package refusals

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"gopkg.in/natefinch/lumberjack.v2"

	"halden.example/bracket/api"
)

const (
	flushEvery = 5 * time.Second
	fileMiB    = 16
	olderFiles = 7
)

// Log writes one Summary, as a line of JSON, for every few seconds that had a refusal. Its size therefore
// follows how long the trouble lasted and not the query rate. The oldest file is dropped when the newest fills.
type Log struct {
	dir string

	// counting is never held across I/O, so a slow disk cannot delay a reply.
	counting sync.Mutex
	unsaved  Tally

	writing sync.Mutex
	file    *lumberjack.Logger
}

// Open returns the log kept in dir, which is made at the first refusal.
func Open(dir string) *Log {
	return &Log{dir: dir, file: &lumberjack.Logger{
		Filename: filepath.Join(dir, "refusals-v1.jsonl"), MaxSize: fileMiB, MaxBackups: olderFiles,
	}}
}

// Record counts n refusals that were alike.
func (l *Log) Record(at time.Time, client string, reply *api.Reply, n int) {
	l.counting.Lock()
	defer l.counting.Unlock()
	l.unsaved.record(at.UnixMilli(), client, reply, n)
}

// Run saves the counts now and then, and once more when ctx ends.
func (l *Log) Run(ctx context.Context) {
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-time.After(flushEvery):
		}
		l.writing.Lock()
		if err := errors.Join(l.save(), l.file.Close()); err != nil {
			slog.Warn("cannot write the refusal log", "cause", err)
		}
		l.writing.Unlock()
	}
}

func (l *Log) save() error {
	l.counting.Lock()
	tally := l.unsaved
	l.unsaved = Tally{}
	l.counting.Unlock()
	if tally.refusals == 0 {
		return nil
	}
	line, err := json.Marshal(tally.Summary())
	if err != nil {
		return err
	}
	// The newline comes first, so that a line torn by a crash cannot spoil the next one.
	_, err = l.file.Write(append([]byte{'\n'}, line...))
	return err
}

// Since sums the refusals from about that time on.
func (l *Log) Since(from time.Time) (*Summary, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.save(); err != nil {
		return nil, err
	}
	dir := os.DirFS(l.dir)
	names, err := fs.Glob(dir, "refusals-v1*.jsonl")
	if err != nil {
		return nil, err
	}
	var total Tally
	for _, name := range names {
		data, err := fs.ReadFile(dir, name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The oldest file is removed in the background.
			return nil, err
		}
		for line := range bytes.Lines(data) {
			var s Summary
			if json.Unmarshal(line, &s) == nil && s.UntilMs >= from.UnixMilli() {
				total.Add(&s)
			}
		}
	}
	return total.Summary(), nil
}
