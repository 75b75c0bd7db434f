package driver

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

const (
	// What is written outlasts a crash of the process, and what is synced a power cut. Only a sync wears a flash disk.
	writeReadsEvery, syncReadsEvery = time.Second, 10 * time.Second
	readsKeptFor                    = 30 * 24 * time.Hour
	readsPattern, jsonReadsPattern  = "last-reads-*.bin", "last-reads-*.json"
	readsAreLost                    = "starting without some last readings, so a jump during the restart may go unseen"
	// A file is a list of slots, which are rewritten in place. None lies across two sectors, so a write that is torn leaves each old or new.
	// A slot has the sensor, its low and its high, in 8 bytes each, and then 6 of Unix milliseconds and 2 of a checksum.
	slotBytes = 32
	// bootSlot stands for no sensor. Its low has the bits of the clock.Machine that wrote the file.
	bootSlot = 0
	// Nor does serversSlot. Its low is how many seconds the servers' clocks were ahead of the one that dated the others.
	serversSlot = math.MaxUint64
)

// wallOutlastsBoots is replaced by a test.
var wallOutlastsBoots = func() bool { return clock.WallOutlastsBoots(os.DirFS("/"), time.Now()) }

// storedRead is dated by the wall clock, which alone outlasts a process. If that is wrong, a sound rate may be distrusted.
type storedRead struct {
	sensor uint64
	truth  interval.Interval
	since  time.Time
	// rebooted says that the machine has been off since, and byServers is since by their clocks, or zero. Both come from other slots.
	rebooted  bool
	byServers time.Time
}

func (r storedRead) writeTo(slot []byte) {
	for i, word := range [...]uint64{r.sensor, math.Float64bits(r.truth.Lo), math.Float64bits(r.truth.Hi), uint64(r.since.UnixMilli())} {
		binary.LittleEndian.PutUint64(slot[8*i:], word)
	}
	binary.LittleEndian.PutUint16(slot[slotBytes-2:], checksumOfSlot(slot))
}

func checksumOfSlot(slot []byte) uint16 { return uint16(crc32.ChecksumIEEE(slot[:slotBytes-2])) }

// readsIn leaves out the slots that are damaged or too old.
func readsIn(path string) (all []storedRead) {
	content, err := os.ReadFile(filepath.Clean(path))
	rebooted, ahead := false, math.NaN()
	for slot := range slices.Chunk(content, slotBytes) {
		if len(slot) < slotBytes || binary.LittleEndian.Uint16(slot[slotBytes-2:]) != checksumOfSlot(slot) {
			err = errors.New("a checksum is wrong")
			continue
		}
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(slot[8*i:]) }
		r := storedRead{
			sensor: word(0), truth: interval.Interval{Lo: math.Float64frombits(word(1)), Hi: math.Float64frombits(word(2))},
			since: time.UnixMilli(int64(word(3) << 16 >> 16)),
		}
		switch {
		case r.sensor == bootSlot:
			rebooted = word(1) != clock.Machine()
		case r.sensor == serversSlot:
			ahead = r.truth.Lo
		case time.Since(r.since) < readsKeptFor:
			all = append(all, r)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn(readsAreLost, "file", path, "cause", err)
	}
	for i := range all {
		if all[i].rebooted = rebooted; !math.IsNaN(ahead) {
			all[i].byServers = all[i].since.Add(time.Duration(ahead * float64(time.Second)))
		}
	}
	return all
}

// jsonReadsIn takes a file of the format before slots. That is left as it is, for a site that goes back.
func jsonReadsIn(path string) (all []storedRead) {
	var stored []struct {
		breach.Key
		breach.Rate
		Low   float64   `json:"low"`
		High  float64   `json:"high"`
		Since time.Time `json:"since"`
	}
	content, err := os.ReadFile(filepath.Clean(path))
	if err = errors.Join(err, json.Unmarshal(content, &stored)); err != nil {
		slog.Warn(readsAreLost, "file", path, "cause", err)
		return nil
	}
	for _, r := range stored {
		if time.Since(r.Since) < readsKeptFor {
			all = append(all, storedRead{sensor: station.Fingerprint(r.Key, r.Rate), truth: interval.Interval{Lo: r.Low, Hi: r.High}, since: r.Since})
		}
	}
	return all
}

// earlierReads has the latest of each sensor.
type earlierReads map[uint64]storedRead

// loadLastReads takes those of every process that has used the folder, since a process's stations may change.
func loadLastReads(dir string) earlierReads {
	all := earlierReads{}
	if dir == "" {
		return all
	}
	for pattern, load := range map[string]func(string) []storedRead{readsPattern: readsIn, jsonReadsPattern: jsonReadsIn} {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // The pattern is sound.
		for _, name := range names {
			for _, r := range load(filepath.Join(dir, name)) {
				if r.since.After(all[r.sensor].since) {
					all[r.sensor] = r
				}
			}
		}
	}
	return all
}

// take dates a read only when a server has listed its sensor, and so has told the time if it knows it.
// A clock that has not counted the time off would have a sound sensor's movement taken for a jump.
func (all earlierReads) take(sensor uint64, servers ...clock.Told) (station.LastRead, bool) {
	r, found := all[sensor]
	delete(all, sensor)
	age := time.Since(r.since)
	since, dated := clock.Now().Add(-age), found && age >= 0
	if r.rebooted && !wallOutlastsBoots() {
		if dated = !r.byServers.IsZero(); dated {
			since, dated = serverClocks(servers).when(r.byServers)
		}
	}
	return station.LastRead{Sensor: sensor, Truth: r.truth, Since: since}, dated
}

// readsFile is one process's. It keeps the slots of sensors that have yet to be read again.
type readsFile struct {
	path    string
	boot    uint64
	content []byte
	slots   map[uint64]slot
	servers serverClocks
	// exists says that the file has its slots in these places.
	exists, unwritten, unsynced bool
	syncedAt                    clock.Time
}

type slot struct {
	at    int
	since clock.Time
}

func openReadsFile(path string) *readsFile {
	f := &readsFile{path: path, boot: clock.Machine(), slots: map[uint64]slot{}}
	keepsAll := wallOutlastsBoots() // The next start will take them for this boot's.
	for _, r := range readsIn(path) {
		if keepsAll || !r.rebooted {
			f.put(r, clock.Never)
		}
	}
	return f
}

func (f *readsFile) put(r storedRead, since clock.Time) {
	s, found := f.slots[r.sensor]
	if !found {
		s.at, f.content = len(f.content), append(f.content, make([]byte, slotBytes)...)
	}
	r.writeTo(f.content[s.at:])
	f.slots[r.sensor] = slot{s.at, since}
}

// save does nothing while no sensor is read.
func (f *readsFile) save(now clock.Time, wall time.Time, reads []station.LastRead, isLast bool) error {
	for _, r := range reads {
		if s, found := f.slots[r.Sensor]; !found || s.since != r.Since {
			f.put(storedRead{sensor: r.Sensor, truth: r.Truth, since: wall.Add(r.Since.Sub(now))}, r.Since)
			f.unwritten, f.unsynced = true, true
		}
	}
	syncs := f.unsynced && (isLast || !f.exists || now.Sub(f.syncedAt) >= syncReadsEvery)
	if !f.unwritten && !syncs {
		return nil
	}
	f.put(storedRead{sensor: bootSlot, truth: interval.Point(math.Float64frombits(f.boot))}, now)
	if ahead, known := f.servers.ahead(now, wall); known {
		f.put(storedRead{sensor: serversSlot, truth: interval.Point(ahead.Seconds())}, now)
	}
	err := f.write(syncs)
	if f.exists, f.unwritten = err == nil || f.exists && !errors.Is(err, fs.ErrNotExist), err != nil; err == nil && syncs {
		f.unsynced, f.syncedAt = false, now
	}
	return err
}

func (f *readsFile) write(syncs bool) error {
	if !f.exists {
		return errors.Join(durable.MkdirAll(filepath.Dir(f.path)), durable.WriteFile(f.path, f.content))
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(f.content); err == nil && syncs {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// readsKeeper belongs to the driver's goroutine, which never waits for the disk.
type readsKeeper struct {
	driver *driver
	ticks  <-chan time.Time
	// latest is nil if there is no folder.
	latest chan readsToSave
}

type readsToSave struct {
	reads   []station.LastRead
	servers serverClocks
}

func (d *driver) keepLastReads() *readsKeeper {
	if d.Dir == "" {
		return new(readsKeeper)
	}
	k := &readsKeeper{d, time.Tick(writeReadsEvery), make(chan readsToSave, 1)}
	name := sha256.Sum256([]byte(d.Stations[0]))
	d.running.Go(func() {
		f := openReadsFile(filepath.Join(d.Dir, fmt.Sprintf("last-reads-%x.bin", name[:8])))
		var failed error
		for more := true; more; {
			var next readsToSave
			if next, more = <-k.latest; more {
				f.servers = next.servers
			}
			err := f.save(clock.Now(), time.Now(), next.reads, !more)
			if err != nil && failed == nil {
				slog.Warn("the last readings cannot be saved, so a jump during a restart may go unseen", "file", f.path, "cause", err)
			}
			failed = err
		}
	})
	return k
}

func (k *readsKeeper) save() {
	select {
	case <-k.latest:
	default:
	}
	k.latest <- readsToSave{k.driver.host.LastReads(clock.Now()), slices.Clone(k.driver.clocks)}
}

func (k *readsKeeper) end() {
	if k.latest != nil {
		k.save()
		close(k.latest)
	}
}
