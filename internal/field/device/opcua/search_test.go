package opcua

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random servers")
	seeds     = flag.Uint64("seeds", 100, "how many random servers of each kind are tried")
)

const tick = 50 * time.Millisecond

// cachingServer answers from a cache, which a station reads each second.
type cachingServer struct {
	*rand.Rand
	dir, options string
	request      *opcuaRequest
	// now and stampedAt are true times. The server's clock is ahead by offset, and the source's by skew more.
	now, stampedAt, offset, skew time.Duration
	stamp                        time.Time
	value                        float64
}

func newCachingServer(dir string, seed uint64) *cachingServer {
	s := &cachingServer{Rand: rand.New(rand.NewPCG(seed, 5)), dir: dir}
	s.restartStation()
	s.put(61)
	return s
}

func (s *cachingServer) restartStation() {
	s.request = requestOn(newNetwork(line.Options{Dir: s.dir}), "plc?node=i=1"+s.options)
}

func (s *cachingServer) time() time.Time { return time.Unix(1e9, 0).Add(s.now + s.offset) }

func (s *cachingServer) put(value float64) {
	s.value, s.stamp, s.stampedAt = value, s.time().Add(s.skew), s.now
}

// run calls act at each tick, and check with each reading.
func (s *cachingServer) run(seconds int, act func(), check func(line.Reading)) {
	for range seconds {
		for range time.Second / tick {
			s.now += tick
			act()
		}
		data := &ua.DataValue{Value: ua.MustVariant(s.value), SourceTimestamp: s.stamp, ServerTimestamp: s.time()}
		check(s.request.readingOf(0, "i=1", data, serverClock{repliedAt: s.time(), asked: clock.Time(0).Add(s.now)}))
		s.request.lessons().saveSoon()
		for s.request.lessons().isSaving() {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestNoFaultThawsTheValueOfAGatewayThatStampsItsPolls(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+testtool.Sample(*seeds); seed++ {
		s := newCachingServer(t.TempDir(), seed)
		every, phase, dithers := tick*time.Duration(1+s.IntN(20)), tick*time.Duration(s.IntN(20)), false
		s.skew = []time.Duration{0, 0, time.Hour, -time.Hour}[s.IntN(4)]
		poll := func() {
			if (s.now+phase)%every == 0 && dithers {
				s.put(float64(61 + s.IntN(2)))
			} else if (s.now+phase)%every == 0 {
				s.put(s.value)
			}
		}
		check := func(r line.Reading) {
			switch age := s.now - s.stampedAt; {
			case r.Err != nil && age < time.Second:
				t.Fatalf("seed %d: at %v, a value that is %v old is unknown: %v", seed, s.now, age, r.Err)
			case r.Err == nil && age > max(r.Age, r.Cached):
				t.Fatalf("seed %d: at %v, a value that is %v old gave %+v", seed, s.now, age, r)
			}
		}
		s.run(1, poll, func(line.Reading) {})
		s.run(10, poll, check)
		dithers = s.IntN(2) == 0
		for range 30 {
			switch s.run(s.IntN(6), func() {}, check); s.IntN(5) {
			case 0:
				s.restartStation()
			case 1:
				s.run(3, func() {}, check)
				s.offset -= s.now - s.stampedAt
				s.run(3, func() {}, check)
				s.run(2, poll, check)
			case 2:
				s.run(s.IntN(30), poll, check)
			default:
				s.value++
				s.run(1, poll, check)
			}
		}
	}
}

// A few dither so evenly that their stamps could be a poller's, and then the true answer wins.
func TestValueThatDithersUnderStampsForItsChangesIsKnownOnceItSettles(t *testing.T) {
	var unknown []uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newCachingServer("", seed)
		odds := 5 + s.IntN(4)
		s.run(60+s.IntN(600), func() {
			if value := float64(61 + s.IntN(odds)/(odds-1)); s.now%(2*tick) == 0 && value != s.value {
				s.put(value)
			}
		}, func(line.Reading) {})
		var last line.Reading
		if s.run(5, func() {}, func(r line.Reading) { last = r }); last.Err != nil {
			unknown = append(unknown, seed)
		}
	}
	if t.Log(unknown); uint64(len(unknown)) > *seeds/50 {
		t.Errorf("it is unknown for the seeds %v", unknown)
	}
}

func TestClockThatIsSetBackThawsNoDeclaredStamp(t *testing.T) {
	s := newCachingServer("", 0)
	s.options = "&stamps=source"
	s.restartStation()
	s.run(11, func() {}, func(line.Reading) {})
	s.offset = -12 * time.Second
	s.run(5, func() {}, func(r line.Reading) {
		if r.Err == nil {
			t.Errorf("at %v, a frozen value gave %+v", s.now, r)
		}
	})
}

func TestHiccupsOfAnUnevenPollerDoNotHideItsDeath(t *testing.T) {
	for name, c := range map[string]struct {
		noisy            bool
		seconds, hiccups int
	}{
		"a value that moves now and then":  {false, 26, 20},
		"a noisy value":                    {true, 90, 2},
		"a noisy value that is well known": {true, 1800, 6},
	} {
		var wrong []uint64
		for seed := *firstSeed; seed < *firstSeed+testtool.Sample(*seeds); seed++ {
			s, due := newCachingServer(t.TempDir(), seed), time.Duration(0)
			poll := func() {
				if s.now < due {
					return
				} else if due = s.now + tick*time.Duration(6+s.IntN(13)); c.noisy {
					s.put(float64(61 + s.IntN(4)/3))
				} else {
					s.put(float64(61 + s.now/(10*time.Second)%2))
				}
			}
			var last line.Reading
			keep := func(r line.Reading) { last = r }
			s.run(c.seconds, poll, keep)
			for range 1 + s.IntN(c.hiccups) {
				s.run(1+s.IntN(2), func() {}, keep)
				if s.run(2+s.IntN(20), poll, keep); s.IntN(4) == 0 {
					s.restartStation()
				}
			}
			if s.run(10, func() {}, keep); last.Err == nil {
				wrong = append(wrong, seed)
			}
		}
		if wrong != nil {
			t.Errorf("%s was answered after its death for %d seeds: %v", name, len(wrong), wrong)
		}
	}
}

func TestClockOfWholeSecondsNeedsAPeriodOfASecond(t *testing.T) {
	for _, options := range []string{"", "&stamps=server", "&stamps=source"} {
		readCoarse(options, time.Second, [3]time.Duration{time.Second, time.Second, time.Second}, func(r line.Reading, _ time.Duration) {
			testtool.Must(t, r.Err)
		})
	}
	// A letter is a read, four to a second. The server's clock stops at the ninth.
	for options, want := range map[string]string{"": "..SS..SS..SSSSSS", "&stamps=server": "..SS..SS..SSSSSS", "&stamps=source": "..SS..SS..SSSSSS"} {
		q, got := requestOn(newNetwork(line.Options{}), "plc?node=i=1"+options), ""
		q.period = 250 * time.Millisecond
		for i := -80; i < len(want); i++ {
			now := time.Unix(1e9+int64(min(i, 8)+80)/4, 0)
			data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: now, ServerTimestamp: now}
			r := q.readingOf(0, "i=1", data, serverClock{repliedAt: now, asked: clock.Time(0).Add(time.Duration(i+80) * q.period)})
			if stood := time.Duration((i+80)%4) * q.period; r.Err == nil && max(r.Age, r.Cached) < stood {
				t.Errorf("with %q, a stamp that had stood for %v passed for new: %+v", options, stood, r)
			}
			if i >= 0 {
				got += map[bool]string{false: ".", true: "S"}[r.Err != nil]
			}
		}
		if got != want {
			t.Errorf("with %q, the reads gave %s, want %s", options, got, want)
		}
	}
}

// In so short a time a few make a run of renewals, and no pause that tells them from a poller.
func TestValueThatFlickersSlowlyAndBrieflyIsKnownOnceItSettles(t *testing.T) {
	unknown, tried := uint64(0), 10**seeds
	for seed := range tried {
		s := newCachingServer("", *firstSeed+seed)
		s.run(25, func() {
			if s.Float64() < 1.5*tick.Seconds() {
				s.put(123 - s.value)
			}
		}, func(line.Reading) {})
		var last line.Reading
		if s.run(10, func() {}, func(r line.Reading) { last = r }); last.Err != nil {
			unknown++
		}
	}
	if t.Log(unknown); unknown > tried/10 {
		t.Errorf("%d of %d settled values are unknown", unknown, tried)
	}
}

// hiddenByEarlyHiccups counts the noisy values whose death goes unnoticed only because their polls had paused so often.
func hiddenByEarlyHiccups(hiccups int) (hidden int) {
	answered := func(seed uint64, hiccups int) bool {
		s, due := newCachingServer("", seed), time.Duration(0)
		poll := func() {
			if s.now >= due {
				due = s.now + tick*time.Duration(6+s.IntN(13))
				s.put(float64(61 + s.IntN(4)/3))
			}
		}
		var last line.Reading
		keep := func(r line.Reading) { last = r }
		s.run(15, poll, keep)
		for range hiccups {
			s.run(2, func() {}, keep)
			s.run(2, poll, keep)
		}
		s.run(10, func() {}, keep)
		return last.Err == nil
	}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if answered(seed, hiccups) && !answered(seed, 0) {
			hidden++
		}
	}
	return hidden
}

func TestEarlyHiccupDoesNotHideTheDeathOfANoisyValue(t *testing.T) {
	if hidden := hiddenByEarlyHiccups(1); hidden > 0 {
		t.Errorf("%d dead values were answered", hidden)
	}
}

// Before its stamp has kept moving for long, a noisy value's hiccups pass for the pauses of a flicker.
func TestKnownBugEarlyHiccupHidesTheDeathOfANoisyValue(t *testing.T) {
	if hiddenByEarlyHiccups(2) == 0 {
		t.Error("no seed shows the bug any longer")
	}
}

// readCoarse reads a gateway that polls every 100 ms. Its reply's time, its own stamp and the source's count in those units.
func readCoarse(options string, period time.Duration, units [3]time.Duration, check func(r line.Reading, sincePoll time.Duration)) {
	q := requestOn(newNetwork(line.Options{}), "plc?node=i=1"+options)
	q.period = period
	for i := range 200 {
		elapsed := time.Duration(i+1) * (period + 7*time.Millisecond)
		now := time.Unix(1e9, 0).Add(elapsed)
		polled := now.Truncate(100 * time.Millisecond)
		data := &ua.DataValue{Value: ua.MustVariant(1.0), ServerTimestamp: now.Truncate(units[1]), SourceTimestamp: polled.Truncate(units[2])}
		check(q.readingOf(0, "i=1", data, serverClock{repliedAt: now.Truncate(units[0]), asked: clock.Time(0).Add(elapsed)}), now.Sub(polled))
	}
}

func TestClockOfWholeSecondsHidesNoCache(t *testing.T) {
	for _, options := range []string{"", "&stamps=source"} {
		for _, period := range []time.Duration{250 * time.Millisecond, time.Second, time.Minute} {
			readCoarse(options, period, [3]time.Duration{time.Second, time.Second, time.Second}, func(r line.Reading, sincePoll time.Duration) {
				if old := max(r.Age, r.Cached); r.Err == nil && (old < sincePoll || old > 2*time.Second) {
					t.Fatalf("with %q each %v, a value that was polled %v ago gave %+v", options, period, sincePoll, r)
				}
			})
		}
	}
}

func unknownUnder(units [3]time.Duration) (unknown int) {
	readCoarse("", 250*time.Millisecond, units, func(r line.Reading, _ time.Duration) {
		if r.Err != nil {
			unknown++
		}
	})
	return unknown
}

func TestFineStampsAreNotAheadOfAReplyInWholeSeconds(t *testing.T) {
	if unknown := unknownUnder([3]time.Duration{time.Second, 0, 0}); unknown > 0 {
		t.Errorf("%d sound readings were unknown", unknown)
	}
}

func TestKnownBugStampsInWholeSecondsSeemOldBesideAFineClock(t *testing.T) {
	if unknownUnder([3]time.Duration{0, 0, time.Second}) == 0 || unknownUnder([3]time.Duration{0, time.Second, time.Second}) == 0 {
		t.Error("all readings were known, so the known issue can go")
	}
}

func TestKnownBugFastFlickerThatSettlesIsTakenForFrozen(t *testing.T) {
	s := newCachingServer("", 1)
	s.run(60, func() { s.put(123 - s.value) }, func(line.Reading) {})
	var last line.Reading
	if s.run(10, func() {}, func(r line.Reading) { last = r }); last.Err == nil {
		t.Error("it is known, so the known issue can go")
	}
}

func TestClockOfWholeSecondsHidesNoFreeze(t *testing.T) {
	for _, options := range []string{"", "&stamps=server", "&stamps=source"} {
		q, stamp := requestOn(newNetwork(line.Options{}), "plc?node=i=1"+options), time.Unix(1e9, 0)
		q.period = 250 * time.Millisecond
		data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: stamp, ServerTimestamp: stamp}
		for frozen := time.Duration(0); frozen < time.Second; frozen += q.period {
			r := q.readingOf(0, "i=1", data, serverClock{repliedAt: stamp, asked: clock.Time(0).Add(frozen)})
			if (r.Err != nil) != (frozen > q.period) {
				t.Errorf("with %q, a freeze of %v gave %+v", options, frozen, r)
			}
		}
	}
}

func TestValueOnDemandIsDatedFromTheStartOfItsWholeSecond(t *testing.T) {
	q, stamp := requestOn(newNetwork(line.Options{}), "plc?node=i=1&stamps=source"), time.Unix(1e9, 0)
	q.onDemand = true
	data := &ua.DataValue{Value: ua.MustVariant(1.0), SourceTimestamp: stamp, ServerTimestamp: stamp}
	if r := q.readingOf(0, "i=1", data, serverClock{repliedAt: stamp}); r.Err != nil || r.Age != time.Second {
		t.Errorf("it was read as %+v", r)
	}
}
