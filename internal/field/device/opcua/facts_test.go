package opcua

import (
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestStatedFactsTakeNoMoreRequestsAndBlindNoRenamedServer(t *testing.T) {
	t.Parallel()
	server := devicetest.OPCUA(t, false)
	server.Do("set load Double 12.5 0")
	n := newNetwork(line.Options{Dir: t.TempDir(), Wait: devicetest.Patience})
	spec := wire.Spec{Period: time.Second, Assume: "reports_loss fixed_namespaces"}
	s := devicetest.OpenLike(t, n, spec, "opc.tcp://"+server.Address+"?security=none&stamps=changes&node=ns=2;s=load")
	for range 20 {
		devicetest.Expect(t, s.Read(), 12.5)
	}
	if got := n.Traffic().Requests; got != 2+20 {
		t.Errorf("a session and 20 samples took %d requests", got)
	}
	server.Do("rename-namespace urn:after-an-update")
	devicetest.Expect(t, s.Read(), 12.5)
}

func TestServerThatReportsLossIsNotTakenForFrozenOnceItsFlickerSettles(t *testing.T) {
	s := newCachingServer("", 1)
	s.request.nodes[0].Facts = source.ReportsLoss
	s.run(60, func() { s.put(123 - s.value) }, func(line.Reading) {})
	s.run(60, func() {}, func(r line.Reading) {
		if r.Err != nil || max(r.Age, r.Cached) > 2*time.Second {
			t.Fatalf("at %v, it was read as %+v", s.now, r)
		}
	})
}

func TestServerThatReportsLossMayCountWholeSeconds(t *testing.T) {
	q := requestOn(newNetwork(line.Options{}), "plc?node=i=1")
	q.period, q.nodes[0].Facts = 250*time.Millisecond, source.ReportsLoss
	for i := range 40 {
		now, stood := time.Unix(1e9+int64(i/4), 0), time.Duration(i%4)*q.period
		data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: now, ServerTimestamp: now}
		if r := q.readingOf(0, "i=1", data, serverClock{repliedAt: now, asked: clock.Time(0).Add(time.Duration(i) * q.period)}); r.Err != nil || r.Cached < stood {
			t.Fatalf("read %d gave %+v", i, r)
		}
	}
}

func TestServerThatReportsLossIsStillDatedByItsOwnStamp(t *testing.T) {
	q, now := requestOn(newNetwork(line.Options{}), "plc?node=i=1"), time.Unix(1e9, 1)
	q.nodes[0].Facts = source.ReportsLoss
	data := &ua.DataValue{Value: ua.MustVariant(1.0), ServerTimestamp: now.Add(-time.Minute)}
	devicetest.Expect(t, []line.Reading{q.readingOf(0, "i=1", data, serverClock{repliedAt: now})}, "older than its period")
}

// These are the freezes that the default cannot learn of: before the first read, after hiccups of a noisy value, and during a move.
func TestDeclaredStampShowsEveryFreeze(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newCachingServer("", seed)
		s.options, s.now = "&stamps=source", time.Hour
		check := func(r line.Reading) {
			if age := s.now - s.stampedAt; (r.Err == nil) != (age <= time.Second) {
				t.Fatalf("seed %d: a value that is %v old gave %+v", seed, age, r)
			}
		}
		for _, address := range []string{"plc", "plc", "plc.yard", "plc.hall"} {
			s.request = requestOn(s.request.network, address+"?node=i=1"+s.options)
			s.run(1+s.IntN(4), func() {}, check)
			s.run(1+s.IntN(15), func() {
				if s.IntN(10) == 0 {
					s.put(float64(61 + s.IntN(4)/3))
				}
			}, check)
		}
	}
}

func TestValueIsDatedOnlyByTwoStampsThatAgree(t *testing.T) {
	now := time.Unix(1e9, 1e8)
	for _, c := range []struct {
		stamps    string
		sourceAge time.Duration
		dated     bool
	}{{"source", 0, true}, {"source", time.Millisecond, false}, {"reads", 0, true}, {"reads", time.Hour, false}, {"server", 0, false}, {"changes", 0, false}} {
		q := requestOn(newNetwork(line.Options{}), "plc?node=i=1&stamps="+c.stamps)
		data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: now.Add(-c.sourceAge), ServerTimestamp: now}
		if r := q.readingOf(0, "i=1", data, serverClock{repliedAt: now}); r.Err != nil || r.Dated != c.dated {
			t.Errorf("%+v was read as %+v", c, r)
		}
	}
}

func TestSourceClockThatIsAheadHidesNoCache(t *testing.T) {
	const ahead, pollEvery = 800 * time.Millisecond, 870 * time.Millisecond
	for _, copiesStamp := range []bool{false, true} {
		q, start := requestOn(newNetwork(line.Options{}), "plc?node=i=1&stamps=source"), time.Unix(1e9, 1e6)
		for since := time.Second; since < time.Minute; since += time.Second {
			polled := since.Truncate(pollEvery)
			data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: start.Add(polled + ahead), ServerTimestamp: start.Add(since)}
			if copiesStamp {
				data.ServerTimestamp = data.SourceTimestamp
			}
			r := q.readingOf(0, "i=1", data, serverClock{asked: clock.Time(since), repliedAt: start.Add(since)})
			if r.Err != nil || r.Lag(time.Second) < since-polled {
				t.Fatalf("at %v, a value that is %v old was read as %+v", since, since-polled, r)
			}
		}
	}
}
