package line

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
)

// forgetfulPath is silent on a connection that has been unused for too long.
type forgetfulPath struct {
	forgetsAfter  time.Duration
	usedAt        time.Time
	dead          bool
	dials, losses int
}

func (p *forgetfulPath) Connect(context.Context) error {
	p.dials, p.usedAt = p.dials+1, time.Now()
	return nil
}

func (p *forgetfulPath) HangUp() {}

func (p *forgetfulPath) Prepare(*source.Request) Asker {
	return func(_ context.Context, readings []Reading) error {
		if p.dead || time.Since(p.usedAt) > p.forgetsAfter {
			p.losses++
			time.Sleep(DefaultWait)
			return Broken{Cause: ErrLate}
		}
		p.usedAt, readings[0] = time.Now(), Reading{Value: 7}
		return nil
	}
}

// candidPath says when it forgets.
type candidPath struct{ forgetfulPath }

func (p *candidPath) KeptFor() time.Duration { return p.forgetsAfter }

func readerOf(t *testing.T, p Protocol) (readEvery func(pause time.Duration, times int)) {
	n := NewNetwork(Options{}, func(*Network, source.Line) (Protocol, *Lock) { return p, nil })
	r := n.Open(source.Request{Line: 1, Sensors: []int{0}, IDs: []string{"a"}, Sources: []source.Source{source.Object{}}})
	t.Cleanup(r.Close)
	return func(pause time.Duration, times int) {
		for range times {
			time.Sleep(pause)
			r.Read(t.Context())
		}
	}
}

func TestRouterThatForgetsIdleConnectionsCostsOneLoss(t *testing.T) {
	for _, pause := range []time.Duration{26 * time.Second, 35 * time.Second, 89 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p := &forgetfulPath{forgetsAfter: 25 * time.Second}
			readEvery := readerOf(t, p)
			readEvery(pause, 20)
			readEvery(26*time.Second, 20)
			dials := p.dials
			if readEvery(10*time.Second, 20); p.losses != 1 || p.dials != dials {
				t.Errorf("pauses of %v cost %d losses, and short ones %d connections", pause, p.losses, p.dials-dials)
			}
		})
	}
}

func TestDeadDeviceTeachesNoIdleLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &forgetfulPath{forgetsAfter: time.Hour}
		readEvery := readerOf(t, p)
		for _, p.dead = range []bool{false, true, false} {
			readEvery(time.Minute, 2)
		}
		dials := p.dials
		if readEvery(time.Minute, 20); p.dials != dials {
			t.Errorf("it made %d more connections", p.dials-dials)
		}
	})
}

func TestConnectionIsClosedBeforeItsDeviceForgetsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &candidPath{forgetfulPath{forgetsAfter: 30 * time.Second}}
		if readerOf(t, p)(31*time.Second, 5); p.losses > 0 {
			t.Errorf("%d reads were lost", p.losses)
		}
	})
}
