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
	"strconv"
	"sync"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
)

const (
	markPrefix = "unlogged-"
	// stretchMark has the place, or the end of an earlier excursion would end this one.
	stretchMark = markPrefix + "%x,low=%g,high=%g,at=%x-%x-%x-%x-%x"
	rateMark    = markPrefix + "%x,rate=%g,period=%d"
	blankMark   = "unlogged"
	spareFile   = "unlogged.spare"
	// mostSlots take 32 MiB.
	mostSlots = 1 << 17
)

// marks keeps breaches in the names of empty files, which most full disks still take a few of. The rest go in a spare file.
// Names come first, since earlier releases read only those, and a disk that copies on write may refuse the file.
type marks struct {
	dir   string
	spare spare
	// spilt has this process's marks in that file.
	spilt map[markKey]spiltMark
	// latest has the names that this process has made, so that a growing excursion renames its own.
	latest map[markKey]string
}

type spiltMark struct {
	slot int64
	text string // empty until it has been written
}

func marksIn(dir string) marks {
	return marks{dir: dir, spare: spare{path: filepath.Join(dir, spareFile)}}
}

// slotsFor allows each sensor a reading and a rate.
func slotsFor(site *inventory.Site) int { return min(2*site.Size(), mostSlots) }

type markKey struct {
	format string
	sensor uint64
}

func hashOf(key breach.Key) uint64 { return hashOfName(key.ID + "\n" + key.Source) }

func hashOfName(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// reserve makes the file of which marks are further names, since a disk can run out of files too.
func (m *marks) reserve() {
	_ = os.WriteFile(filepath.Join(m.dir, blankMark), nil, 0o600) // Without it, each mark is a file of its own.
}

func (m *marks) add(breaches []breach.Breach) (err error) {
	var last string
	spilling, texts := map[markKey]int64{}, map[int64]string{}
	put := func(format string, key breach.Key, values ...any) {
		at := markKey{format, hashOf(key)}
		name := fmt.Sprintf(format, append([]any{at.sensor}, values...)...)
		path, earlier := filepath.Join(m.dir, name), m.latest[at]
		if path == earlier || name == m.spilt[at].text {
			return
		}
		// A folder with no room for one name may have it for another.
		if failure := m.name(path, earlier); failure == nil {
			m.latest[at], last = path, path
		} else if slot, full := m.slotOf(at); full == nil {
			spilling[at], texts[slot] = slot, name
		} else {
			err = errors.Join(failure, full)
		}
	}
	if m.latest == nil {
		m.latest, m.spilt = map[markKey]string{}, map[markKey]spiltMark{}
	}
	for _, b := range breaches {
		if s := b.Stretch; s != nil {
			put(stretchMark, b.Key, s.Low, s.High, hashOfName(s.At.Station), s.At.Inventory, s.At.Incarnation, s.At.Process, s.At.Frame)
		}
		if b.Rate != nil {
			put(rateMark, b.Key, b.Rate.MaxRate, b.Rate.Period)
		}
	}
	if last != "" {
		err = errors.Join(err, durable.SyncName(last))
	}
	if failure := m.spare.write(texts); failure != nil {
		return errors.Join(err, failure)
	}
	for at, slot := range spilling {
		m.spilt[at] = spiltMark{slot, texts[slot]}
	}
	return err
}

func (m *marks) slotOf(at markKey) (slot int64, err error) {
	if mark, has := m.spilt[at]; has {
		return mark.slot, nil
	}
	if slot, err = m.spare.take(); err == nil {
		m.spilt[at] = spiltMark{slot: slot}
	}
	return slot, err
}

// name makes a mark, in place of the earlier one unless that is empty.
func (m *marks) name(path, earlier string) error {
	if earlier != "" {
		return os.Rename(earlier, path)
	}
	if os.Link(filepath.Join(m.dir, blankMark), path) == nil {
		return nil
	}
	return os.WriteFile(path, nil, 0o600)
}

// endStretch removes this process's mark of an excursion that is over.
func (m *marks) endStretch(key breach.Key) {
	at := markKey{stretchMark, hashOf(key)}
	if path, marked := m.latest[at]; marked && os.Remove(path) == nil {
		delete(m.latest, at)
	}
	if mark, has := m.spilt[at]; has {
		m.spare.release(mark.slot)
		delete(m.spilt, at)
	}
}

func (m *marks) names() []string {
	names, _ := fs.Glob(os.DirFS(cmp.Or(m.dir, ".")), markPrefix+"*") // The pattern is sound.
	return names
}

// read leaves out the sensors that the site lacks.
func (m *marks) read(site *inventory.Site) *breach.Amendment {
	marked, all := map[uint64][]breach.Breach{}, new(breach.Amendment)
	stationNamed := stationsByHash(site)
	for _, name := range append(m.names(), m.spare.all()...) {
		sensor, stretch, rate := uint64(0), new(breach.Stretch), new(breach.Rate)
		station, at := uint64(0), &stretch.At
		const withNoPlace = 3
		if n, _ := fmt.Sscanf(name, stretchMark, &sensor, &stretch.Low, &stretch.High, &station, &at.Inventory, &at.Incarnation, &at.Process, &at.Frame); n >= withNoPlace {
			if n > withNoPlace {
				at.Station = stationNamed(station)
			}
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

// stationsByHash makes a name up for a station that the site lacks. Its frames then come before those of any later inventory.
func stationsByHash(site *inventory.Site) func(uint64) string {
	names := sync.OnceValue(func() map[uint64]string {
		all := map[uint64]string{hashOfName(""): ""}
		for _, slice := range site.Slices() {
			for i := range int32(slice.Len()) {
				station := slice.At(i).Station
				all[hashOfName(station)] = station
			}
		}
		return all
	})
	return func(hash uint64) string {
		if name, found := names()[hash]; found {
			return name
		}
		return strconv.FormatUint(hash, 16)
	}
}

func (m *marks) drop() {
	m.latest, m.spilt = nil, nil
	m.spare.clear()
	for _, name := range m.names() {
		_ = os.Remove(filepath.Join(m.dir, name)) // One that stays can only widen a reply.
	}
}
