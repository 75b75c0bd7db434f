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

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/device/line"
)

// pins has, for each sensor that gives an index, the file with what that meant when it was last read.
// So the meaning follows the sensor to a server that is not known by its name or its address.
type pins struct {
	mu            sync.Mutex
	all, unsaved  map[string]string
	path          string
	failedAt      time.Time
	onlyRemembers bool
}

func pinsOf(n *line.Network) *pins {
	p := line.Learnt[pins](n, "")
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all == nil {
		p.path, p.onlyRemembers = filepath.Join(n.Options.Dir, "namespaces", "sensors.json"), n.Options.Dir == "" || n.Options.Visitor
		p.all, p.unsaved = loadPins(p.path), map[string]string{}
	}
	return p
}

func loadPins(path string) map[string]string {
	all := map[string]string{}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &all)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) || all == nil {
		slog.Warn("what the sensors' namespaces meant is lost, so a server that has moved may give other variables", "file", path, "cause", err)
		return map[string]string{}
	}
	return all
}

// move pins a sensor to a file, unless agrees fails for the one that it had.
func (p *pins) move(sensor, file string, agrees func(file string) error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := p.all[sensor]
	if last == file {
		return nil
	} else if last != "" {
		if err := agrees(last); err != nil {
			return err
		}
	}
	if p.all[sensor] = file; !p.onlyRemembers {
		p.unsaved[sensor] = file
	}
	return nil
}

// save keeps those of the other processes that share the folder.
func (p *pins) save(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unsaved) == 0 || time.Since(p.failedAt) < saveAgainAfter {
		return
	}
	lease := line.NewLease(p.path + ".lock")
	err := lease.Take(ctx, true)
	if err == nil {
		defer lease.Give()
		all := loadPins(p.path)
		maps.Copy(all, p.unsaved)
		text, _ := json.Marshal(all) // Strings cannot fail.
		err = durable.WriteFile(p.path, text)
	}
	if err == nil {
		clear(p.unsaved)
		return
	} else if p.failedAt.IsZero() {
		slog.Warn("what the sensors' namespaces mean cannot be saved; mend --device-dir", "cause", err)
	}
	p.failedAt = time.Now()
}
