package driver

import (
	"context"
	"log/slog"
	"regexp"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/model/clock"
)

// sample is one reply of a device. Readings[i] is of its poller's channels[i].
type sample struct {
	device.Reply
	from *poller
	// A read on demand has no number.
	number int64
}

// poller makes one request at the start of each period, on a goroutine of its own.
// It waits for the reply first, so a line that is too slow for the period gives fewer samples, and builds no queue.
type poller struct {
	reader *device.Reader
	hold   hold
	// barred says that its source proves too little.
	barred   bool
	period   time.Duration
	channels []*channel
	ctx      context.Context
	stop     context.CancelFunc
	done     chan struct{}
	// failing is the sensors that were unknown at the last read, and causes the kinds that have been logged for them.
	// Both belong to the driver's goroutine.
	failing, causes []string

	// A poller that reads on demand does not run. It belongs to the driver's goroutine, and is busy during a read.
	onDemand, busy bool
	// reading is held by that read.
	reading sync.Mutex
	// took is how long its device took over the last read.
	took time.Duration
}

// run begins once the pollers that it replaces are done. A read that is under way when it is stopped is still a sample.
func (p *poller) run(process context.Context, former []*poller, samples chan<- sample) {
	defer close(p.done)
	defer p.hold.release()
	ctx := p.ctx
	// Closing also ends a read that is under way, if it is the line's last.
	closeReader := sync.OnceFunc(p.reader.Close)
	context.AfterFunc(ctx, closeReader)
	defer closeReader()
	for _, other := range former {
		<-other.done
	}
	if !p.hold.await(ctx) {
		return
	}
	for {
		reply := p.reader.Read(ctx)
		// A value belongs to the period in which it was asked for, so it is never older than its sample. A failure is news of now.
		number := reply.Answered.Sample(p.period)
		if reply.HasValue() {
			number = reply.Asked.Sample(p.period)
		}
		select {
		case samples <- sample{Reply: reply, number: number, from: p}:
		case <-process.Done():
			return
		}
		if !p.reader.Prepare(ctx, reply, clock.StartOf(reply.Answered.Sample(p.period)+1, p.period)) {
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
	if !slices.Equal(failing, p.failing) {
		if p.causes = nil; cause == nil {
			slog.Info("sensors are known again", "count", len(p.failing), "first", p.failing[0])
		}
		p.failing = failing
	}
	if cause == nil {
		return
	}
	// A port or an age differs each time, and makes no new cause.
	if kind := numbers.ReplaceAllString(cause.Error(), ""); !slices.Contains(p.causes, kind) {
		p.causes = append(p.causes[max(0, len(p.causes)+1-maxCauses):], kind)
		slog.Warn("sensors are unknown", "count", len(failing), "first", failing[0], "cause", cause)
	}
}

// maxCauses is how many kinds of cause can take turns in one outage without filling the log.
const maxCauses = 8

var numbers = regexp.MustCompile(`[0-9][0-9.hms]*`)
