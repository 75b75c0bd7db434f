// Package device reads real meters, over Modbus TCP and OPC UA. It never writes to one.
package device

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/interval"
)

const (
	// Connecting may outlast the read that began it, so that a slow handshake serves later reads.
	connectWithin = 10 * time.Second
	redialAfter   = time.Second
)

// errLate is the cause of a reading that did not arrive in time.
var errLate = errors.New("no reply in time")

// Reading is a value in the inventory's unit, or NaN and the cause.
type Reading struct {
	Value float64
	Err   error
}

func unknown(cause error) Reading { return Reading{math.NaN(), cause} }

// connection is an open link to a device. It is closed at its first error, and any late reply is lost with it.
type connection interface {
	// read asks once for each of the device's points, and delivers each reading as it comes.
	read(ctx context.Context, deliver func(point int, r Reading)) error
	close()
}

// Device is the points that one connection reads. Devices share nothing, so none can delay another.
type Device struct {
	// Sensors[i] is the index, among the specs given to Group, of the sensor at point i.
	Sensors []int
	// Period is that of all its sensors.
	Period time.Duration

	limits []interval.Interval
	wait   time.Duration
	dial   func(ctx context.Context) (connection, error)

	// turn is held while the fields below are in use, which can be for longer than Read waits.
	turn     chan struct{}
	conn     connection
	dialErr  error
	dialedAt time.Time
}

// Read returns one reading for each of Sensors, asked for after the call began. It returns within the
// device's waiting time, whatever the device does.
func (d *Device) Read(ctx context.Context) []Reading {
	ctx, cancel := context.WithTimeout(ctx, d.wait)
	defer cancel()
	var mu sync.Mutex
	readings := slices.Repeat([]Reading{unknown(errLate)}, len(d.Sensors))
	deadline, _ := ctx.Deadline()
	deliver := func(point int, r Reading) {
		if limits := d.limits[point]; r.Err == nil && !limits.Contains(r.Value) {
			// The value stays, since it may be the limits that are wrong.
			r.Err = fmt.Errorf("%g is not within its limits, %g to %g", r.Value, limits.Lo, limits.Hi)
		}
		mu.Lock()
		defer mu.Unlock()
		// After a pause of this process, a reply can get here before the timer has ended ctx.
		if time.Now().Before(deadline) {
			readings[point] = r
		}
	}
	done := make(chan error, 1)
	select {
	case d.turn <- struct{}{}:
		go func() {
			defer func() { <-d.turn }()
			done <- d.exchange(ctx, deliver)
		}()
	case <-ctx.Done():
	}
	failure := errLate
	select {
	case err := <-done:
		if err != nil && time.Now().Before(deadline) {
			failure = err
		}
	case <-ctx.Done():
	}
	mu.Lock()
	defer mu.Unlock()
	for i, r := range readings {
		if errors.Is(r.Err, errLate) {
			readings[i].Err = failure
		}
	}
	return slices.Clone(readings)
}

func (d *Device) exchange(ctx context.Context, deliver func(int, Reading)) (err error) {
	// gopcua panics on some wrong replies, such as a bad session signature. One device must not stop a station.
	defer func() {
		if p := recover(); p != nil {
			d.hangUp()
			err = fmt.Errorf("malformed reply: %v", p)
		}
	}()
	// Many devices drop idle connections, so a failure on an old one earns a try on a new one.
	if d.conn != nil && d.readOrHangUp(ctx, deliver) == nil {
		return nil
	}
	if ctx.Err() != nil {
		return errLate
	}
	if err := d.connect(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	return d.readOrHangUp(ctx, deliver)
}

func (d *Device) connect(ctx context.Context) error {
	if d.dialErr != nil && time.Since(d.dialedAt) < redialAfter {
		return d.dialErr
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectWithin)
	defer cancel()
	d.conn, d.dialErr = d.dial(ctx)
	d.dialedAt = time.Now()
	return d.dialErr
}

func (d *Device) readOrHangUp(ctx context.Context, deliver func(int, Reading)) error {
	err := d.conn.read(ctx, deliver)
	if err != nil {
		d.hangUp()
	}
	return err
}

func (d *Device) hangUp() {
	if conn := d.conn; conn != nil {
		d.conn = nil
		conn.close()
	}
}

// Close ends the connection, once any exchange on it has ended.
func (d *Device) Close() {
	d.turn <- struct{}{}
	d.hangUp()
	<-d.turn
}
