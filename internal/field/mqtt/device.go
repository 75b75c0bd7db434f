package mqtt

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

var (
	errDeviceUnborn = errors.New("its node has published no birth of its device")
	errDeviceDead   = errors.New("its device has died")
	errNotInBirth   = errors.New("the birth has no metric with this name")
	errAmbiguous    = errors.New("the birth gives its name or its alias to another metric too")
	errHistorical   = errors.New("its newest value is marked as historical")
)

// device is the metrics that one birth names, as far as sensors read them.
type device struct {
	node    *node
	name    string
	metrics []*metric
	byName  map[string]*metric
	byAlias map[uint64]*metric
	// absent is nil from its birth until it, or its node, is lost.
	absent error
}

type metric struct {
	address string
	// last outlasts deaths and births.
	last telling
	// The rest counts only if it is known. Data can change it only if it is declared too, as bornAs.
	known, declared bool
	bornAs          uint64
	number          float64
	bad             error
	// The value is stamped so, and came in the message that its node counted as givenBy.
	stamp   time.Time
	givenBy uint64
}

// telling is the latest good value of a metric that had its own timestamp, and the alias that its birth gave it.
type telling struct {
	stamp  time.Time
	number float64
	alias  uint64
}

func (d *device) add(name, address string) {
	d.byName[name] = &metric{address: address}
	d.metrics = append(d.metrics, d.byName[name])
}

func (d *device) remove(name string) {
	i := slices.Index(d.metrics, d.byName[name])
	d.metrics[i].declared = false // Its alias stays until the next birth.
	d.metrics = slices.Delete(d.metrics, i, i+1)
	delete(d.byName, name)
}

func (d *device) lose(now clock.Time, cause error) {
	for i := 0; i < len(d.metrics) && d.absent == nil; i++ {
		held := d.metrics[i]
		*held = metric{address: held.address, last: held.last}
		d.node.config.Put(now, held.address, withdrawal(now, cause))
	}
	d.absent = cause
}

// isOfEarlierLife reports whether a birth contradicts what is stamped later. An early timestamp alone may be that of a value's last change.
func (d *device) isOfEarlierLife(p sparkplug.Payload) bool {
	for told := range p.Metrics {
		if held := d.byName[string(told.Name)]; held != nil && isWellBefore(d.node.timeOf(told.Stamp), held.last.stamp) {
			if number, err := told.Number(told.Type); err == nil && (number != held.last.number || told.Alias != held.last.alias) {
				return true
			}
		}
	}
	return false
}

// takeBirth dates values by the message, since a metric's own timestamp may be that of its last change.
func (d *device) takeBirth(m *message, p sparkplug.Payload, made time.Time) error {
	d.absent, d.byAlias = nil, map[uint64]*metric{}
	if d.isOfEarlierLife(p) {
		return errBackwards
	}
	for _, held := range d.metrics {
		*held = metric{address: held.address, last: held.last, known: true, bad: errNotInBirth}
	}
	var ambiguous []*metric
	for told := range p.Metrics {
		if held := d.byName[string(told.Name)]; held != nil && held.declared {
			ambiguous = append(ambiguous, held)
		} else if held != nil {
			held.declared, held.bornAs, held.last.alias = true, told.Type, told.Alias
			if d.set(m, held, &told, made); told.HasAlias {
				d.byAlias[told.Alias] = held
			}
		}
	}
	for told := range p.Metrics {
		if held, named := d.byAlias[told.Alias], d.byName[string(told.Name)]; told.HasAlias && held != nil && held != named {
			ambiguous = append(ambiguous, held, cmp.Or(named, held))
		}
	}
	for _, held := range ambiguous {
		held.declared, held.bad = false, errAmbiguous
	}
	for _, held := range d.metrics {
		d.node.put(m, held, made)
	}
	return nil
}

func (d *device) set(m *message, held *metric, told *sparkplug.Metric, made time.Time) {
	stamp := cmp.Or(d.node.timeOf(told.Stamp), made)
	if held.givenBy = d.node.messages; m.isAhead(stamp) {
		held.bad = errAhead
		return
	}
	held.stamp = stamp
	if held.number, held.bad = told.Number(held.bornAs); told.Historical {
		held.bad = errHistorical
	}
	if held.bad == nil && told.Stamp != 0 {
		held.last.stamp, held.last.number = later(held.last.stamp, stamp), held.number
	}
}

func (d *device) takeData(m *message, p sparkplug.Payload, made time.Time) error {
	if d.absent != nil {
		d.node.needsBirth = true
		return nil
	}
	for told := range p.Metrics {
		held := d.byName[string(told.Name)]
		if len(told.Name) == 0 && told.HasAlias {
			held = d.byAlias[told.Alias]
		}
		switch stamp := d.node.timeOf(told.Stamp); {
		case held == nil || errors.Is(held.bad, errAmbiguous):
		case !held.declared:
			d.node.needsBirth = true
		case told.Historical && !stamp.After(held.stamp):
			// Later history would show that the value held is out of date.
		case isWellBefore(stamp, held.stamp):
			return errBackwards
		default:
			d.set(m, held, &told, made)
			d.node.put(m, held, earlier(held.stamp, made))
		}
	}
	return nil
}
