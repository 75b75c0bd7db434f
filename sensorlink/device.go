// Package sensorlink is a device's end of Bracket's sensor link, which docs/sensor-protocol.md defines.
// It does no input or output, and reads no clock. Package connect runs a Device over UDP and DTLS.
//
// Give each datagram from the station to Receive. After that, and whenever the time that Wake gives has come,
// send what Next returns until that is nil. Go on calling Next while there is no connection, since it also takes the samples.
package sensorlink

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
)

const (
	// MaxBytes bounds a datagram in either direction.
	MaxBytes = sensorwire.MaxBytes
	// DefaultKeepAlive is used if Config has none.
	DefaultKeepAlive = 120 * time.Second
)

// These are in milliseconds, like all times inside the package.
const (
	never         = math.MaxInt64 / 4
	leastPatience = 500
	// While its station is heard, an urgent report waits no longer than heardPatience to be repeated.
	heardPatience = 10_000
	// The estimate loses one part in driftParts, and rounding more, so that it is never ahead of the station's clock.
	driftParts, rounding = 990, 2
)

// lastReport ends a session long before a band's number could overflow.
const lastReport = 1 << 30

// Config describes a Device.
type Config struct {
	// Name is DEVICE in the inventory's sensor://DEVICE/POINT.
	Name string
	// KeepAlive is the longest that the device goes without hearing its station. The network must keep an idle path open for that long.
	KeepAlive time.Duration
	// Nonce must be random, and drawn again at every start.
	Nonce uint32
	// Read gives a point's value, and how long ago that was measured. It gives NaN if there is none. It must not wait.
	// A value that is older than the point's heartbeat is no sample, but still shows if the limits are wrong.
	Read func(point string) (value float64, age time.Duration)
}

// Device is not safe for concurrent use. Its methods take the time since any fixed moment, which must never fall.
type Device struct {
	config    Config
	keepAlive int64

	linked  bool
	session uint32
	offset  int64
	free    bool
	points  []point
	// memories has at most one for each point that a device may have.
	memories []*memory

	// The station wants signals when the estimate reaches signalAt, and then at each multiple of every before until.
	signalAt, every, until int64

	// A band has shown that the station's clock had not passed reached when the report that it answers left.
	left, reached int64

	heardAt, askedAt int64
	// unanswered says that the station has been asked for an answer. If none comes, the device speaks again at retryAt.
	unanswered        bool
	retryAt, patience int64
	tries             int
}

// NewDevice returns one that has yet to say hello.
func NewDevice(config Config) (*Device, error) {
	keepAlive := cmp.Or(config.KeepAlive, DefaultKeepAlive)
	if config.Name == "" || len(config.Name) > sensorwire.MaxDeviceBytes {
		return nil, fmt.Errorf("a device's name must have 1 to %d bytes", sensorwire.MaxDeviceBytes)
	} else if keepAlive < time.Second || keepAlive > 24*time.Hour {
		return nil, fmt.Errorf("a keep-alive of %v is not from 1s to 24h", keepAlive)
	}
	return &Device{config: config, keepAlive: keepAlive.Milliseconds(), retryAt: -never, patience: leastPatience}, nil
}

func slow(now int64) int64 { return now - now/driftParts }

// Session is zero while the device has none.
func (d *Device) Session() uint32 {
	if !d.linked {
		return 0
	}
	return d.session
}

// StationTime is a lower bound on the station's clock. Within one session it also counts any time that the device's own clock has lost.
// So a caller that holds values should measure their ages by it, and drop them when the session changes.
func (d *Device) StationTime(at time.Duration) time.Duration {
	return time.Duration(slow(at.Milliseconds())+d.offset) * time.Millisecond
}

// RoundTrip is an upper bound on the station's clock at an earlier time, when the last report to be answered in this session left.
func (d *Device) RoundTrip() (left, station time.Duration, ok bool) {
	return time.Duration(d.left) * time.Millisecond, time.Duration(d.reached+rounding) * time.Millisecond, d.left > 0
}

// Limits is the declared limits of the point that has this index in Points.
func (d *Device) Limits(index int) (low, high float64) {
	return d.points[index].Min, d.points[index].Max
}

// Points is the names that the station has given in this session.
func (d *Device) Points() (names []string) {
	for i := range d.points {
		names = append(names, d.points[i].Name)
	}
	return names
}

// Unanswered counts the datagrams that wanted an answer since the station was last heard.
// After a few, make a new DTLS connection, since a station that has restarted cannot read the old one.
func (d *Device) Unanswered() int { return d.tries }

// Reconnected has the device speak at once, so that the station learns of its new connection or address.
func (d *Device) Reconnected() {
	d.unanswered, d.retryAt, d.patience, d.tries = true, -never, leastPatience, 0
}

// Receive takes a datagram from the station. It ignores one that it cannot read.
func (d *Device) Receive(at time.Duration, datagram []byte) {
	now := at.Milliseconds()
	m, err := sensorwire.Parse(datagram)
	switch {
	case err != nil || m.Kind == sensorwire.Hello || m.Kind == sensorwire.News:
	case !d.linked:
		if d.tries = 0; m.Kind == sensorwire.Setup && m.Nonce == d.config.Nonce {
			d.begin(now, m)
		}
	case m.Session != d.session:
		d.Reconnected()
	case m.Kind == sensorwire.Reset:
		d.end()
	case m.Kind == sensorwire.Orders:
		d.obey(now, m)
	}
}

func (d *Device) begin(now int64, setup *sensorwire.Message) {
	d.linked, d.session, d.free, d.points = true, setup.Session, setup.Free, make([]point, len(setup.Points))
	before := d.offset
	d.left = 0
	d.offset, d.signalAt, d.every = setup.Clock-slow(now)-rounding, -never, 0
	for i, described := range setup.Points {
		d.points[i] = newPoint(described, setup.Clock)
	}
	d.recall(d.offset - before)
	d.heard(now)
}

func (d *Device) end() {
	d.linked, d.points, d.retryAt, d.patience, d.tries = false, nil, -never, leastPatience, 0
	d.config.Nonce++
}

func (d *Device) obey(now int64, m *sensorwire.Message) {
	d.offset = max(d.offset, m.Clock-slow(now)-rounding)
	for i := range m.Bands {
		if b := &m.Bands[i]; int(b.Point) < len(d.points) {
			p := &d.points[b.Point]
			if p.takeBand(b); b.Number/2 == p.reports && p.reportedAt > d.left {
				d.left, d.reached = p.reportedAt, m.Clock
			}
		}
	}
	for _, probe := range m.Probes {
		if int(probe.Point) < len(d.points) {
			d.points[probe.Point].takeProbe(probe)
		}
	}
	if m.Ask != nil {
		d.signalAt, d.every, d.until = m.Clock, m.Ask.Every, m.Clock+m.Ask.For
	}
	d.heard(now)
}

func (d *Device) heard(now int64) {
	if d.heardAt, d.unanswered, d.tries = now, false, 0; slices.ContainsFunc(d.points, func(p point) bool { return p.urgent }) {
		if d.patience = min(d.patience, heardPatience); d.retryAt != never {
			d.retryAt = min(d.retryAt, now+heardPatience)
		}
	} else if d.retryAt != never {
		d.retryAt, d.patience = never, min(max(leastPatience, 2*(now-d.askedAt)), d.keepAlive)
	}
}

// Next takes the samples that are due, and returns a datagram to send, or nil.
func (d *Device) Next(at time.Duration) []byte {
	now := at.Milliseconds()
	retries := now >= d.retryAt
	if !d.linked {
		if !retries {
			return nil
		}
		d.awaitAnswer(now)
		return (&sensorwire.Message{Kind: sensorwire.Hello, Nonce: d.config.Nonce, KeepAlive: d.keepAlive, Device: d.config.Name}).Append(nil)
	}
	m := &sensorwire.Message{Kind: sensorwire.News, Session: d.session, Clock: slow(now) + d.offset}
	m.WantsAnswer = d.unanswered && retries || !d.unanswered && now >= d.heardAt+d.keepAlive
	asked := d.signalsDue(m.Clock)
	for i := range d.points {
		p := &d.points[i]
		sampled := p.sampleIfDue(m.Clock, d.offset, d.config.Read)
		if p.pushes = p.pushes || p.urgent && retries; (asked || sampled && d.free) && p.isCurrent(m.Clock) && !p.reportDue() {
			m.Signals = append(m.Signals, sensorwire.Signal{Point: uint8(i), Timing: p.timing(d.offset), Band: p.bandNumber, Holds: p.holds})
		}
	}
	urgent := d.addReports(now, m)
	if !m.WantsAnswer && !asked && len(m.Signals)+len(m.Reports) == 0 {
		return nil
	}
	if d.unanswered = d.unanswered || m.WantsAnswer; m.WantsAnswer || urgent {
		d.awaitAnswer(now)
	}
	if slices.ContainsFunc(m.Reports, func(r sensorwire.Report) bool { return r.Number >= lastReport }) {
		d.end()
	}
	return m.Append(nil)
}

// addReports leaves those that do not fit for the next datagram.
func (d *Device) addReports(now int64, m *sensorwire.Message) (urgent bool) {
	for i := range d.points {
		p := &d.points[i]
		if !p.reportDue() {
			continue
		}
		if m.Reports = append(m.Reports, p.report(uint8(i), d.offset)); len(m.Append(nil)) > MaxBytes {
			m.Reports = m.Reports[:len(m.Reports)-1]
			break
		}
		p.reported(now)
		urgent = urgent || p.urgent
	}
	return urgent
}

func (d *Device) signalsDue(estimate int64) bool {
	if estimate < d.signalAt {
		return false
	}
	if d.signalAt = never; d.every > 0 {
		if next := (sensorwire.SampleAt(estimate, d.every) + 1) * d.every; next < d.until {
			d.signalAt = next
		}
	}
	return true
}

func (d *Device) awaitAnswer(now int64) {
	if d.askedAt = now; d.retryAt == never || now >= d.retryAt {
		d.retryAt, d.patience = now+d.patience, min(2*d.patience, d.keepAlive)
		d.tries++
	}
}

// Wake is how long the device may sleep, once Next has returned nil, unless a datagram comes.
func (d *Device) Wake(at time.Duration) time.Duration {
	now := at.Milliseconds()
	wait := d.retryAt - now
	if d.linked {
		due := d.signalAt
		for i := range d.points {
			due = min(due, d.points[i].next*d.points[i].Period)
		}
		left := due - slow(now) - d.offset
		if wait = min(wait, left+(now%driftParts+left-1)/(driftParts-1)); !d.unanswered {
			wait = min(wait, d.heardAt+d.keepAlive-now)
		}
	}
	return time.Duration(min(max(wait, 0), d.keepAlive)) * time.Millisecond
}
