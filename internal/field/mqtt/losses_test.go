package mqtt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// plant has node n, which obeys every request, and whose messages can be lost. Its neighbour o is played by hand.
type plant struct {
	*yard
	seq, value    uint64
	births, asked int
}

func newPlant() *plant {
	p := &plant{yard: newYard(), value: 10}
	p.Out = p
	p.enrol(0, metricSource+"m", strings.Replace(metricSource, "/n?", "/o?", 1)+"m")
	p.beBorn()
	p.fromNeighbour("NBIRTH", 0)
	return p
}

func (p *plant) Send(id uint64, data []byte) {
	if p.yard.Send(id, data); strings.Contains(string(data), "NCMD/n") && strings.Contains(string(data), sparkplug.RebirthName) {
		p.asked++
	}
}

func (p *plant) fromNeighbour(kind string, seq uint64) {
	p.tell(Received, publication("spBv1.0/g/"+kind+"/o", whole(3, seq)))
}

func (p *plant) stamp() []byte {
	p.sinceNoon = p.now.Sub(0)
	return whole(1, uint64(noon.Add(p.sinceNoon).UnixMilli()))
}

func (p *plant) beBorn() {
	p.seq, p.asked = 0, 0
	p.tell(Received, fromNode("NBIRTH", 0, p.stamp(), int16Metric("m", 1, p.value)))
}

func (p *plant) beat(times int, gap time.Duration) {
	for range times {
		for end := p.now.Add(gap); p.now < end; {
			if p.pass(time.Millisecond); p.asked > 0 {
				p.births++
				p.beBorn()
			}
		}
		p.seq = (p.seq + 1) % 256
		p.tell(Received, fromNode("NDATA", p.seq, p.stamp()))
	}
}

func (p *plant) has(want string) bool { return strings.HasPrefix(p.shown(metricSource+"m"), want) }

func TestSilenceThatCouldHideABirthRenewsNothing(t *testing.T) {
	for _, before := range []int{1, 2, 5, 40, 256 + 3} {
		p := newPlant()
		p.beat(200, time.Second)
		for round := range 3 {
			p.beBorn()
			p.beat(before, time.Second)
			if got := p.loseBirth(); got != "nothing" {
				t.Errorf("after %d messages, loss %d gave %s", before, round, got)
			}
			if p.beat(1, time.Second); !p.has(fmt.Sprint(p.value, " of")) {
				t.Errorf("after %d messages, loss %d was not made good", before, round)
			}
			p.beat(10, time.Second)
		}
	}
}

func TestGapOfANeighbourBringsABirthThatWasLostWithNone(t *testing.T) {
	for _, gapComesFirst := range []bool{true, false} {
		p := newPlant()
		if p.value = 90; gapComesFirst {
			p.fromNeighbour("NDATA", 7)
		}
		p.beat(1, time.Second)
		p.fromNeighbour("NDATA", 8)
		p.beat(5, time.Second)
		mended := p.has("90 of")
		if p.beat(60, time.Second); !mended || p.births != 1 {
			t.Errorf("after %d births, it gave %s", p.births, p.shown(metricSource+"m"))
		}
	}
}

func TestSoundNodeIsSeldomAskedWhateverItsPaceAndItsNeighbour(t *testing.T) {
	var random *rand.Rand
	bursts := func(size int) func(*plant) {
		return func(p *plant) {
			p.beat(1, time.Duration(900+random.IntN(200))*time.Millisecond)
			p.beat(size-1, 0)
		}
	}
	for name, c := range map[string]struct {
		turn func(*plant)
		most int
	}{
		"an even one":      {bursts(1), 3},
		"one with bursts":  {bursts(5), 3},
		"one with floods":  {bursts(300), 5},
		"one with no pace": {func(p *plant) { p.beat(1, time.Duration(random.ExpFloat64()*float64(time.Second))) }, 8},
		"one beside a node that cannot count": {func(p *plant) {
			p.fromNeighbour("NBIRTH", 0)
			p.fromNeighbour("NDATA", 7)
			p.beat(1, time.Second)
		}, 8},
	} {
		p := newPlant()
		random = rand.New(rand.NewPCG(1, 0))
		for p.now.Sub(0) < 2*auditEvery {
			c.turn(p)
		}
		if p.births < 2 || p.births > c.most {
			t.Errorf("%s was asked for %d births in 20 minutes", name, p.births)
		}
	}
}

func TestFirstDataRenewsNothingWhileItsBrokerKeepsLosingMessages(t *testing.T) {
	p := newPlant()
	p.fromNeighbour("NDATA", 7)
	p.fromNeighbour("NDATA", 9)
	p.fromNeighbour("NDATA", 11)
	clear(p.values)
	if p.beat(1, time.Second); !p.has("nothing") {
		t.Errorf("it gave %s", p.shown(metricSource+"m"))
	}
	for range 20 {
		p.fromNeighbour("NDATA", 7)
		clear(p.values)
		p.beat(1, time.Second)
	}
	if !p.has("10 of 0s") {
		t.Errorf("beside a node that cannot count, it gave %s", p.shown(metricSource+"m"))
	}
}

// loseBirth also loses as many messages as followed the last birth. It returns what the next one gives.
func (p *plant) loseBirth() string {
	p.value++
	p.pass(time.Duration(p.seq) * time.Second)
	clear(p.values)
	p.beat(1, time.Second)
	return p.shown(metricSource + "m")
}

func TestEarlySilenceThatCouldHideABirthRenewsNothing(t *testing.T) {
	for _, before := range [][]int{{6}, {15}, {40}, {200}, {10, 5}, {10, 40}} {
		p := newPlant()
		if p.beat(before[0], time.Second); len(before) > 1 {
			p.beBorn()
			p.beat(before[1], time.Second)
		}
		got := p.loseBirth()
		if p.beat(1, time.Second); got != "nothing" || !p.has("11 of") {
			t.Errorf("after %d messages, it gave %s and then %s", before, got, p.shown(metricSource+"m"))
		}
	}
}

func TestPausesBetweenLongBurstsAreSoonLearnt(t *testing.T) {
	p := newPlant()
	for range 20 {
		p.beat(1, 10*time.Second)
		clear(p.values)
		if p.beat(1, 600*time.Millisecond); !p.has("10 of") || p.births > 1 {
			t.Fatalf("after %d births, it gave %s", p.births, p.shown(metricSource+"m"))
		}
		p.beat(9, 600*time.Millisecond)
	}
}
