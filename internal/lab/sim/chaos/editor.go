package chaos

import (
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// editor changes every column of a random site's inventory, a few rows at a time.
type editor struct {
	dice
	site *Site
	// rows runs parallel to the sensors that the site began with.
	rows []row
	// healed is when the faults end, and end when the trial does.
	healed, end time.Duration
	columns     []columnEdit
}

// row is a sensor as it is declared now.
type row struct {
	inventory.Sensor
	zone    string
	retired bool
}

// columnEdit is named after the field of a row that it changes.
type columnEdit struct {
	field  string
	change func(e *editor, r *row)
}

// columnEdits has an entry for each field of a row. A test sees to that.
var columnEdits = []columnEdit{
	{"retired", func(_ *editor, r *row) { r.retired = true }},
	{"zone", func(e *editor, r *row) { r.zone = fmt.Sprint(e.IntN(zones)) }},
	{"Station", func(e *editor, r *row) { r.Station = oneOf(e.dice, e.site.Inventory.Stations...).Name }},
	{"Quantity", func(e *editor, r *row) {
		quantity := oneOf(e.dice, quantities...)
		r.Quantity, r.Limits = quantity.name, quantity.limits
	}},
	{"Unit", func(e *editor, _ *row) {
		unit := oneOf(e.dice, "kW", "MW")
		for i := range e.rows {
			e.rows[i].Unit = unit // A question over mixed units would be a mistake.
		}
	}},
	{"Limits", func(e *editor, r *row) { r.Limits.Hi = r.Limits.Lo + oneOf(e.dice, 60.0, 100, 150) }},
	{"Period", func(e *editor, r *row) {
		r.Period = time.Duration(oneOf(e.dice, 100, 250, 1000, 3000)) * time.Millisecond
	}},
	{"MaxRate", func(e *editor, r *row) {
		if r.MaxRate = oneOf(e.dice, math.Inf(1), 0.5, 10); math.IsInf(r.MaxRate, 1) {
			r.Read = ""
		}
	}},
	{"Cost", func(e *editor, r *row) { r.Cost = float64(1 + e.IntN(9)) }},
	{"Latency", func(e *editor, r *row) { r.Latency = e.between(2*time.Millisecond, 300*time.Millisecond) }},
	// The simulated field cannot read a sensor that has a source on demand.
	{"Source", func(e *editor, r *row) {
		r.Source, r.Read = fmt.Sprintf("modbus://%s/holding/%d", r.ID, e.IntN(3)), ""
	}},
	{"Read", func(_ *editor, r *row) {
		if r.Read == "" {
			r.Read, r.Source, r.MaxRate = inventory.OnDemand, "", min(r.MaxRate, 10)
		} else {
			r.Read = ""
		}
	}},
	{"OutOfService", func(_ *editor, r *row) { r.OutOfService = "repair" }},
	{"Assume", func(e *editor, _ *row) {
		for i := range e.rows { // Few rows may have a source.
			e.rows[i].Assume = oneOf(e.dice, "", "reports_loss", "reports_loss sole_master")
		}
	}},
}

// columnsFor gives the last entry to only some seeds, so that the others keep the histories for which tests have pinned them.
func columnsFor(seed uint64) []columnEdit {
	if seed%5 == 2 {
		return columnEdits
	}
	return columnEdits[:len(columnEdits)-1]
}

// schedule draws the times of the edits. Some come so close together that servers skip a version.
func (e *editor) schedule() (faults []workload.Fault) {
	for at := time.Second; at < e.healed; at += e.between(100*time.Millisecond, 3*time.Second) {
		faults = append(faults, workload.Fault{At: at, Kind: Reload, Server: 1})
	}
	return append(faults, workload.Fault{At: e.healed, Kind: Reload, Server: 1})
}

// edit returns the inventory that follows last. From the time of healing on, every sensor is back and in service.
func (e *editor) edit(now time.Duration, last *inventory.Inventory) (*inventory.Inventory, error) {
	switch n := e.IntN(8); {
	case now >= e.healed || n == 0:
		for i := range e.rows {
			e.rows[i].retired, e.rows[i].OutOfService = false, ""
		}
	case n == 1:
		e.reset()
	case n < 4:
		return e.toggleService(last)
	default:
		for range 1 + e.IntN(3) {
			oneOf(e.dice, e.columns...).change(e, &e.rows[e.IntN(len(e.rows))])
		}
	}
	e.rows[0].retired = false // An inventory needs a sensor.
	var sensors []inventory.Sensor
	labels := map[string][]string{}
	for _, r := range e.rows {
		if !e.site.readsDevices(r.Station) {
			r.Source = "" // Its sensors take their own samples.
		}
		if r.Read == inventory.WhenAsked && !suitsWhenAsked(&r.Sensor) {
			r.Read = ""
		}
		if r.Source == "" {
			r.Assume = ""
		}
		if !r.retired {
			sensors, labels["zone"] = append(sensors, r.Sensor), append(labels["zone"], r.zone)
		}
	}
	if numbered(e.site.Inventory) {
		addNumbers(sensors, labels)
	}
	next, err := inventory.New(sensors, labels)
	if err != nil {
		return nil, err
	}
	return next.Following(last), nil
}

// reset undoes every edit.
func (e *editor) reset() {
	e.rows = e.rows[:0]
	for i, sensor := range e.site.Inventory.List() {
		e.rows = append(e.rows, row{Sensor: sensor, zone: e.site.Inventory.Label(int32(i), "zone")})
	}
}

// toggleService puts a sensor back in service, or else takes one out. Servers have a short cut for that.
func (e *editor) toggleService(last *inventory.Inventory) (*inventory.Inventory, error) {
	i, reason := slices.IndexFunc(last.List(), func(s inventory.Sensor) bool { return s.OutOfService != "" }), ""
	if i < 0 {
		i, reason = e.IntN(last.Len()), "repair"
	}
	original, _ := e.site.Inventory.Find(last.List()[i].ID)
	e.rows[original].OutOfService = reason
	return last.WithOutOfService(last.List()[i].ID, reason)
}
