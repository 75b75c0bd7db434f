package board

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", testtool.Sample(400), "how many sites to simulate")
)

const step = 50 * time.Millisecond

var blocks = []Block{{Point{"q", ""}, 0}, {Point{"q", "a"}, 8}, {Point{"q", "b"}, 20}}

// asking is one round of the question. Its number is in its bounds, so a master's registers tell which one they show.
type asking struct {
	question api.Standing
	at       clock.Time
	// olderMs is the age of the instant that it speaks of.
	olderMs int64
	// answered has each group that the round had, or the empty name if it had none.
	answered map[string]bool
	// goneAt is when its question was removed or changed, or the token revoked.
	goneAt clock.Time
}

// Neither bound is a 32-bit float.
func boundsOf(round int) (low, high float64) { return float64(round) + 0.1, float64(round) + 0.3 }

// response is on its way to the publisher.
type response struct {
	sent, arrives clock.Time
	status        *api.StandingStatus
	lack          Cause
	round         int
}

// site is servers that lag, a link that delays and loses, and a publisher that is paused.
type site struct {
	*rand.Rand
	now                      clock.Time
	question                 api.Standing
	grouped, removed, denied bool
	rounds                   []asking
	// first is the first round of the present question. heard is the latest that the publisher has had promptly.
	first, heard                               int
	stalledTo, cutTo, slowTo, pausedTo, lagsTo clock.Time
	link                                       []response
	board                                      Board
}

func (s *site) upTo(most time.Duration) time.Duration { return time.Duration(s.Int64N(int64(most))) }

func (s *site) withdraw() {
	for i := range s.rounds {
		s.rounds[i].goneAt = min(s.rounds[i].goneAt, s.now)
	}
	s.first = len(s.rounds)
}

func (s *site) change() {
	s.withdraw()
	s.grouped, s.removed, s.denied = s.IntN(3) > 0, false, false
	s.question = api.Standing{Name: "q", EveryMs: []int{100, 1000, 20_000}[s.IntN(3)]}
	s.question.Query, s.question.DeadlineMs = fmt.Sprint(s.now), []int{200, 1000}[s.IntN(2)]
}

func (s *site) fault() {
	spells := []*clock.Time{&s.stalledTo, &s.cutTo, &s.slowTo, &s.pausedTo, &s.lagsTo}
	switch kind := s.IntN(len(spells) + 4); kind {
	case 0, 1:
		s.change()
	case 2:
		s.withdraw()
		s.removed = true
	case 3:
		s.withdraw()
		s.denied = true
	default:
		*spells[kind-4] = s.now.Add(s.upTo(12 * time.Second))
	}
}

func (s *site) ask(faulty bool) {
	if s.removed || s.denied || s.now < s.stalledTo ||
		len(s.rounds) > s.first && s.now.Sub(s.rounds[len(s.rounds)-1].at).Milliseconds() < int64(s.question.EveryMs) {
		return
	}
	names, answered := []string{""}, map[string]bool{}
	if s.grouped {
		names = []string{"a", "b", "c"}
	}
	for _, name := range names {
		if !faulty || name != "b" || s.IntN(4) > 0 {
			answered[name] = !faulty || s.IntN(4) > 0
		}
	}
	s.rounds = append(s.rounds, asking{s.question, s.now, int64(len(s.rounds) % 3 * 2000), answered, clock.Never})
}

func (s *site) status(round int) *api.StandingStatus {
	status := &api.StandingStatus{Standing: s.question, Server: 1}
	if round < s.first || s.now.Sub(s.rounds[round].at) > overdueAfter(s.question) {
		return status
	}
	r := s.rounds[round]
	low, high := boundsOf(round)
	status.AgeMs, status.Reply = s.now.Sub(r.at).Milliseconds(), &api.Reply{Status: api.Answer, Low: low, High: high, InstantAgeMs: r.olderMs}
	status.Reply.InstantMs = time.Duration(r.at).Milliseconds() - r.olderMs
	for _, name := range []string{"", "a", "b", "c"} {
		answered, present := r.answered[name]
		if !present {
			continue
		}
		group, part := api.Group{Value: name, Status: api.Answer, Low: low, High: high}, api.Part{Group: name, State: api.StateAnswered}
		if !answered {
			group.Status, status.Reply.Status, part.State = api.Refusal, api.Refusal, api.StateUnknown
		}
		if status.Parts = append(status.Parts, part); name != "" {
			status.Reply.Groups = append(status.Reply.Groups, group)
		}
	}
	return status
}

func overdueAfter(q api.Standing) time.Duration {
	return time.Duration(max(q.EveryMs, q.DeadlineMs)+q.DeadlineMs+2000) * time.Millisecond
}

func (s *site) poll() {
	r := response{sent: s.now, arrives: s.now, round: len(s.rounds) - 1}
	if s.now < s.slowTo {
		r.arrives = s.now.Add(s.upTo(8 * time.Second))
	}
	if s.now < s.lagsTo {
		r.round -= s.IntN(3)
	}
	switch {
	case s.now < s.cutTo:
		return
	case s.denied:
		r.lack = Denied
	case s.removed:
		r.lack = NoQuestion
	default:
		r.status = s.status(r.round)
	}
	s.link = append(s.link, r)
}

// hear gives the board what has arrived. Only a prompt response dates its round well enough to order it.
func (s *site) hear() {
	s.link = slices.DeleteFunc(s.link, func(r response) bool {
		switch {
		case r.arrives > s.now:
			return false
		case r.status == nil:
			s.board.Lack("q", r.sent, r.lack)
		default:
			s.board.Take(r.status, r.sent, s.now)
			if r.sent < s.now {
				s.heard = 0
			} else if r.status.Reply != nil {
				s.heard = max(s.heard, r.round)
			}
		}
		return true
	})
}

func floatAt(registers []uint16) float64 {
	return float64(math.Float32frombits(uint32(registers[0])<<16 | uint32(registers[1])))
}

// judge returns whether a block looks good, and what is wrong with it.
func (s *site) judge(block Block, registers []uint16) (good bool, wrong string) {
	low, high := floatAt(registers), floatAt(registers[2:])
	if registers[4] == 0 {
		if !math.IsNaN(low) || !math.IsNaN(high) || registers[5] == 0 {
			wrong = "an unknown point has numbers, or no cause"
		}
		return false, wrong
	}
	round := int(low)
	r := s.rounds[round]
	trueLow, trueHigh := boundsOf(round)
	switch age := s.now.Sub(r.at); {
	case low > trueLow || high < trueHigh || high-low > 0.21:
		wrong = "the floats are not the interval rounded outward"
	case !r.answered[block.Group]:
		wrong = "a refusal, or another group, passed for good"
	case age > overdueAfter(r.question):
		wrong = "an overdue reply passed for good"
	case s.now.Sub(r.goneAt) > 5*time.Second:
		wrong = "a withdrawn reply passed for good"
	case time.Duration(registers[6])*100*time.Millisecond < age+time.Duration(r.olderMs)*time.Millisecond:
		wrong = "the age is too low"
	case round < s.heard:
		wrong = "an earlier reply came back"
	}
	return true, wrong
}

func TestSimulatedMasterNeverTakesABadReplyForGood(t *testing.T) {
	const faultySteps, calmSteps = 2400, 800
	goodReads := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := &site{Rand: rand.New(rand.NewPCG(seed, 0)), board: Board{}}
		s.change()
		for i := range faultySteps + calmSteps {
			s.now = s.now.Add(step)
			if i < faultySteps && s.IntN(80) == 0 {
				s.fault()
			} else if i == faultySteps {
				s.change()
			}
			if s.ask(i < faultySteps); s.now < s.pausedTo {
				continue
			}
			// A master's request that waited through a pause may be served before anything else.
			registers := testtool.MustGet(s.board.Registers(s.now, blocks, 0, 28))
			for _, block := range blocks {
				good, wrong := s.judge(block, registers[block.Address:])
				if calm := i > faultySteps+calmSteps/2; calm && good != (s.grouped == (block.Group != "")) {
					wrong = "a healthy site is not published"
				} else if good && i < faultySteps {
					goodReads++
				}
				if wrong != "" {
					t.Fatalf("seed %d, step %d, %+v: %s: %04x", seed, i, block, wrong, registers)
				}
			}
			if i%5 == 0 {
				s.poll()
			}
			s.hear()
		}
	}
	if perStep := float64(goodReads) / faultySteps / float64(*seeds); perStep < 0.3 {
		t.Errorf("among faults, only %.2f points were good at a time", perStep)
	}
}
