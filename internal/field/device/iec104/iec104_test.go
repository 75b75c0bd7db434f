package iec104

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	iec104 "github.com/otfabric/go-iec104"
	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/client"
	"github.com/otfabric/go-iec104/server"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

// openRTU takes what follows the RTU's address in each source. The RTU is known to be quick, so that its first reply is not doubted for all of a long wait.
func openRTU(t *testing.T, address string, wait time.Duration, objects ...string) *devicetest.Site {
	for i, object := range objects {
		objects[i] = "iec104://" + address + object
	}
	s := devicetest.Open(t, newNetwork(line.Options{Dir: t.TempDir(), Wait: wait, FirstConnections: []string{address}}), objects...)
	for _, r := range s.Readers {
		quick := &rtu{account: newAccount(0), common: asdu.CommonAddr(r.Request.Sources[0].(source.Object).Common), slowest: [2]time.Duration{1, 1}}
		testtool.Must(t, r.Line.Protocol.(*outstation).rtus.save(quick))
	}
	return s
}

func float(address asdu.IOA, value float32) asdu.MeasuredFloat {
	return asdu.MeasuredFloat{IOA: address, Value: value}
}

type pointsFunc func(testing.TB, ...asdu.InformationObject) server.HandlerFunc

// eachPoints runs a test on both kinds of RTU.
func eachPoints(t *testing.T, test func(t *testing.T, points pointsFunc)) {
	for i, points := range []pointsFunc{devicetest.NumberedPoints, devicetest.Points} {
		t.Run([]string{"numbered", "unnumbered"}[i], func(t *testing.T) {
			t.Parallel()
			test(t, points)
		})
	}
}

func TestRTUTypesAndQualities(t *testing.T) {
	t.Parallel()
	eachPoints(t, testRTUTypesAndQualities)
}

func testRTUTypesAndQualities(t *testing.T, points pointsFunc) {
	longAgo := asdu.At(time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC))
	cases := []struct {
		object  asdu.InformationObject
		options string
		want    any
	}{
		{float(1, 95.1), "", 95.1},
		{asdu.MeasuredScaled{IOA: 2, Value: 4980}, "&scale=0.01", 49.8},
		{asdu.MeasuredNormalized{IOA: 3, Value: -8192}, "&scale=400", -100.0},
		{asdu.SinglePoint{IOA: 4, Value: true}, "", 1.0},
		{asdu.DoublePoint{IOA: 5, Value: asdu.DoubleOff}, "", 0.0},
		{asdu.DoublePoint{IOA: 6, Value: asdu.DoubleOn}, "", 1.0},
		{asdu.StepPosition{IOA: 7, Value: -3}, "", -3.0},
		{asdu.Bitstring32{IOA: 8, Value: 1 << 20}, "&bit=20", 1.0},
		{asdu.MeasuredFloat{IOA: 9, Value: 5, Time: longAgo}, "", 5.0},
		{asdu.DoublePoint{IOA: 10, Value: asdu.DoubleIntermediate}, "", "between"},
		{asdu.DoublePoint{IOA: 11, Value: asdu.DoubleIndeterminate}, "", "between"},
		{asdu.StepPosition{IOA: 12, Transient: true}, "", "between"},
		{float(13, float32(math.NaN())), "", "NaN"},
		{float(14, 1), "&bit=0", "bitstring"},
		{asdu.IntegratedTotal{IOA: 15}, "", "not a present value"},
		{asdu.MeasuredFloat{IOA: 16, Quality: asdu.QualityInvalid}, "", "quality"},
		{asdu.MeasuredScaled{IOA: 17, Quality: asdu.QualityOverflow}, "", "quality"},
		{asdu.MeasuredNormalized{IOA: 18, Quality: asdu.QualityNotTopical}, "", "quality"},
		{asdu.SinglePoint{IOA: 19, Quality: asdu.QualitySubstituted}, "", "quality"},
		{asdu.DoublePoint{IOA: 20, Value: asdu.DoubleOn, Quality: asdu.QualityBlocked}, "", "quality"},
	}
	var objects []asdu.InformationObject
	for _, c := range cases {
		objects = append(objects, c.object)
	}
	rtu := devicetest.StartRTU(t, points(t, objects...))
	for ask, requests := range map[string]int{"ask=interrogation": 1, "group=3": 1, "ask=read": len(cases)} {
		var sources []string
		var want []any
		for _, c := range cases {
			sources, want = append(sources, fmt.Sprintf("/1/%d?%s%s", c.object.Address(), ask, c.options)), append(want, c.want)
		}
		s := openRTU(t, rtu.Address, devicetest.Patience, sources...)
		devicetest.Expect(t, s.Read(), want...)
		if got := s.Readers[0].Network.Traffic(); got.Requests != uint64(1+requests) || got.Bytes < uint64(16*len(cases)) {
			t.Errorf("%s took %+v, want %d requests", ask, got, 1+requests)
		}
	}
	devicetest.Expect(t, openRTU(t, rtu.Address, devicetest.Patience, "/1/99", "/1/99?ask=read", "/2/1", "/1/1").Read(), "left it out", "unknown", "unknown", 95.1)
}

// The other tests have the same library at both ends, where a mistake in its encoding would cancel out.
func TestRTUExchangeByteForByte(t *testing.T) {
	t.Parallel()
	listener := testtool.MustGet(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	s, readings := openRTU(t, listener.Addr().String(), devicetest.Patience, "/513/66051", "/513/66052"), make(chan []line.Reading, 2)
	s.Readers[0].Line.Protocol.(*outstation).rtus.firstNumber = 0x2a
	go func() { readings <- s.Read(); readings <- s.Read() }()
	conn := testtool.MustGet(listener.Accept())
	defer conn.Close()
	bytesOf := func(text string) []byte { return testtool.MustGet(hex.DecodeString(strings.ReplaceAll(text, " ", ""))) }
	for _, step := range [][2]string{
		{"6804 07000000", "6804 0b000000"},
		// The marker, which asks for group 16, with its confirmation and termination.
		{"680e 00000000 6401062b 0102 000000 24", "680e 00000200 6401072b 0102 000000 24" + "680e 02000200 64010a2b 0102 000000 24"},
		// The interrogation and its confirmation, two floats in sequence of which the second is invalid, and the termination.
		{"680e 02000400 6401062c 0102 000000 14", "680e 04000400 6401072c 0102 000000 14" +
			"6817 06000400 0d82142c 0102 030201 3333be42 00 0000803f 80" + "680e 08000400 64010a2c 0102 000000 14"},
		// A reading that is in no doubt takes one request.
		{"680e 04000a00 6401062d 0102 000000 14", "680e 0a000600 6401072d 0102 000000 14" +
			"6817 0c000600 0d82142d 0102 030201 3333be42 00 0000803f 80" + "680e 0e000600 64010a2d 0102 000000 14"},
	} {
		got, err := nextFrameButAcknowledgements(conn)
		if err != nil || !slices.Equal(got, bytesOf(step[0])) {
			t.Fatalf("the station sent %x, %v; want %s", got, err, step[0])
		}
		testtool.MustGet(conn.Write(bytesOf(step[1])))
	}
	devicetest.Expect(t, <-readings, 95.1, "quality")
	devicetest.Expect(t, <-readings, 95.1, "quality")
}

func nextFrameButAcknowledgements(conn net.Conn) ([]byte, error) {
	for {
		frame := make([]byte, 6)
		if _, err := io.ReadFull(conn, frame); err != nil || frame[2] != 1 {
			rest := make([]byte, max(0, int(frame[1])-4))
			_, restErr := io.ReadFull(conn, rest)
			return slices.Concat(frame, rest), cmp.Or(err, restErr)
		}
	}
}

// Events are older than a reply that overtook them, are lost when their queue overflows, and come again after a reconnect.
func TestRTUEventsAreNeverValues(t *testing.T) {
	t.Parallel()
	rtu := devicetest.StartRTU(t, func(s *server.Session, request *asdu.ASDU) {
		old := asdu.New(asdu.CauseSpontaneous, 1, float(1, 1), float(2, 1))
		_ = s.Send(s.Context(), old)
		_ = s.Confirm(request)
		_ = s.Send(s.Context(), asdu.New(asdu.CauseInterrogatedStation, 1, float(1, 7)))
		_ = s.Send(s.Context(), old)
		test := asdu.New(asdu.CauseInterrogatedStation, 1, float(1, 1))
		test.Test = true
		_ = s.Send(s.Context(), test)
		_ = s.Terminate(request)
	}, server.WithEventQueue(700))
	s := openRTU(t, rtu.Address, devicetest.Patience, "/1/1", "/1/2")
	for range 2 {
		for range 2000 {
			_ = rtu.Enqueue(asdu.New(asdu.CauseSpontaneous, 1, float(1, 2), float(2, 2)))
		}
		devicetest.Expect(t, s.Read(), 7.0, "left it out")
		devicetest.Expect(t, s.Read(), 7.0, "left it out")
		s.Readers[0].Line.HangUpInTurn()
	}
}

func TestRTULateReplyDoesNotServeTheNextRead(t *testing.T) {
	t.Parallel()
	eachPoints(t, func(t *testing.T, points pointsFunc) {
		var value atomic.Int32
		rtu := devicetest.StartRTU(t, func(s *server.Session, request *asdu.ASDU) {
			points(t, float(1, float32(value.Load())))(s, request)
		})
		for _, ask := range []string{"read", "interrogation"} {
			link := devicetest.NewSlowLink(t, rtu.Address)
			devicetest.TestLateReply(t, link, openRTU(t, link.Address, time.Second, "/1/1?ask="+ask), func(v int) { value.Store(int32(v)) })
		}
	})
}

func TestRTUFrameThatCannotBeDecodedLeavesItsPointUnknown(t *testing.T) {
	t.Parallel()
	eachPoints(t, func(t *testing.T, points pointsFunc) {
		var damaged atomic.Bool
		rtu := devicetest.StartRTU(t, points(t, float(1, 7), asdu.MeasuredScaled{IOA: 2, Value: 8}))
		link := devicetest.NewSlowLink(t, rtu.Address)
		link.Alter.Store(new(func(replies []byte) {
			for ; len(replies) > 7; replies = replies[min(2+int(replies[1]), len(replies)):] {
				if damaged.Load() && asdu.TypeID(replies[6]) == asdu.M_ME_NC_1 {
					replies[7] = 9 // It claims nine objects, and holds one.
				}
			}
		}))
		s := openRTU(t, link.Address, devicetest.Patience, "/1/1", "/1/2")
		devicetest.Expect(t, s.Read(), 7.0, 8.0)
		damaged.Store(true)
		devicetest.Expect(t, s.Read(), "left it out", 8.0)
	})
}

func TestRTUWithASmallWindowDoesNotStall(t *testing.T) {
	t.Parallel()
	eachPoints(t, func(t *testing.T, points pointsFunc) {
		var objects []asdu.InformationObject
		for i := range asdu.IOA(200) {
			objects = append(objects, float(i+1, 7))
		}
		// Each stall would last half the wait, and an interrogation has time for six.
		rtu := devicetest.StartRTU(t, points(t, objects...), server.WithParams(apci.Params{K: 4, W: 1}))
		devicetest.Expect(t, openRTU(t, rtu.Address, devicetest.Patience, "/1/200").Read(), 7.0)
	})
}

func TestIdleRTULinkCarriesNothing(t *testing.T) {
	t.Parallel()
	eachPoints(t, func(t *testing.T, points pointsFunc) {
		rtu := devicetest.StartRTU(t, points(t, float(1, 7)))
		s := openRTU(t, rtu.Address, devicetest.Patience, "/1/1?ask=read")
		devicetest.Expect(t, s.Read(), 7.0)
		n := s.Readers[0].Network
		// STARTDT and its confirmation, the marker with its three frames and their acknowledgements, the read, its reply, and the acknowledgement.
		testtool.Eventually(t, "the read is counted", func() bool { return n.Traffic().Bytes == uint64(6+6+(16+16+20+16+3*6)+(15+20+6)) })
		if n.Dialer.(*socket.Dialer).KeepAlive >= 0 || rtuParams(line.DefaultWait, s.Readers[0].Line.Protocol.(*outstation).guard.TestAfter()).T3 != 0 {
			t.Error("keep-alives or test frames are on")
		}
	})
}

func TestStationLeavesAnRTUToItsSCADAUntilAFirstConnectionIsChosen(t *testing.T) {
	t.Parallel()
	rtu := devicetest.StartRTU(t, devicetest.Points(t, float(1, 7)), server.WithRedundancyGroups(server.RedundancyGroup{Name: "shared"}))
	connectSCADA := func() *client.Client {
		scada := testtool.MustGet(client.Dial(t.Context(), rtu.Address))
		t.Cleanup(func() { _ = scada.Close() })
		return scada
	}
	scada, dir, object := connectSCADA(), t.TempDir(), "iec104://"+rtu.Address+"/1/1"
	station := devicetest.Open(t, newNetwork(line.Options{Dir: dir, Wait: devicetest.Patience, FirstConnections: []string{"another:2404"}}), object)
	devicetest.Expect(t, station.Read(), "--first-connection "+rtu.Address)
	if n := station.Readers[0].Network; n.Traffic() != (wire.Traffic{}) || len(rtu.Sessions()) != 1 || scada.State() != iec104.StateStarted {
		t.Fatal("the station connected")
	}

	check := devicetest.Open(t, newNetwork(line.Options{Dir: dir, Wait: devicetest.Patience, FirstConnections: []string{rtu.Address}}), object)
	devicetest.Expect(t, check.Read(), 7.0)
	check.Close()
	devicetest.Expect(t, devicetest.Eventually(t, station), 7.0)

	// The group is shared after all, so the SCADA takes the RTU back. The second time, the station lets it keep it.
	for _, want := range []any{7.0, "redundancy group"} {
		scada = connectSCADA()
		testtool.Eventually(t, "the station is disconnected", func() bool { return len(rtu.Sessions()) == 1 })
		devicetest.Expect(t, station.Read(), want)
	}
	testtool.Must(t, scada.TestLink(t.Context()))

	testtool.Must(t, os.Remove(line.ApprovalPath(dir, rtu.Address)))
	devicetest.Expect(t, devicetest.Open(t, newNetwork(line.Options{Dir: dir}), object).Read(), "--first-connection")
}

func TestPausesGrowWhileAnRTUKeepsClosingTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := line.NewMasterGuard("rtu", newNetwork(line.Options{Dir: t.TempDir(), FirstConnections: []string{"rtu"}}))
		var pauses []int
		for _, lasted := range []int{9, 9, 9, 9, 9, 9, 9, 3600, 9} {
			guard.Accepted()
			time.Sleep(time.Duration(lasted) * time.Second)
			guard.Ended(true)
			pause := 0
			for ; guard.Allow() != nil; pause++ {
				time.Sleep(time.Second)
			}
			pauses = append(pauses, pause)
		}
		if want := []int{0, 5, 20, 80, 320, 900, 900, 0, 0}; !slices.Equal(pauses, want) {
			t.Errorf("paused for %v seconds, want %v", pauses, want)
		}
	})
}
