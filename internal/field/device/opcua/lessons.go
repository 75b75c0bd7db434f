package opcua

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

const (
	saveAgainAfter = 10 * time.Second
	lessonsFolder  = "stamps"
)

// lessons has the history of each node of one server, and keeps their lessons in the device folder. No read waits for a write.
type lessons struct {
	mu        sync.Mutex
	histories map[string]*history
	frozen    *frozenNodes
	// path is empty if nothing is to be written.
	path            string
	stored, unsaved map[string]lesson
	failedAt        time.Time
	saving          bool
}

// lessonsOf is the same however the server's address is spelt.
func lessonsOf(n *line.Network, endpoint source.Endpoint) *lessons {
	address, path := endpoint.Place()
	l := line.Learnt[lessons](n, address+path)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.histories != nil {
		return l
	}
	l.histories, l.stored, l.unsaved = map[string]*history{}, map[string]lesson{}, map[string]lesson{}
	l.frozen = line.Learnt[frozenNodes](n, "")
	l.frozen.loaded.Do(func() { l.frozen.load(n.Options.Dir) })
	if n.Options.Dir != "" {
		file := filepath.Join(n.Options.Dir, lessonsFolder, fileName(address+path)+".json")
		if l.stored = loadLessons(file); !n.Options.Visitor {
			l.path = file
		}
	}
	return l
}

func loadLessons(path string) map[string]lesson {
	var all map[string]lesson
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &all)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("what was learnt of an OPC UA server's timestamps is lost, so a value that is already frozen may go unnoticed", "file", path, "cause", err)
	}
	if all == nil {
		return map[string]lesson{}
	}
	return all
}

func (l *lessons) all() map[string]lesson {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.stored)
}

// adopt takes the lessons of nodes that have none of their own.
func (l *lessons) adopt(others map[string]lesson) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, other := range others {
		if _, has := l.stored[name]; has || other == (lesson{}) {
			continue
		}
		if l.stored[name] = other; l.path != "" {
			l.unsaved[name] = other
		}
		if h := l.histories[name]; h != nil {
			h.polls = polling{lesson: other}
		}
	}
}

func (l *lessons) judge(name string, data *ua.DataValue, node source.Node, c serverClock, period time.Duration) line.Reading {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.histories[name]
	if h == nil {
		h = &history{polls: polling{lesson: l.stored[name]}}
		l.histories[name] = h
	}
	if h.polls.stamp.stamp.IsZero() && !h.polls.followsPolls() {
		if elsewhere, found := l.frozen.find(frozenNode{name, data.SourceTimestamp.UnixNano()}); found {
			h.polls.lesson = elsewhere
		}
	}
	r := h.judge(data, node, c, period)
	if now := h.polls.toStore(l.stored[name]); now != l.stored[name] && l.path != "" {
		l.frozen.replace(name, l.stored[name], now)
		l.stored[name], l.unsaved[name] = now, now
	}
	return r
}

// saveSoon starts a write, unless one is under way or has just failed.
func (l *lessons) saveSoon() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unsaved) > 0 && time.Since(l.failedAt) > saveAgainAfter && !l.saving {
		l.saving = true
		go func() {
			for l.saveOrEnd() {
			}
		}()
	}
}

// saveOrEnd gives up saving in the same step in which it finds nothing to write, so that no lesson is left behind.
func (l *lessons) saveOrEnd() (again bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unsaved) == 0 || time.Since(l.failedAt) <= saveAgainAfter {
		l.saving = false
		return false
	}
	news := maps.Clone(l.unsaved)
	l.mu.Unlock()
	err := mergeLessons(l.path, news)
	l.mu.Lock()
	if err != nil && l.failedAt.IsZero() {
		slog.Warn("what is learnt of an OPC UA server's timestamps cannot be saved; mend --device-dir", "cause", err)
	}
	if l.failedAt = time.Now(); err == nil {
		l.failedAt = time.Time{}
		maps.DeleteFunc(l.unsaved, func(name string, now lesson) bool { saved, ok := news[name]; return ok && saved == now })
	}
	return true
}

// wait gives a write that is under way a second to end, since the process may be about to.
func (l *lessons) wait() {
	for began := time.Now(); time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
		if !l.isSaving() {
			return
		}
	}
}

func (l *lessons) isSaving() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.saving
}

// mergeLessons keeps those of the other processes that share the folder.
func mergeLessons(path string, news map[string]lesson) error {
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	lease := line.NewLease(path + ".lock")
	if err := lease.Take(context.Background(), true); err != nil {
		return err
	}
	defer lease.Give()
	all := loadLessons(path)
	maps.Copy(all, news)
	maps.DeleteFunc(all, func(_ string, l lesson) bool { return l == lesson{} })
	text, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text)
}
