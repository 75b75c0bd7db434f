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
	latest latest
	// digest is that of its last birth.
	digest sparkplug.Digest
	// inDoubt says that its birth was no news of it. A copy would have taken a true message's number, so the node's next news in sequence ends the doubt.
	inDoubt bool
}

type metric struct {
	address string
	// The rest counts only if it is known. Data can change it only if it is declared too, as bornAs.
	known, declared bool
	bornAs          uint64
	number          float64
	bad             error
	// The value is stamped so, and came in the message that its node counted as givenBy.
	stamp   time.Time
	givenBy uint64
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
		*held = metric{address: held.address}
		d.node.config.Put(now, held.address, withdrawal(now, cause))
	}
	d.absent = cause
}

// takeBirth dates values by the message, since a metric's own timestamp may be that of its last change.
func (d *device) takeBirth(m *message, p sparkplug.Payload, made time.Time) {
	d.absent, d.byAlias = nil, map[uint64]*metric{}
	for _, held := range d.metrics {
		*held = metric{address: held.address, known: true, bad: errNotInBirth}
	}
	var ambiguous []*metric
	for told := range p.Metrics {
		if held := d.byName[string(told.Name)]; held != nil && held.declared {
			ambiguous = append(ambiguous, held)
		} else if held != nil {
			held.declared, held.bornAs = true, told.Type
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
		d.put(m, held, made)
	}
}

// put holds back a value that may be a copy, since it would inherit the date of the one that it replaces.
func (d *device) put(m *message, held *metric, stamp time.Time) {
	switch n := d.node; {
	case d.inDoubt || n.births.inDoubt:
		n.config.Put(m.now, held.address, withdrawal(m.now, cmp.Or(held.bad, errMayBeCopy)))
	case isWellBefore(stamp, n.measuredBefore):
		n.config.Put(m.now, held.address, withdrawal(m.now, cmp.Or(held.bad, errBackwards)))
	default:
		n.config.Put(m.now, held.address, m.value(held.number, held.bad, stamp))
	}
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
			d.put(m, held, earlier(held.stamp, made))
		}
	}
	return nil
}
