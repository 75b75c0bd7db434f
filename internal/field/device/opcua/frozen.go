package opcua

import (
	"os"
	"path/filepath"
	"sync"
)

// frozenNodes has the lessons of all servers' nodes that have frozen. The stamp at which a node stopped tells it at any address,
// where its name alone would mix up controllers of one make.
type frozenNodes struct {
	loaded  sync.Once
	mu      sync.Mutex
	lessons map[frozenNode]lesson
}

type frozenNode struct {
	name  string
	stamp int64
}

func (f *frozenNodes) load(deviceDir string) {
	f.lessons = map[frozenNode]lesson{}
	if deviceDir == "" {
		return
	}
	dir := filepath.Join(deviceDir, lessonsFolder)
	files, _ := os.ReadDir(dir) // There is none before the first lesson.
	for _, file := range files {
		if filepath.Ext(file.Name()) == ".json" {
			for name, l := range loadLessons(filepath.Join(dir, file.Name())) {
				f.replace(name, lesson{}, l)
			}
		}
	}
}

func (f *frozenNodes) replace(name string, before, now lesson) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.lessons, frozenNode{name, before.FrozenAt})
	if now.FrozenAt != 0 {
		f.lessons[frozenNode{name, now.FrozenAt}] = now
	}
}

func (f *frozenNodes) find(node frozenNode) (lesson, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l, found := f.lessons[node]
	return l, found
}
