package mqtt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// gives publishes a retained message so long after the last, and reports whether a source gets its value.
func (b *oddBroker) gives(text string, gap time.Duration, value int) bool {
	b.run(gap - time.Second)
	clear(b.values)
	b.retained["t"] = fmt.Sprintf(`{"a": %d, "b": 0}`, value)
	b.publish("t", b.retained["t"])
	b.run(time.Second)
	return strings.HasPrefix(b.shown(text), fmt.Sprint(value, " of"))
}

func TestHeartbeatOfOneSensorCostsItsNeighbourNothing(t *testing.T) {
	const patient = "mqtt://b/t?json=a&heartbeat_ms=12000"
	for seed := range uint64(20) {
		random, b := rand.New(rand.NewPCG(seed, 0)), newOddBroker(patient, "mqtt://b/t?json=b")
		b.unmarked = seed%2 == 0
		b.run(2 * time.Second)
		for i := range 10 {
			if gap := time.Duration(1+random.IntN(10)) * time.Second; !b.gives(patient, gap, random.IntN(2)) {
				t.Fatalf("with seed %d, message %d gave %s after %v", seed, i, b.shown(patient), gap)
			}
		}
	}
}

func TestRetainedMessageAfterASilenceCountsOnlyIfThatIsItsTopicsHabit(t *testing.T) {
	const text = "mqtt://b/t?json=a"
	for name, c := range map[string]struct {
		seconds      []int
		values, want string
	}{
		"a dead meter behind a bridge that fails evenly": {[]int{5, 5, 5, 5, 5, 5}, "111111", "------"},
		"a slow topic":                                    {[]int{9, 20, 5, 14, 7}, "12345", "--345"},
		"one that dies behind a bridge":                   {[]int{5, 5, 5, 5, 5, 5}, "123333", "--3---"},
		"one whose change a bridge held":                  {[]int{5, 5, 5, 18, 5}, "12345", "--3-5"},
		"a quick one's differing copies":                  {[]int{2, 2, 2, 9, 9, 2}, "111234", "111--4"},
		"a quick one's copies, at one pace":               {[]int{2, 2, 2, 9, 9, 9, 9}, "1111111", "111----"},
		"a quick one behind a bridge that lasts a moment": {[]int{9, 2, 9, 2, 9, 2, 9}, "1234567", "-2-4-6-"},
		"a quick one that slows down":                     {[]int{2, 2, 2, 9, 9, 9, 9}, "1111123", "111--23"},
	} {
		b, got := newOddBroker(text), []byte(c.values)
		b.run(2 * time.Second)
		for i, gap := range c.seconds {
			if !b.gives(text, time.Duration(gap)*time.Second, int(got[i]-'0')) {
				got[i] = '-'
			}
		}
		if string(got) != c.want {
			t.Errorf("%s gave %s, want %s", name, got, c.want)
		}
	}
}

func TestSlowDeviceThatSendsEachFieldApartIsRead(t *testing.T) {
	for trial, facts := range map[bool]string{true: "", false: partial} {
		first, second := "mqtt://b/t?json=a"+facts, "mqtt://b/t?json=b"+facts
		b := newOddBroker(first, second)
		b.Trial = trial
		for i := range 8 {
			b.run(9 * time.Second)
			clear(b.values)
			b.publish("t", `{"a": 1}`)
			b.publish("t", `{"b": 2}`)
			if b.run(time.Second); i >= habit && (!strings.HasPrefix(b.shown(first), "1 of") || !strings.HasPrefix(b.shown(second), "2 of")) {
				t.Fatalf("with%s, round %d gave %s and %s", facts, i, b.shown(first), b.shown(second))
			}
		}
	}
}

const bridged = "mqtt://b/t?json=a"

// flap has a bridge connect every 9 s with another stored value, and counts those that are believed.
func (b *oddBroker) flap(announced bool) (believed int) {
	for value := range 6 {
		if b.run(8 * time.Second); announced {
			b.retained[bridgeStates] = "1"
			b.publish(bridgeStates, "1") // This broker takes a + for a name.
		}
		if b.gives(bridged, time.Second, value) {
			believed++
		}
	}
	return believed
}

func TestBridgeThatTellsOfItsConnectionsMakesNoHabit(t *testing.T) {
	b := newOddBroker(bridged)
	if n := b.flap(true); n > 0 {
		t.Errorf("%d copies were believed", n)
	}
	if n := b.flap(false); n < 6 {
		t.Errorf("once the bridge stayed up, only %d slow messages were believed", n)
	}
}

func TestSlowTopicIsReadIfItsBrokerForbidsNewsOfBridges(t *testing.T) {
	b := newOddBroker(bridged)
	b.private = bridgeStates
	if n := b.flap(false); n != 6-habit || b.lastConnection > 2 {
		t.Errorf("%d messages were believed, on %d connections", n, b.lastConnection)
	}
}
