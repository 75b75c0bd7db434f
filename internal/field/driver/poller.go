package driver

import (
	"context"
	"log/slog"
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/field/device"
)

// sample is one read of a device. readings[i] is of channels[i].
type sample struct {
	number   int64
	channels []*channel
	readings []device.Reading
}

// poller reads one device at the start of each of its samples, on a goroutine of its own.
type poller struct {
	device   *device.Device
	channels []*channel
	stop     context.CancelFunc
	// failing is the sensors that were unknown at the last read.
	failing []string
}

func (p *poller) run(ctx context.Context, samples chan<- sample) {
	defer p.device.Close()
	for {
		// After a pause this skips to the current sample. The sensor sees the gap, and ends its promise.
		number := clock.Now().Sample(p.device.Period)
		readings := p.device.Read(ctx)
		if ctx.Err() != nil {
			return
		}
		select {
		case samples <- sample{number, p.channels, readings}:
		case <-ctx.Done():
			return
		}
		p.logChange(readings)
		if !clock.Sleep(ctx, clock.StartOf(number+1, p.device.Period).Sub(clock.Now())) {
			return
		}
	}
}

func (p *poller) logChange(readings []device.Reading) {
	var failing []string
	var cause error
	for i, r := range readings {
		if r.Err == nil {
			continue
		}
		failing = append(failing, p.channels[i].id)
		if cause == nil {
			cause = r.Err
		}
	}
	switch {
	case slices.Equal(failing, p.failing):
	case cause != nil:
		slog.Warn("sensors are unknown", "count", len(failing), "first", failing[0], "cause", cause)
	default:
		slog.Info("sensors are known again", "count", len(p.failing), "first", p.failing[0])
	}
	p.failing = failing
}
