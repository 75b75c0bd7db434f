package engine

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/policy"
	"halden.example/bracket/internal/wire"
)

// throughQueue answers probes over a network that carries so many a second, until no query is left. It returns the longest wait there.
func (s *site) throughQueue(perSecond int) (longest time.Duration) {
	type queued struct {
		wire.Order
		sent, through clock.Time
	}
	var queue []queued
	for free := s.now; s.Busy(); s.pass(time.Millisecond) {
		for _, o := range s.orders {
			if len(o.Commands) > 0 || o.VouchNow {
				free = max(free, s.now).Add(time.Duration(len(o.Commands)) * time.Second / time.Duration(perSecond))
				queue, longest = append(queue, queued{o, s.now, free}), max(longest, free.Sub(s.now))
			}
		}
		for s.orders = nil; len(queue) > 0 && queue[0].through <= s.now; queue = queue[1:] {
			f := s.replyTo(queue[0].Order)
			f.Echo = queue[0].sent
			s.hear(f)
		}
	}
	return longest
}

func TestProbesFillAQuickNetworkAndDoNotPileUpInASlowOne(t *testing.T) {
	const stations = 5000
	poll, err := policy.Find("poll") // It sends no probes of its own.
	if err != nil {
		t.Fatal(err)
	}
	for _, perSecond := range []int{8_000, 20_000, 100_000} {
		s := newSite(t, stations)
		began := s.now
		s.policy, s.Links = poll(s.store), func() int { return stations }
		s.askWithin("sum(temperature)", 0, time.Minute)
		longest, took := s.throughQueue(perSecond), s.now.Sub(began)
		least := stations * perStation * time.Second / time.Duration(perSecond)
		if s.replies[0].Status != api.Answer || s.totals.Probes != stations*perStation || longest > 200*time.Millisecond || took > 2*least {
			t.Errorf("at %d a second, %d probes waited up to %v, and after %v gave %s", perSecond, s.totals.Probes, longest, took, s.replies[0].Status)
		}
	}
}

func TestFirstLargeQuestionOnAFewLinksIsAnsweredInHalfASecond(t *testing.T) {
	s := newSite(t, 4000)
	s.askWithin("sum(temperature)", 0, 500*time.Millisecond)
	if s.throughQueue(1_000_000); s.replies[0].Status != api.Answer {
		t.Errorf("got %+v", s.replies[0])
	}
}

func TestRefusalLeavesSoonerWhileManyLinksAreProbed(t *testing.T) {
	refusedAfter := func(links int) time.Duration {
		s := newSite(t, 4000)
		s.Links = func() int { return links }
		began := s.now
		s.answer("sum(temperature)", 0) // No probe is answered.
		return s.now.Sub(began)
	}
	if few, many := refusedAfter(1), refusedAfter(4000); many > few-10*time.Millisecond {
		t.Errorf("refused after %v with one link, and %v with thousands", few, many)
	}
}
