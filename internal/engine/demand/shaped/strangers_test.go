package shaped

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// stream asks 500 counts a second.
type stream struct {
	thresholds
	now    clock.Time
	random *rand.Rand
}

func newStream() *stream {
	known := thresholds{novelty: novelty{limits: interval.Interval{Lo: -40, Hi: 180}, period: time.Second}}
	return &stream{thresholds: known, random: rand.New(rand.NewPCG(1, 1))}
}

func (s *stream) run(seconds int, dearest float64, limit func() float64) {
	for range 500 * seconds {
		test := query.Comparison{Operator: query.Above, Limit: limit()}
		s.now = s.now.Add(2 * time.Millisecond)
		s.asked(s.now, test)
		s.probed(test, dearest)
	}
}

func (s *stream) anywhere() float64 { return 60 + 40*s.random.Float64() }

func (s *stream) terms() ([]wire.Mark, float64) {
	return s.near(s.now, interval.Interval{Lo: 79.9, Hi: 80.1}, 1, time.Second)
}

func TestThresholdsThatNeverRecurGiveNoMarksAndCostWhatTheyProbe(t *testing.T) {
	s := newStream()
	s.run(10, 1, s.anywhere)
	marks, probing := s.terms()
	s.run(10, 0, s.anywhere)
	if _, slack := s.terms(); len(marks) > 0 || probing < 5 || slack <= 0 || slack > probing/10 {
		t.Errorf("got %d marks, and width costs %g while they probe and %g while they do not", len(marks), probing, slack)
	}
}

func TestStandingThresholdIsMarkedAmongThoseThatNeverRecur(t *testing.T) {
	s := newStream()
	s.run(2, 1, s.anywhere)
	for range 10 {
		s.asked(s.now, query.Comparison{Operator: query.Above, Limit: 80})
		s.run(1, 1, s.anywhere)
	}
	if marks, _ := s.terms(); len(marks) != 1 || marks[0].At != 80 {
		t.Errorf("got %v", marks)
	}
}

func TestThresholdsAreMarkedAtFirstSightOnceTheyRecurAgain(t *testing.T) {
	s := newStream()
	s.run(5, 1, s.anywhere)
	s.run(1, 1, func() float64 { return math.Round(s.anywhere()) })
	s.asked(s.now, query.Comparison{Operator: query.Above, Limit: 80.05})
	if _, found := s.find(80.05); !found {
		t.Error("it is taken for a stranger")
	}
}
