package shaped

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestGuessesThatBeganTogetherAreRenewedOverManySeconds(t *testing.T) {
	const size = 30_000
	s, all := newSite(t, size), set(0, size)
	renewed, most := map[int32]bool{}, 0
	for second := range int64(30) {
		s.now = s.now.Add(time.Second)
		for i := range s.store.NumSensors() {
			s.store.Sensor(int32(i)).Profile.Young, s.store.Sensor(int32(i)).LatestSample = !renewed[int32(i)], second
		}
		s.Asked(s.now, least, all, 1, time.Second)
		s.Work(s.now, math.MaxInt32)
		before := len(renewed)
		for range 10 {
			for _, sensor := range s.Renewals(s.now) {
				renewed[sensor] = true
			}
		}
		most = max(most, len(renewed)-before)
	}
	if len(renewed) != size || most > size/4 {
		t.Errorf("%d of %d were renewed, %d of them in one second", len(renewed), size, most)
	}
}

func TestPromiseWithNoLeaseIsRenewedOnlyWhereAProbeWouldBeTooLate(t *testing.T) {
	s, all := newSite(t, 4), set(0, 4)
	s.store.Sensor(3).Lag = 10 * time.Millisecond
	s.store.Sensor(1).Lag, s.store.Sensor(2).Lag = 55*time.Millisecond, 55*time.Millisecond
	var renewed []int32
	for second := range int64(30) {
		s.now = s.now.Add(time.Second)
		for i := range s.store.NumSensors() {
			s.store.Sensor(int32(i)).LatestSample, s.store.Sensor(int32(i)).Promise.PushUntil = second, 0
		}
		s.store.Sensor(2).Promise.PushUntil = wire.Forever
		s.Asked(s.now, least, all, 1, 200*time.Millisecond)
		s.Work(s.now, math.MaxInt32)
		renewed = append(renewed, s.Renewals(s.now)...)
	}
	// The first is the witness.
	if !slices.Contains(renewed, 1) || slices.Max(renewed) > 1 {
		t.Errorf("these were renewed: %v", renewed)
	}
}

func TestSensorThatKeepsItsStationsVouchCheapIsSparedPushes(t *testing.T) {
	s, all := newSite(t, 100), set(0, 100)
	for i := 1; i < s.store.NumSensors(); i++ {
		s.store.Sensor(int32(i)).Cost = 50
	}
	s.pass(20, func() {
		s.Asked(s.now, sum, all, 100, time.Second)
		s.Renewals(s.now)
	})
	if cheap, dear := s.Terms(s.now, 0, false).Price, s.Terms(s.now, 1, false).Price; dear == 0 || cheap > 1.2*dear {
		t.Errorf("a push of either costs about 50, but the cheap one pays %g for width and a dear one %g", cheap, dear)
	}
}
