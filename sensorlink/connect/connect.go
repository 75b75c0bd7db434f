// Package connect runs a sensorlink.Device over UDP and DTLS, and connects again whenever it must.
package connect

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/sensorlink"
)

const (
	handshakeWait = 20 * time.Second
	// A connection is given up when so many datagrams in a row have had no answer.
	mostUnanswered = 5
	// The wait before another try doubles from firstPause, up to the keep-alive time.
	firstPause = 250 * time.Millisecond
)

var errUnanswered = errors.New("the station does not answer; check its --sensors, and that both ends have credentials or neither")

// Config describes a device and its station.
type Config struct {
	// Device needs no Nonce.
	Device sensorlink.Config
	// Station is the HOST:PORT that the station was given as --sensors.
	Station string
	// Credentials is the device's folder from `bracket credentials`. Only a station on loopback may do without.
	Credentials string
	// FixedCredentials reads that folder only once, and not every second. That halves the CPU time of a process with thousands of devices.
	// The device then misses a new key and a station's revocation, so set it only in a simulation. See journal/field/a-whole-site-of-devices.md.
	FixedCredentials bool
	// Prepare, unless it is nil, is called before each time that the device may read its points. It may wait briefly.
	// If it returns false, it is called again with a new time.
	Prepare func(device *sensorlink.Device, now time.Duration) (ready bool)
}

type runner struct {
	Config
	device   *sensorlink.Device
	identity *creds.Identity
	// lookUp is nil for the system's resolver.
	lookUp func(ctx context.Context, name string) (hosts []string, err error)
	// tried is the hosts that have been dialled since the station was last heard.
	tried []string
}

// Run returns an error if the configuration is wrong, and otherwise nil once ctx has ended.
func Run(ctx context.Context, config Config) (err error) {
	r := &runner{Config: config}
	if r.Device.Nonce = rand.Uint32(); r.Device.KeepAlive == 0 {
		r.Device.KeepAlive = sensorlink.DefaultKeepAlive
	}
	if r.device, err = sensorlink.NewDevice(r.Device); err != nil {
		return err
	}
	if err := r.openCredentials(ctx); err != nil {
		return err
	}
	for pause := firstPause; ; pause = min(2*pause, r.Device.KeepAlive) {
		began := clock.Now()
		last, err := r.converse(ctx)
		if ctx.Err() != nil {
			return nil //nolint:nilerr // Ending caused it.
		}
		pause = pauseAfter(last, clock.Now().Sub(began), pause)
		slog.Warn("the device has no connection to its station", "device", r.Device.Name, "station", r.Station, "cause", err)
		r.sampleDuring(func() { clock.Sleep(ctx, pause/2+rand.N(pause/2)) })
	}
}

// pauseAfter starts the backoff again if a connection worked for a while, or its station said goodbye.
// Two devices with one name close each other's connections, and must not do so at full speed.
func pauseAfter(last []byte, lasted, backoff time.Duration) time.Duration {
	if last != nil && lasted > 4*backoff || bytes.Equal(last, sensorwire.Goodbye()) && lasted > 4*firstPause {
		return firstPause
	}
	return backoff
}

// sampleDuring keeps the device running while it has no connection, so that it misses no breach. What it says is lost.
func (r *runner) sampleDuring(wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		wait()
	}()
	for {
		_ = r.speak(io.Discard)
		select {
		case <-done:
			return
		case <-time.After(r.device.Wake(now())):
		}
	}
}

func (r *runner) openCredentials(ctx context.Context) (err error) {
	if _, _, err := net.SplitHostPort(r.Station); err != nil || r.Credentials == "" {
		return creds.RequireLoopback(r.Station)
	}
	if r.FixedCredentials {
		var stopRereading context.CancelFunc
		ctx, stopRereading = context.WithCancel(ctx)
		defer stopRereading()
	}
	if r.identity, err = creds.Open(ctx, r.Credentials); err != nil {
		return err
	}
	if party := r.identity.Party(); !party.Device || party.Name != r.Device.Name {
		return errors.New("the credentials are those of " + party.Name + ", and not of device " + r.Device.Name + "; see `bracket credentials issue --device`")
	}
	return nil
}

func now() time.Duration { return time.Duration(clock.Now()) }

// converse lasts as long as one connection, and returns the last datagram that came on it, or nil.
func (r *runner) converse(ctx context.Context) (last []byte, err error) {
	var conn net.Conn
	r.sampleDuring(func() { conn, err = r.dial(ctx) })
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	r.device.Reconnected()
	for buffer := make([]byte, sensorlink.MaxBytes+1); r.device.Unanswered() <= mostUnanswered && ctx.Err() == nil; {
		if err := r.speak(conn); err != nil {
			return last, err
		}
		_ = conn.SetReadDeadline(time.Now().Add(r.device.Wake(now())))
		n, err := conn.Read(buffer)
		if _, fromTheSystem := errors.AsType[*os.SyscallError](err); fromTheSystem || errors.Is(err, io.EOF) {
			return last, err
		} else if err == nil {
			last, r.tried = buffer[:n], nil
			r.device.Receive(now(), last)
		}
	}
	return last, errUnanswered
}

func (r *runner) speak(conn io.Writer) error {
	for {
		at := now()
		if r.Prepare != nil && !r.Prepare(r.device, at) {
			continue
		}
		datagram := r.device.Next(at)
		if datagram == nil {
			return nil
		}
		if _, err := conn.Write(datagram); err != nil {
			return err
		}
	}
}
