package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// from delivers a message of one partition.
func (y *yard) from(partition uint64, link int, orders ...wire.Order) {
	down := status(link)
	down.Partition, down.Orders = partition, orders
	y.Receive(y.now, link, down)
}

// redirectedYard has been sent to partition 7, which the first two servers hold.
func redirectedYard() *yard {
	y := newYard()
	y.order(wire.Order{Unlisted: true, Redirected: true, Home: 7})
	for range 2 { // A first answer is followed by another ping.
		y.from(7, 0)
		y.from(7, 1)
		y.Receive(y.now, 2, &wire.Down{Partition: 7, Server: 3, Absent: wire.Elsewhere})
	}
	y.sent, y.sentOn = nil, nil
	y.pass(time.Millisecond)
	return y
}

func TestStationSpeaksToOnePartitionAtATime(t *testing.T) {
	y := redirectedYard()
	for _, up := range y.sent {
		if up.Partition != 7 {
			t.Errorf("it sent %+v", up)
		}
	}
	if frames := y.frames(); len(frames) != 1 || !frames[0].Hello || frames[0].Incarnation != firstIncarnation {
		t.Fatalf("want a hello with its last incarnation at once, and got %+v", frames)
	}
	welcome := wire.Order{Station: "s", Incarnation: firstIncarnation + 1}
	if y.from(wire.SitePartition, 0, welcome); y.stations[0].welcomed {
		t.Error("the partition that it has left welcomed it")
	}
	if y.from(7, 0, welcome); !y.stations[0].welcomed {
		t.Error("its own partition did not")
	}
}

func TestOnlyPartitionsWithStationsArePinged(t *testing.T) {
	y := redirectedYard()
	for range 300 {
		y.sent, y.sentOn = nil, nil
		y.pass(100 * time.Millisecond)
		for i, up := range y.sent {
			if y.from(up.Partition, y.sentOn[i]); up.Partition != 7 {
				t.Fatalf("at %v it sent %+v", y.now, up)
			}
		}
	}
	if len(y.redialed) > 0 {
		t.Errorf("it dialled %v again", y.redialed)
	}
}

// Otherwise that server could not call the process when its gateway is lost.
func TestServerThatComesToHoldAPartitionLearnsWhoseLinkItIs(t *testing.T) {
	y := redirectedYard()
	y.sent, y.sentOn = nil, nil
	if y.from(7, 2); len(y.sent) != 1 || y.sentOn[0] != 2 || y.sent[0].Partition != 7 {
		t.Errorf("it sent %+v on links %v", y.sent, y.sentOn)
	}
}
