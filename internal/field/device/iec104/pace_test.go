package iec104

import (
	"fmt"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
)

// dropper ignores group 16, and has no originator address.
type dropper struct {
	// It drops an interrogation that comes within busy of the last, and also the one whose number is lost.
	busy, period time.Duration
	lost         int
	// It is busy only after every so many.
	every int
}

// poll returns how many of 30 readings gave a value once the station had time to learn, and the longest that one took.
// That leaves out the rare reading which tries a marker again.
func (d dropper) poll(t *testing.T) (known int, longest time.Duration) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var freeAt time.Time
		load, marked := float32(100), false
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			time.Sleep(10 * time.Millisecond)
			g.locked(func() {
				marked = marked || isMarker(request)
				if d.lost--; d.lost != 0 && !isMarker(request) && !time.Now().Before(freeAt) {
					frames, freeAt = replyTo(request, 0, float(1, load)), time.Now()
					if d.lost%max(1, d.every) == 0 {
						freeAt = freeAt.Add(d.busy)
					}
				}
			})
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		s.Readers[0].Request.Period = d.period
		for i := -20; i < 30; i++ {
			g.locked(func() { load, marked = load+1, false })
			began := time.Now()
			if r := s.Read()[0]; r.Err == nil && r.Value != float64(load) {
				t.Fatalf("a load of %v was read as %v", load, r.Value)
			} else if r.Err == nil && i >= 0 {
				if known++; !marked {
					longest = max(longest, time.Since(began))
				}
			}
			time.Sleep(d.period - time.Since(began)%d.period)
		}
	})
	return known, longest
}

func TestRTUThatDropsASecondInterrogationIsRead(t *testing.T) {
	for _, d := range []dropper{
		{busy: 20 * time.Millisecond, period: 250 * time.Millisecond},
		{busy: 30 * time.Millisecond, period: time.Second, every: 5},
		{busy: 100 * time.Millisecond, period: time.Second},
		{busy: 300 * time.Millisecond, period: time.Second},
		{busy: 700 * time.Millisecond, period: 5 * time.Second},
		{busy: 2 * time.Second, period: time.Minute},
	} {
		t.Run(fmt.Sprint(d.busy), func(t *testing.T) {
			if known, longest := d.poll(t); known < 30 || longest > d.period {
				t.Errorf("%d of 30 readings gave a value, in up to %v", known, longest)
			}
		})
	}
}

func TestInterrogationThatIsLostByChanceBringsNoPause(t *testing.T) {
	for lost := 10; lost < 16; lost++ {
		if known, longest := (dropper{period: time.Second, lost: lost}).poll(t); known < 30 || longest > 50*time.Millisecond {
			t.Errorf("with request %d lost, %d of 30 readings gave a value, in up to %v", lost, known, longest)
		}
	}
}

func TestRTUThatIsBusyForMostOfItsPeriodIsReadSlowly(t *testing.T) {
	if known, _ := (dropper{busy: 700 * time.Millisecond, period: time.Second}).poll(t); known < 30 {
		t.Errorf("%d of 30 readings gave a value", known)
	}
}

func TestKnownBugRTUThatDropsInterrogationsForLongerThanTheWaitIsNotRead(t *testing.T) {
	if known, _ := (dropper{busy: 30 * time.Second, period: time.Minute}).poll(t); known > 0 {
		t.Error("it is read, so the known issue can go")
	}
}

func TestIgnoredGroupBringsNoPause(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if f, _ := frameOf(replyTo(request, 0)[0]); f.subject != wholeStation && f.subject != groupOf(1) {
				return nil
			}
			return replyTo(request, 0, float(1, 7))
		}
		s := g.open(t, line.Options{}, "/1/1?group=1", "/1/2?group=2")
		for range 30 {
			s.Read()
			time.Sleep(line.LongestRest)
		}
		expectPromptReads(t, s.Readers[0], 10*time.Millisecond)
	})
}
