package driver

import (
	"context"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// standBy opens a poller that reads only when it is asked to. It holds no goroutine in between.
func (d *driver) standBy(p *poller) {
	d.running.Add(1)
	context.AfterFunc(p.ctx, func() {
		defer d.running.Done()
		p.reader.Close()
		p.reading.Lock()
		defer p.reading.Unlock()
		p.hold.release()
	})
}

// readOrRepeat answers a probe of when-asked sensors.
func (d *driver) readOrRepeat(p *poller, probe *wire.Command) {
	request := make([]*sensor.WhenAsked, len(p.channels))
	for i, c := range p.channels {
		request[i] = c.whenAsked
	}
	standing, free := sensor.Serve(probe, request)
	if free != clock.Never {
		d.read(p, free)
	} else if p.busy {
		return
	}
	for _, i := range standing {
		c := p.channels[i]
		d.replies = append(d.replies, reply{c.station, c.whenAsked.Report(c.index), max(p.took, 1)})
	}
}

// read makes a request, no earlier than a time, unless it is being made. Its reply then serves all who have asked.
func (d *driver) read(p *poller, notBefore clock.Time) {
	if p.busy {
		return
	}
	p.busy = true
	d.running.Go(func() {
		if now := clock.Now(); now < notBefore && !clock.Sleep(p.ctx, notBefore.Sub(now)) || !p.hold.await(p.ctx) {
			return
		}
		p.reading.Lock()
		reply := p.reader.Read(p.ctx)
		p.reading.Unlock()
		select {
		case d.samples <- sample{Reply: reply, from: p}:
		case <-p.ctx.Done():
		}
	})
}

// takeRead reports all that a reply holds. A device that gave none stays overdue.
func (d *driver) takeRead(s sample) {
	p := s.from
	p.busy, p.took = false, s.Answered.Sub(s.Asked)
	p.logChange(s.Readings)
	for i, c := range p.channels {
		if c.whenAsked != nil && c.whenAsked.Keeps(s.Asked) {
			d.host.Read(clock.Now(), c.station, c.whenAsked.Report(c.index), p.took)
			continue
		} else if c.whenAsked != nil {
			c.whenAsked.Requested(s.Asked)
		}
		if !s.Unanswered {
			d.host.Read(clock.Now(), c.station, c.reportOf(s.Asked, s.Readings[i]), p.took)
		}
	}
}

func (c *channel) reportOf(asked clock.Time, r device.Reading) *wire.Report {
	if c.whenAsked != nil {
		c.whenAsked.Answered(r.Value, r.Lag(c.poller.period))
		return c.whenAsked.Report(c.index)
	}
	// A device may show a value up to a period late.
	from := asked.Add(-r.Age - c.poller.period).Sample(wire.LiveSample)
	margin := int64((r.Margin + wire.LiveSample - 1) / wire.LiveSample)
	report := c.onDemand.Report(c.index, from-margin, r.Value)
	report.Margin = uint64(margin)
	return report
}
