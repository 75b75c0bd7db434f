package dnp3

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPointIsReadInAnyVariationThatKeepsItsValue(t *testing.T) {
	for _, given := range [][2]byte{{2, 2}, {5, 3}, {6, 4}} {
		o := devicetest.StartOutstation(t, func(group byte, _ int) (point, bool) {
			return point{Flags: devicetest.Online, Value: map[byte]float64{20: 40000, 30: -300}[group]}, true
		})
		o.Do(func() {
			o.Variation = func(group, _ byte) byte { return map[byte]byte{20: given[0], 30: given[1]}[group] }
		})
		site := open(t, o, devicetest.Patience, "counter/7", "analog/0", "analog/1?type=int16&", "analog/2?type=float32&")
		devicetest.Expect(t, site.Read(), 40000.0, -300.0, -300.0, "cannot give it as that type")
	}
}

func TestPackedBinariesAreEachTheirOwnBit(t *testing.T) {
	all := found{}
	testtool.Must(t, parseObjects([]byte{1, 1, shortRange, 3, 12, 0b1000_0001, 0b10}, all))
	for at, raw := range all {
		if on := raw[0]&binaryState != 0; len(all) != 10 || on != slices.Contains([]uint16{3, 10, 12}, at.index) {
			t.Errorf("of %d points, %d is %v", len(all), at.index, on)
		}
	}
}

func TestNoiseBetweenFramesIsPassedOver(t *testing.T) {
	cut := (&link.Frame{Control: link.Primary | link.Data, Data: []byte{1, 2, 3}}).Append(nil)
	for _, noise := range [][]byte{{0xff}, {0x05}, {0x05, 0x64, 0x05}, cut[:len(cut)-2]} {
		o := devicetest.StartOutstation(t, indexed)
		o.Do(func() { o.Noise = noise })
		points, values := analogs(300, 1)
		devicetest.Expect(t, open(t, o, devicetest.Patience, points...).Read(), values...)
	}
}

func TestMissingPointsBlindNoNeighbourAndComeBack(t *testing.T) {
	t.Parallel()
	for _, habit := range []string{"gives the rest", "gives none", "stops short"} {
		t.Run(habit, func(t *testing.T) { tryMissingPoints(t, habit) })
	}
}

func tryMissingPoints(t *testing.T, habit string) {
	t.Parallel()
	missing := []int{3, 4, 19}
	o := devicetest.StartOutstation(t, func(group byte, i int) (point, bool) {
		p, exists := indexed(group, i)
		return p, exists && !slices.Contains(missing, i)
	})
	o.Do(func() { o.AllOrNothing, o.StopsShort = habit == "gives none", habit == "stops short" })
	points, values := analogs(20, 1)
	site, want := open(t, o, devicetest.Patience, points...), slices.Clone(values)
	for _, i := range missing {
		want[i] = "no such point"
	}
	devicetest.Expect(t, site.Read(), want...)
	o.Do(func() { o.Reads = 0 })
	began := time.Now()
	for range 10 {
		devicetest.Expect(t, site.Read(), want...)
	}
	o.Do(func() {
		if most := 11 + 5*int(1+time.Since(began)/retryEvery); o.Reads > most {
			t.Errorf("once they were found, ten turns took %d requests", o.Reads)
		}
		missing = missing[1:]
	})
	testtool.Eventually(t, "one point is back", func() bool { return site.Read()[3].Err == nil })
}

func TestPointsThatReturnTogetherAreReadTogetherBesideOneThatDoesNot(t *testing.T) {
	has := 0
	o := devicetest.StartOutstation(t, func(group byte, i int) (point, bool) {
		p, _ := indexed(group, i)
		return p, i < has
	})
	o.Do(func() { o.AllOrNothing = true })
	points, values := analogs(16, 1)
	site := open(t, o, devicetest.Patience, points...)
	site.Read()
	o.Do(func() { has = 15 })
	site.Read()
	devicetest.Expect(t, site.Read()[:15], values[:15]...)
}

func TestOutstationThatClosesIdleConnectionsIsSentTestFrames(t *testing.T) {
	t.Parallel()
	const limit = 2500 * time.Millisecond
	o := devicetest.StartOutstation(t, indexed)
	o.Do(func() { o.IdleLimit = limit })
	site := open(t, o, devicetest.Patience, "analog/4")
	c := site.Readers[0].Line.Protocol.(*channel)
	for c.guard.TestAfter() == 0 {
		devicetest.Expect(t, site.Read(), 4.0)
		<-c.open.Done()
	}
	testtool.Eventually(t, "the pause is over", func() bool { return site.Read()[0].Err == nil })
	select {
	case <-c.open.Done():
		t.Error("the outstation closed the connection again")
	case <-time.After(limit + time.Second):
	}
}

func TestOutstationThatHasNotBeenReadGetsItsLinkStatus(t *testing.T) {
	o := devicetest.StartOutstation(t, indexed)
	n := line.NewNetwork(line.Options{Dir: t.TempDir(), Wait: 50 * time.Millisecond, FirstConnections: []string{o.Address}}, Speak)
	site := devicetest.Open(t, n, sources(o, "analog/4")[0], fmt.Sprintf("dnp3://%s/%d/analog/5?master=4", o.Address, devicetest.OutstationAddress))
	c := site.Readers[0].Line.Protocol.(*channel)
	testtool.Must(t, c.Connect(t.Context()))
	defer c.HangUp()
	testtool.Eventually(t, "it is answered", func() (answered bool) {
		o.Do(func() {
			o.SendLink(link.RequestStatus)
			answered = slices.ContainsFunc(o.Traffic, func(s devicetest.Sent) bool { return s.ByMaster })
		})
		return answered
	})
}

func TestLongReplyBesideAQuickOneIsAwaited(t *testing.T) {
	t.Parallel()
	o := devicetest.StartOutstation(t, func(group byte, i int) (point, bool) {
		if i == 5 {
			time.Sleep(line.LeastWait + 300*time.Millisecond)
		}
		return indexed(group, i)
	})
	n := line.NewNetwork(line.Options{Dir: t.TempDir(), Wait: devicetest.Patience, FirstConnections: []string{o.Address}}, Speak)
	site := devicetest.Open(t, n, sources(o, "analog/4")[0], fmt.Sprintf("dnp3://%s/%d/analog/5?master=4", o.Address, devicetest.OutstationAddress))
	devicetest.Expect(t, site.Read(), 4.0, 5.0)
}
