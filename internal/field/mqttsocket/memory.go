package mqttsocket

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/mqtt"
)

// memory keeps lessons in a file, one to a line. It only appends, since several processes may share the folder.
type memory struct {
	path     string
	lessons  mqtt.Lessons
	readOnly bool
	saving   sync.WaitGroup

	// mu guards the rest.
	mu      sync.Mutex
	unsaved []byte
	busy    bool
}

// line is a place, a subject and a lesson.
type line [3]string

func newMemory(deviceDir string) *memory {
	m := &memory{path: filepath.Join(deviceDir, "mqtt-topics.jsonl"), lessons: mqtt.Lessons{}}
	content, err := os.ReadFile(m.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("starting with no memory of the names in MQTT topics", "cause", err)
	}
	for text := range bytes.Lines(content) {
		// A crash may have cut one short.
		if l := new(line); json.Unmarshal(text, l) == nil {
			m.lessons.Learn(l[0], l[1], l[2])
		}
	}
	return m
}

// SaveNothing is for a visitor to the folder.
func (m *memory) SaveNothing() { m.readOnly = true }

// Recall implements mqtt.Memory.
func (m *memory) Recall(place, subject string) string { return m.lessons.Recall(place, subject) }

// Learn implements mqtt.Memory.
func (m *memory) Learn(place, subject, lesson string) {
	if m.Recall(place, subject) == lesson {
		return
	} else if m.lessons.Learn(place, subject, lesson); m.readOnly {
		return
	}
	text, _ := json.Marshal(line{place, subject, lesson}) //nolint:errchkjson // Strings cannot fail.
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.unsaved = append(append(m.unsaved, '\n'), text...); !m.busy {
		m.busy = true
		m.saving.Go(m.save)
	}
}

// save leaves what it cannot write for the next lesson's try.
func (m *memory) save() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.unsaved) > 0 {
		lines := m.unsaved
		m.mu.Unlock()
		err := m.write(lines)
		if m.mu.Lock(); err != nil {
			slog.Warn("the names in MQTT topics cannot be saved, and a restart would lose them", "cause", err)
			break
		}
		m.unsaved = m.unsaved[len(lines):]
	}
	m.busy = false
}

func (m *memory) write(lines []byte) error {
	if err := durable.MkdirAll(filepath.Dir(m.path)); err != nil {
		return err
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Sync(), file.Close(), durable.SyncName(m.path))
}
