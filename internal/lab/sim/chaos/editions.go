package chaos

import (
	"math"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// editions is the history of an inventory whose edits change the truth. Whatever a station is told anew of a sensor
// connects it to another device, with values of its own. So a reply that mixes two versions is most likely false.
type editions struct {
	editor
	// all is by version. Their truth is filled in when the run is judged.
	all     []check.Edition
	devices map[wiring]*device
	moved   map[string]bool
}

// wiring is all that the field knows of a sensor.
type wiring struct {
	station string
	spec    wire.Spec
}

// device is what a sensor reads, and when.
type device struct {
	workload.Series
	reads sim.Reads
}

const forever = time.Duration(math.MaxInt64)

// editEveryColumn makes a site's new inventories differ in any way. Its readings are then all good.
func (site *Site) editEveryColumn(seed uint64, healed, end time.Duration) {
	e := &editions{
		editor:  editor{dice: dice{rand.New(rand.NewPCG(seed, 2))}, site: site, healed: healed, end: end, columns: columnsFor(seed)},
		devices: map[wiring]*device{}, moved: map[string]bool{},
	}
	e.reset()
	e.add(site.Inventory)
	for i, row := range site.Inventory.List() {
		e.devices[wiring{row.Station, row.Spec()}] = site.firstDevice(int32(i))
	}
	site.editions, site.Readings = e, site.Truth
}

// firstDevice is that of a sensor in the inventory that the site began with.
func (site *Site) firstDevice(sensor int32) *device {
	d := &device{Series: site.Truth[sensor]}
	if site.Reads != nil {
		d.reads = site.Reads[sensor]
	}
	return d
}

// deviceOf takes a row of any version.
func (site *Site) deviceOf(row *inventory.Sensor) *device {
	if site.editions != nil {
		return site.editions.device(row.Station, row.Spec())
	}
	sensor, _ := site.Inventory.Find(row.ID)
	return site.firstDevice(sensor)
}

func (e *editions) device(station string, spec wire.Spec) *device {
	if d := e.devices[wiring{station, spec}]; d != nil {
		return d
	}
	index, _ := e.site.Inventory.Station(station)
	own, row := e.site.Inventory.Stations[index], inventory.Sensor{Period: spec.Period, MaxRate: spec.MaxRate}
	row.Limits.Lo, row.Limits.Hi = spec.Min, spec.Max
	d := &device{Series: workload.Series{Phase: e.site.Truth[own.First].Phase, Values: e.values(&row, int(e.end/spec.Period)+1)}}
	if spec.Kind == wire.Periodic && e.site.readsDevices(station) {
		d.reads = e.readsUntilRest(spec.Period, e.healed, d.Values, d.Values)
	}
	if sensor, _ := e.site.Inventory.Find(spec.ID); e.site.Inventory.List()[sensor].Station != station {
		e.moved[spec.ID] = true
	}
	e.devices[wiring{station, spec}] = d
	return d
}

// wired is device, as the simulated field asks for it.
func (e *editions) wired(station string, spec wire.Spec) (*workload.Series, sim.Reads) {
	d := e.device(station, spec)
	return &d.Series, d.reads
}

func (e *editions) add(v *inventory.Inventory) {
	e.all = append(e.all, check.Edition{Inventory: v, From: forever, Until: forever})
}

// next makes the next version.
func (e *editions) next(now time.Duration) (*inventory.Inventory, error) {
	v, err := e.edit(now, e.all[len(e.all)-1].Inventory)
	if err == nil {
		e.add(v)
	}
	return v, err
}

// takenOn notes that a server has a version. None is in force before some server has it, or a later one.
func (e *editions) takenOn(now time.Duration, version uint64) {
	for i := 0; e != nil && i <= int(version); i++ {
		e.all[i].From = min(e.all[i].From, now)
	}
}

// shown notes that a client has a reply from the evidence of a version. No earlier one is in force after that.
func (e *editions) shown(now time.Duration, version uint64) {
	for i := 0; e != nil && i < int(version); i++ {
		e.all[i].Until = min(e.all[i].Until, now)
	}
}

// inService reports whether a version lets a sensor's readings be used. Without editions, nothing is known against that.
func (e *editions) inService(version uint64, id string) bool {
	if e == nil {
		return true
	}
	v := e.all[version].Inventory
	i, listed := v.Find(id)
	return listed && v.List()[i].OutOfService == ""
}

// hasMoved reports whether a sensor has been read by a station other than its first.
func (e *editions) hasMoved(id string) bool { return e != nil && e.moved[id] }

// traceEdit lists the rows that the next version adds or changes.
func (w *World) traceEdit(next *inventory.Inventory) {
	last := w.whole
	for i := int32(0); w.Trace != nil && int(i) < next.Len(); i++ {
		if was, listed := last.Find(next.List()[i].ID); !listed || !next.SameRow(i, last, was) {
			w.tracef("inventory %d has %+v in zone %q", w.version+1, next.List()[i], next.Label(i, "zone"))
		}
	}
}

// truthAsSampled is the truth of an inventory's sensors, in true time.
func (w *World) truthAsSampled(v *inventory.Inventory) (truth []workload.Series) {
	for i := range v.Len() {
		row := &v.List()[i]
		if row.Read == inventory.WhenAsked {
			truth = append(truth, w.asRead(row))
			continue
		}
		device, takenAt := w.deviceOf(row), w.sampleTimes(row)
		series := device.Series
		for k := range int64(len(series.Values)) {
			series.Times = append(series.Times, takenAt(k))
			for _, again := range device.reads.At(k).Retaken {
				series.Retaken = append(series.Retaken, w.whenRead(row, clock.StartOf(k, row.Period).Add(again)))
			}
		}
		truth = append(truth, series)
	}
	return truth
}

// sampleTimes gives the true time of each of a sensor's samples.
func (w *World) sampleTimes(row *inventory.Sensor) func(sample int64) time.Duration {
	reads := w.deviceOf(row).reads
	return func(sample int64) time.Duration {
		return w.whenRead(row, clock.StartOf(sample, row.Period).Add(reads.At(sample).Taken))
	}
}

// whenRead is the true time at which the sampling clock of a sensor's station first gave a reading.
func (w *World) whenRead(row *inventory.Sensor, reading clock.Time) time.Duration {
	station, _ := w.Inventory.Station(row.Station)
	return time.Duration(w.machineOf(int(station)).clock.When(reading.Add(w.deviceOf(row).Phase)))
}
