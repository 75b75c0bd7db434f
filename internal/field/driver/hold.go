package driver

import (
	"context"
	"log/slog"
	"sync/atomic"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/inventory/source"
)

// hold is a poller's claim of its device. It is released after the poller's last request.
type hold struct {
	// granted is nil if the device needs no claim.
	granted <-chan struct{}
	release func()
}

func (d *driver) hold(station int, request *source.Request, barred bool) hold {
	if barred { // It takes no sample, so the poller that replaces it need not wait for the next period.
		return hold{make(chan struct{}), func() {}}
	}
	if d.Custody != nil && request.Err == nil {
		if device, single := custody.DeviceOf(request.Sources[0]); single {
			granted, release := d.Custody.Hold(d.Stations[station], device)
			return hold{granted, release}
		}
	}
	return hold{release: func() {}}
}

// await reports false if ctx ends first.
func (h hold) await(ctx context.Context) bool {
	if h.granted != nil {
		select {
		case <-h.granted:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// permit has a station's lease. The driver's goroutine cannot stop the pollers in time when the whole process wakes from a pause.
type permit struct {
	station string
	holder  *custody.Holder
	ends    atomic.Int64
}

func (p *permit) MayAsk() bool { return clock.Now() < clock.Time(p.ends.Load()) }

// devicePermit is a reader's line.Permit.
type devicePermit struct {
	*permit
	device custody.Device
}

func (p devicePermit) IsWary() bool        { return p.holder.IsWary(p.station) || p.HasNeighbours() }
func (p devicePermit) HasNeighbours() bool { return p.holder.HasNeighbours(p.station, p.device) }

func (d *driver) permitFor(station int, request *source.Request) devicePermit {
	p := devicePermit{permit: d.permitOf(station)}
	if request.Err == nil {
		p.device, _ = custody.DeviceOf(request.Sources[0])
	}
	return p
}

// permitOf brings it up to date.
func (d *driver) permitOf(station int) *permit {
	p := d.permits[station]
	if p == nil {
		p = &permit{station: d.Stations[station], holder: d.Custody}
		d.permits[station] = p
	}
	p.ends.Store(int64(d.host.LeaseEnds(station)))
	return p
}

// followLeases is also for a new host, since the holder outlasts a change of the process's stations.
func (d *driver) followLeases() {
	if d.Custody != nil {
		d.host.Lease(clock.Now(), custody.Lease, d.Custody.Shared()...)
		d.leased = nil
		for station := range d.permits {
			if d.permitOf(station).ends.Load() != int64(clock.Never) {
				d.leased = append(d.leased, station)
			}
		}
	}
}

// keepLeases gives up the stations that another process will take, if no server hears this one. It returns when to look again.
func (d *driver) keepLeases(now clock.Time) clock.Time {
	ended, next := d.host.KeepLeases(now)
	for _, station := range d.leased {
		d.permitOf(station)
	}
	for _, station := range ended {
		slog.Warn("no server is heard in time and another process may take this station, so its devices are left alone", "station", station)
	}
	return next
}

func (d *driver) sharing() <-chan struct{} {
	if d.Custody == nil {
		return nil
	}
	return d.Custody.Sharing()
}

func (d *driver) rivalled() <-chan []string {
	if d.Custody == nil {
		return nil
	}
	return d.Custody.Rivalled()
}
