package server

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/durable"
	"halden.example/bracket/internal/inventory"
)

const (
	markPrefix  = "unlogged-"
	stretchMark = markPrefix + "%x,low=%g,high=%g"
	rateMark    = markPrefix + "%x,rate=%g,period=%d"
	blankMark   = "unlogged"
	maxMarks    = 10_000
)

// marks keeps breaches in the names of empty files, which most full disks still take.
type marks struct {
	dir string
	// latest has the names that this process has made, so that a growing excursion renames its own.
	latest map[markKey]string
}

type markKey struct {
	format string
	sensor uint64
}

func hashOf(key breach.Key) uint64 {
	sum := sha256.Sum256([]byte(key.ID + "\n" + key.Source))
	return binary.BigEndian.Uint64(sum[:])
}

// reserve makes the file of which marks are further names, since a disk can run out of files too.
func (m *marks) reserve() {
	_ = os.WriteFile(filepath.Join(m.dir, blankMark), nil, 0o600) // Without it, each mark is a file of its own.
}

func (m *marks) add(breaches []breach.Breach) (err error) {
	var last string
	put := func(format string, key breach.Key, first, second any) {
		at := markKey{format, hashOf(key)}
		path, earlier := filepath.Join(m.dir, fmt.Sprintf(format, at.sensor, first, second)), m.latest[at]
		switch {
		case err != nil || path == earlier || earlier == "" && len(m.latest) >= maxMarks:
			return
		case earlier == "":
			if os.Link(filepath.Join(m.dir, blankMark), path) != nil {
				err = os.WriteFile(path, nil, 0o600)
			}
		default:
			err = os.Rename(earlier, path)
		}
		if err == nil {
			m.latest[at], last = path, path
		}
	}
	if m.latest == nil {
		m.latest = map[markKey]string{}
	}
	for _, b := range breaches {
		if b.Stretch != nil {
			put(stretchMark, b.Key, b.Stretch.Low, b.Stretch.High)
		}
		if b.Rate != nil {
			put(rateMark, b.Key, b.Rate.MaxRate, b.Rate.Period)
		}
	}
	if last == "" {
		return err
	}
	return errors.Join(err, durable.SyncName(last))
}

// endStretch removes this process's mark of an excursion that is over.
func (m *marks) endStretch(key breach.Key) {
	at := markKey{stretchMark, hashOf(key)}
	if path, marked := m.latest[at]; marked && os.Remove(path) == nil {
		delete(m.latest, at)
	}
}

func (m *marks) names() []string {
	names, _ := fs.Glob(os.DirFS(cmp.Or(m.dir, ".")), markPrefix+"*") // The pattern is sound.
	return names
}

// read leaves out the sensors that the site lacks.
func (m *marks) read(site *inventory.Site) *breach.Amendment {
	marked, all := map[uint64][]breach.Breach{}, new(breach.Amendment)
	for _, name := range m.names() {
		sensor, stretch, rate := uint64(0), new(breach.Stretch), new(breach.Rate)
		if _, err := fmt.Sscanf(name, stretchMark, &sensor, &stretch.Low, &stretch.High); err == nil {
			marked[sensor] = append(marked[sensor], breach.Breach{Stretch: stretch})
		} else if _, err := fmt.Sscanf(name, rateMark, &sensor, &rate.MaxRate, &rate.Period); err == nil {
			marked[sensor] = append(marked[sensor], breach.Breach{Rate: rate})
		}
	}
	for _, slice := range site.Slices() {
		for i := 0; len(marked) > 0 && i < slice.Len(); i++ {
			key := breach.Key{ID: slice.ID(int32(i)), Source: slice.At(int32(i)).Source}
			for _, b := range marked[hashOf(key)] {
				b.Key = key
				all.Breaches = append(all.Breaches, b)
			}
		}
	}
	return all
}

func (m *marks) drop() {
	m.latest = nil
	for _, name := range m.names() {
		_ = os.Remove(filepath.Join(m.dir, name)) // One that stays can only widen a reply.
	}
}
