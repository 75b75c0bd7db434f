package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// meter writes to an Input. Each value is the millisecond at which it was measured.
type meter struct {
	*Input
	now    clock.Time
	margin string
	// Unless it is deaf, it answers resend with the newest value of k, which it measured at newest.
	newest      clock.Time
	asked, deaf bool
}

const exact = `, "margin_ms": 0`

func (m *meter) restart() {
	m.Input = NewInput(m.now, func(string) error { return nil }, func([]byte) { m.asked = !m.deaf })
}

func (m *meter) write(key string, age time.Duration) {
	m.now = m.now.Add(10 * ms)
	m.Take(Event{Kind: Empty, At: m.now})
	line := fmt.Appendf(nil, `{"key": %q, "value": %d, "age_ms": %d%s}`+"\n", key, (m.now.Sub(0) - age).Milliseconds(), age.Milliseconds(), m.margin)
	if m.Take(Event{Kind: Wrote, At: m.now, Data: line}); key == "k" {
		m.newest = max(m.newest, m.now.Add(-age))
	}
	if m.asked {
		m.asked = false
		m.write("k", m.now.Sub(m.newest)+10*ms)
	}
}

func TestInputNeverGoesBackAcrossRestartsAndSessions(t *testing.T) {
	neverGoesBack(t, &meter{margin: exact}, 15_000)
	neverGoesBack(t, new(meter), 10_000)
	// One that ignores resend is still owed its values that have no age, which are about half.
	neverGoesBack(t, &meter{margin: exact, deaf: true}, 9900)
	neverGoesBack(t, &meter{deaf: true}, 9900)
}

func neverGoesBack(t *testing.T, m *meter, owed int) {
	t.Helper()
	random, newest, shown := rand.New(rand.NewPCG(1, 0)), math.Inf(-1), 0
	m.restart()
	for range 20_000 {
		switch random.IntN(20) {
		case 0:
			m.restart()
		case 1:
			m.Forget(m.now)
		}
		m.write("k", time.Duration(random.IntN(2)*random.IntN(3000))*ms)
		if v, _ := m.Value(m.now, "k"); v < newest {
			t.Fatalf("the value of %v ms came after that of %v ms", v, newest)
		} else if !math.IsNaN(v) {
			newest, shown = v, shown+1
		}
	}
	if shown < owed {
		t.Errorf("only %d values were shown", shown)
	}
}

func TestInputKeepsItsOrderThroughAFloodOfOtherKeys(t *testing.T) {
	m := &meter{margin: exact}
	m.restart()
	for range 500 {
		m.write("k", 0)
	}
	shown, _ := m.Value(m.now, "k")
	for i := range maxUnlistedBytes / pointBytes {
		m.write(fmt.Sprint(i), 0)
	}
	m.write("k", m.now.Sub(0)-time.Second)
	if v, _ := m.Value(m.now, "k"); v != shown {
		t.Errorf("the value of %v ms came after that of %v ms", v, shown)
	}
}

func TestDoubtHidesNoValueOutsideTheLimits(t *testing.T) {
	for _, c := range []struct{ live, late, want float64 }{{150, 90, 150}, {90, -50, -50}, {150, 200, 200}, {-50, 150, -50}, {80, 90, math.NaN()}} {
		m := &meter{now: clock.Time(10 * time.Second)}
		m.Input = NewInput(0, func(string) error { return nil }, func([]byte) {})
		m.SetLimits("k", 0, 100)
		for range 500 {
			m.write("other", 0)
		}
		m.Take(Event{Kind: Wrote, At: m.now, Data: fmt.Appendf(nil, `{"key":"k","value":%v}`+"\n", c.live)})
		for range 20 {
			m.write("other", 0)
		}
		m.Take(Event{Kind: Wrote, At: m.now, Data: fmt.Appendf(nil, `{"key":"k","value":%v,"age_ms":3000}`+"\n", c.late)})
		if got, _ := m.Value(m.now, "k"); fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestInputGivesEachValueOutsideThatMayBeTheNewest(t *testing.T) {
	const newSession, stop = "a new session", "a stop"
	for _, c := range []struct {
		steps []string
		want  []float64
	}{
		{[]string{newSession, `150,"age_ms":3000`}, []float64{150, 150}},
		{[]string{`150`, newSession}, []float64{150, 150}},
		{[]string{`-50`, `150,"age_ms":3000`}, []float64{-50, 150}},
		{[]string{`90`, `150,"age_ms":3000` + exact, stop}, []float64{150, 150}},
	} {
		m := new(meter)
		m.restart()
		m.SetLimits("k", 0, 100)
		for _, step := range c.steps {
			for range 200 {
				m.write("other", 0)
			}
			switch step {
			case newSession:
				m.Forget(m.now)
			case stop:
				m.Slip(m.now, time.Second)
			default:
				m.Take(Event{Kind: Wrote, At: m.now, Data: []byte(`{"key":"k","value":` + step + "}\n")})
			}
		}
		first, age := m.Value(m.now, "k")
		second, _ := m.Value(m.now, "k")
		if min(first, second) != c.want[0] || max(first, second) != c.want[1] || age < 1000*time.Hour {
			t.Errorf("%q gave %v and %v, with an age of %v", c.steps, first, second, age)
		}
	}
}

// Nothing tells a device whether its clock has stood still, so a value that seems older may be the newest.
func TestDeviceGivesNoValuePastADroppedOneUnlessItsOrderIsStated(t *testing.T) {
	for inOrder, want := range map[bool]float64{false: math.NaN(), true: 90} {
		asked := 0
		in := NewInput(0, func(string) error { return nil }, func([]byte) { asked++ })
		in.InOrder = inOrder
		writeEachSecond(in, `10`, `90,"age_ms":1500`+exact)
		if got, _ := in.Value(clock.Time(11*time.Second), "k"); fmt.Sprint(got) != fmt.Sprint(want) || (asked == 0) != inOrder {
			t.Errorf("with the order stated (%v), it gave %v and asked %d times", inOrder, got, asked)
		}
	}
}

func TestDeviceTakesALateCopyForOlderOnceAStopIsRuledOut(t *testing.T) {
	for unseen, want := range map[time.Duration]float64{time.Second: 90, 3 * time.Second: math.NaN()} {
		in := NewInput(0, func(string) error { return nil }, func([]byte) {})
		in.Ran = func(_, _ clock.Time, bearable time.Duration) bool { return unseen <= bearable }
		writeEachSecond(in, `90`, `10,"age_ms":3000`+exact)
		if got, _ := in.Value(clock.Time(11*time.Second), "k"); fmt.Sprint(got) != fmt.Sprint(want) {
			t.Errorf("if %v can be unseen, it gave %v", unseen, got)
		}
	}
}

// writeEachSecond begins at 9 s.
func writeEachSecond(in *Input, values ...string) {
	at := clock.Time(0)
	for i, value := range values {
		for ; at < clock.Time(9+i)*clock.Time(time.Second); at = at.Add(LookEvery) {
			in.Take(Event{Kind: Empty, At: at})
		}
		in.Take(Event{Kind: Wrote, At: at, Data: []byte(`{"key":"k","value":` + value + "}\n")})
	}
}
