package driver

import (
	"context"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// standBy opens a poller that reads only when it is asked to. It holds no goroutine in between.
func (d *driver) standBy(p *poller) {
	d.running.Add(1)
	context.AfterFunc(p.ctx, func() {
		defer d.running.Done()
		p.reader.Close()
	})
}

// read makes a request, unless it is being made. Its reply then serves all who have asked.
func (d *driver) read(p *poller) {
	if p.busy {
		return
	}
	p.busy = true
	d.running.Go(func() {
		reply := p.reader.Read(p.ctx)
		select {
		case d.samples <- sample{Reply: reply, from: p}:
		case <-p.ctx.Done():
		}
	})
}

// takeRead reports all that a reply holds. A device that gave none stays overdue, and widens by its rate meanwhile.
func (d *driver) takeRead(s sample) {
	p := s.from
	p.busy = false
	p.logChange(s.Readings)
	for i := 0; i < len(p.channels) && !s.Unanswered; i++ {
		// A device may show a value up to a period late.
		c, from := p.channels[i], s.Asked.Add(-s.Readings[i].Age-p.period).Sample(wire.LiveSample)
		margin := int64((s.Readings[i].Margin + wire.LiveSample - 1) / wire.LiveSample)
		report := c.onDemand.Report(c.index, from-margin, s.Readings[i].Value)
		report.Margin = uint64(margin)
		d.host.Read(clock.Now(), c.station, report, s.Answered.Sub(s.Asked))
	}
}
