package node

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

const (
	epoch   = 1
	session = epoch<<epochShift + 1
	// start is the middle of sample 10, on the leader's clock and the stations'.
	start = clock.Time(10500 * time.Millisecond)
)

// leader has two stations with a sensor each, of load from 0 to 100. The honest one reads 30 when it is probed.
type leader struct {
	*Node
	now     clock.Time
	tickets uint64
	replies map[uint64]*api.Reply
	digests map[string]uint64
	// next is what arrives in the next millisecond.
	next      []func()
	honestSeq uint64
}

func (l *leader) Reply(ticket uint64, r *api.Reply) { l.replies[ticket] = r }
func (l *leader) ToPeer(int, *Message)              {}
func (l *leader) Handover(int, *Handover)           {}
func (l *leader) Surpass(uint64)                    {}
func (l *leader) Alarm(_, _ string)                 {}

func (l *leader) Confirm(token uint64) {
	l.next = append(l.next, func() { l.Confirmed(l.now, epoch, token) })
}

func (l *leader) ToField(link uint64, down *wire.Down) {
	if link != 1 {
		return
	}
	for _, order := range down.Orders {
		if order.Roster != nil {
			l.digests[order.Station] = order.Roster.Digest
		} else if order.Station == "honest" && len(order.Commands) > 0 {
			l.next = append(l.next, func() {
				l.fromHonest(wire.Report{Seq: uint32(l.honestSeq), Sample: l.now.Sample(time.Second), Values: []float64{30}})
			})
		}
	}
}

func (l *leader) frame(station string, seq uint64) wire.Frame {
	return wire.Frame{Station: station, Seq: seq, Snapshot: seq == 1, Digest: l.digests[station], Incarnation: session, Echo: l.now, Sampling: l.now}
}

func (l *leader) hear(frames ...wire.Frame) {
	l.FromField(l.now, l.now, 1, &wire.Up{Session: session, Key: l.lead.sessions.keyOf(session), Frames: frames})
}

func (l *leader) fromHonest(reports ...wire.Report) {
	l.honestSeq++
	f := l.frame("honest", l.honestSeq)
	f.Reports = reports
	l.hear(f)
}

func newLeader(t testing.TB) *leader {
	var sensors []inventory.Sensor
	for _, name := range []string{"honest", "rogue"} {
		sensors = append(sensors, inventory.Sensor{
			ID: name, Station: name, Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: 5, Cost: 1,
		})
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	l := &leader{now: start, replies: map[uint64]*api.Reply{}, digests: map[string]uint64{}}
	if l.Node, err = New(Config{Self: 1, Out: l}); err != nil {
		t.Fatal(err)
	}
	l.SetGrid(l.now, Prepare(query.NewCatalog(inv)))
	l.Lead(l.now, epoch)
	l.LinkUp(l.now, 1)
	l.hear(l.frame("honest", 1), l.frame("rogue", 1))
	l.pass(time.Millisecond)
	l.hear(l.frame("rogue", 1))
	l.fromHonest()
	return l
}

func (l *leader) pass(d time.Duration) {
	for end := l.now.Add(d); l.now < end; {
		l.now = l.now.Add(time.Millisecond)
		arrivals := l.next
		l.next = nil
		for _, arrive := range arrivals {
			arrive()
		}
		l.Tick(l.now)
	}
}
