package mqtt

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/mqtt/sparkplug"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

func sentAgo(seconds int64) []byte { return whole(1, uint64(noon.UnixMilli()-1000*seconds)) }

// said is a message whose payload and uptime were stamped sent seconds ago, and its metric measured seconds ago.
func said(kind string, seq, value uint64, sent, measured int64) []byte {
	return uptime(kind, seq, sent, sentAgo(sent), int16Metric("m", 1, value, stampedAgo(measured)))
}

func TestMessageVouchesOnlyForWhatItsTimestampsAndTheRequestsAllow(t *testing.T) {
	first, request := said("NBIRTH", 0, 10, 8, 8), publication("spBv1.0/g/NCMD/n", sparkplug.Rebirth(1))
	justBefore := fromNode("NDATA", 2, int16Metric("m", 1, 30, whole(3, uint64(noon.UnixMilli()-2080))))
	for name, c := range map[string]struct {
		then [][]byte
		want string
	}{
		"a birth with an old metric":    {[][]byte{said("NBIRTH", 0, 20, 4, 60)}, "20 of 4s"},
		"a copy":                        {[][]byte{said("NBIRTH", 0, 20, 4, 4), request, first}, "backwards"},
		"two lives with one timestamp":  {[][]byte{request, said("NBIRTH", 0, 20, 8, 8), uptime("NDATA", 1, 1)}, "a copy"},
		"a birth in its data's second":  {[][]byte{said("NDATA", 1, 20, 4, 4), said("NBIRTH", 0, 30, 4, 4)}, "30 of 4s"},
		"a copy in its data's second":   {[][]byte{said("NBIRTH", 0, 20, 4, 4), said("NDATA", 1, 30, 4, 4), first, said("NBIRTH", 0, 20, 4, 4)}, "a copy"},
		"a birth behind its data":       {[][]byte{said("NDATA", 1, 20, 6, 6), said("NDATA", 1, 40, 4, 4), said("NBIRTH", 0, 30, 4, 4)}, "a copy"},
		"a lost birth":                  {[][]byte{request, said("NDATA", 1, 30, 2, 2)}, "may have been lost"},
		"data that crosses a request":   {[][]byte{said("NDATA", 1, 20, 4, 4), request, said("NDATA", 2, 30, 2, 2)}, "30 of 2s"},
		"changes in the wrong order":    {[][]byte{said("NDATA", 1, 20, 2, 2), justBefore, uptime("NDATA", 3, 0)}, "backwards"},
		"a change from before a birth":  {[][]byte{said("NDATA", 1, 20, 7, 9), said("NDATA", 2, 30, 5, 7)}, "30 of 7s"},
		"a late change":                 {[][]byte{said("NDATA", 1, 10, 4, 8), said("NDATA", 2, 30, 2, 7)}, "came late"},
		"a late change that is renewed": {[][]byte{said("NDATA", 1, 30, 4, 7), uptime("NDATA", 2, 0)}, "30 of 3s"},
		"a repeat with its old stamp":   {[][]byte{said("NDATA", 1, 10, 0, 8)}, "10 of 0s"},
	} {
		y := newYard(metricSource + "m")
		if y.tell(Received, slices.Concat(first, slices.Concat(c.then...))); !strings.Contains(y.shown(metricSource+"m"), c.want) {
			t.Errorf("%s gave %s, want %s", name, y.shown(metricSource+"m"), c.want)
		}
	}
}

func TestLateDeviceAgesItsSteadyMetricsUntilABirthOnceItHasCaughtUp(t *testing.T) {
	text := strings.Replace(metricSource, "?", "/d?", 1) + "m"
	births := func(ago int64) []byte {
		return append(uptime("NBIRTH", 0, ago), publication("spBv1.0/g/DBIRTH/n/d", int16Metric("m", 1, 10, stampedAgo(ago)), whole(3, 1))...)
	}
	late := publication("spBv1.0/g/DDATA/n/d", sentAgo(0), int16Metric("other", 2, 1, stampedAgo(20)), whole(3, 2))
	y := newYard(text)
	if y.tell(Received, slices.Concat(births(30), late, uptime("NDATA", 3, 0))); y.shown(text) != "10 of 20s" {
		t.Errorf("it gave %s", y.shown(text))
	}
	y.pass(11 * time.Second)
	y.rebirths, y.sinceNoon = 0, 11*time.Second
	y.tell(Received, uptime("NDATA", 4, -10))
	y.pass(firstBirthGap / 2)
	if y.tell(Received, births(-11)); y.rebirths != 1 || y.shown(text) != "10 of 0s" {
		t.Errorf("after %d requests, it gave %s", y.rebirths, y.shown(text))
	}
}

func TestHealthyNodeIsAuditedAndStaysKnown(t *testing.T) {
	for options, audited := range map[string]bool{"m": true, "m&rebirth=needed": false} {
		y := newYard(metricSource + options)
		y.tell(Received, said("NBIRTH", 0, 10, 0, 0))
		y.rebirths = 0
		y.pass(auditEvery)
		if got := y.shown(metricSource + options); (y.rebirths > 0) != audited || got != "10 of 0s" {
			t.Errorf("%s was asked %d times, and gave %s", options, y.rebirths, got)
		}
	}
}

func TestManyQuickEditsDoNotPutABirthOff(t *testing.T) {
	y := newYard(metricSource + "m")
	for i := range 8 {
		y.tell(Received, fromNode("NBIRTH", 0))
		y.rebirths = 0
		if y.enrol(1, metricSource+strings.Repeat("a", i+1)); y.rebirths == 0 {
			t.Fatalf("no birth was asked for in the 2 s after edit %d", i)
		}
	}
}

func TestNodeThatIgnoresRequestsIsStillRead(t *testing.T) {
	y := newYard(metricSource + "m")
	y.tell(Received, append(fromNode("NBIRTH", 0, int16Metric("m", 1, 10)), publication("spBv1.0/g/NCMD/n", sparkplug.Rebirth(1))...))
	for seq := range uint64(12) {
		y.tell(Received, fromNode("NDATA", seq+1, int16Metric("m", 1, 20)))
		y.pass(time.Second)
	}
	if got := y.shown(metricSource + "m"); got != "20 of 0s" {
		t.Errorf("it gave %s", got)
	}
}

func TestValuesReturnAfterAllClocksAreSetBack(t *testing.T) {
	const text = "mqtt://b/t?json=v&time=t"
	y := newYard(text, metricSource+"m")
	y.tell(Received, append(said("NBIRTH", 0, 10, 0, 0), publication("t", []byte(`{"v": 10, "t": 1800000000}`))...))
	y.sinceNoon = -10000 * time.Second
	y.tell(Received, append(said("NBIRTH", 0, 20, 10000, 10000), publication("t", []byte(`{"v": 20, "t": 1799990000}`))...))
	if topic, metric := y.shown(text), y.shown(metricSource+"m"); topic != "20 of 0s" || metric != "20 of 0s" {
		t.Errorf("the topic gave %s, and the metric %s", topic, metric)
	}
}

func TestFrozenTimestampsAreNamed(t *testing.T) {
	y := newYard(metricSource + "m")
	y.tell(Received, fromNode("NBIRTH", 0, sentAgo(0), int16Metric("m", 1, 10, stampedAgo(60))))
	if _, cause := y.Why(source.FedOf(metricSource + "m").(source.Published)); !errors.Is(cause, ErrOldMetrics) {
		t.Errorf("the cause is %v", cause)
	}
}

func TestStationsThatShareANodeAskItLessAndLessOften(t *testing.T) {
	for name, reply := range map[string][]byte{"gives no birth": nil, "gives births from the future": said("NBIRTH", 0, 10, -60, -60)} {
		yards, asked := []*yard{newYard(metricSource + "m"), newYard(metricSource + "m")}, 0
		for step := range 6000 {
			y := yards[step%2]
			y.rebirths = 0
			if y.pass(100 * time.Millisecond); y.rebirths == 0 {
				continue
			} else if step >= 3000 {
				asked++
			}
			yards[1-step%2].tell(Received, append(publication("spBv1.0/g/NCMD/n", sparkplug.Rebirth(1)), reply...))
			y.tell(Received, reply)
		}
		if asked < 4 || asked > 6 {
			t.Errorf("a node that %s was asked %d times in the second 150 s", name, asked)
		}
	}
}

func TestNodeMayLeaveOutAliasZero(t *testing.T) {
	bare := func(name string, value uint64) []byte {
		return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(4, 2), whole(10, value))
	}
	for name, c := range map[string]struct {
		birth [][]byte
		want  string
	}{
		"it is the metric's": {[][]byte{bare("bdSeq", 1), bare("Node Control/Rebirth", 0), bare("m", 10), int16Metric("other", 1, 1)}, "20 of"},
		"it is another's":    {[][]byte{bare("a", 1), bare("b", 1), int16Metric("m", 1, 10)}, "10 of"},
		"it may be either's": {[][]byte{bare("a", 1), bare("m", 10), int16Metric("other", 1, 1)}, "did not declare"},
		"it is nobody's":     {[][]byte{bare("bdSeq", 1), int16Metric("m", 1, 10)}, "did not declare"},
		"the birth gives it": {[][]byte{bare("m", 10), int16Metric("other", 0, 1)}, "did not declare"},
	} {
		y := newYard(metricSource + "m")
		y.tell(Received, append(fromNode("NBIRTH", 0, c.birth...), fromNode("NDATA", 1, bare("", 20))...))
		if got := y.shown(metricSource + "m"); !strings.Contains(got, c.want) {
			t.Errorf("if %s, it gave %s, want %s", name, got, c.want)
		}
	}
}

func TestDataThatEndsASilenceSinceARequestMayFollowALostBirth(t *testing.T) {
	const text = metricSource + "m"
	for _, silence := range []time.Duration{2 * time.Second, 5 * time.Second} {
		y := newYard(text)
		y.tell(Received, slices.Concat(said("NBIRTH", 0, 10, 8, 8), uptime("NDATA", 1, 7), publication("spBv1.0/g/NCMD/n", sparkplug.Rebirth(1))))
		y.pass(silence)
		if y.tell(Received, uptime("NDATA", 2, 1)); y.shown(text) != "10 of 7s" {
			t.Errorf("after a silence of %v, it gave %s", silence, y.shown(text))
		}
		y.rebirths = 0
		y.pass(4 * time.Second)
		if y.tell(Received, uptime("NDATA", 3, 0)); y.rebirths == 0 || y.shown(text) != "10 of 0s" {
			t.Errorf("a node that then ignored %d more requests gave %s", y.rebirths, y.shown(text))
		}
	}
}

func TestLatenessCountsFromWhenAQueuedMessageWasMade(t *testing.T) {
	y := newYard(metricSource + "m")
	late := fromNode("NDATA", 2, sentAgo(5), int16Metric("m", 1, 30, stampedAgo(7)))
	y.tell(Received, slices.Concat(said("NBIRTH", 0, 10, 8, 8), uptime("NDATA", 1, 7, sentAgo(7)), late, uptime("NDATA", 3, 3, sentAgo(0))))
	if got := y.shown(metricSource + "m"); got != "30 of 5s" {
		t.Errorf("it gave %s", got)
	}
}

func TestEmptyBirthInABacklogIsAsOldAsTheRest(t *testing.T) {
	text := strings.Replace(metricSource, "?", "/d?", 1) + "m"
	y := newYard(text)
	y.tell(Received, append(uptime("NBIRTH", 0, 8), publication("spBv1.0/g/DBIRTH/n/d", whole(3, 1))...))
	if v := y.values[source.FedOf(text).Address()]; v.Age < 7*time.Second {
		t.Errorf("the next value would inherit the date of %+v", v)
	}
}

func TestNodeThatHasBeenSoundForAWhileIsSoonAskedTwice(t *testing.T) {
	y := newYard(metricSource + "m")
	y.pass(4 * time.Second)
	y.tell(Received, fromNode("NBIRTH", 0))
	y.pass(8 * time.Second)
	y.rebirths = 0
	y.tell(Received, fromNode("NDATA", 7))
	if y.pass(2 * time.Second); y.rebirths != 2 {
		t.Errorf("it was asked %d times", y.rebirths)
	}
}

func TestMetricWithNoNameOrAliasIsFoundByItsType(t *testing.T) {
	number := func(name string, value uint64) []byte {
		return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(4, 4), whole(11, value))
	}
	off := func(name string) []byte {
		return sized(2<<3|2, sized(1<<3|2, []byte(name)), whole(4, 11), whole(14, 0))
	}
	for name, c := range map[string]struct {
		birth [][]byte
		data  []byte
		want  string
	}{
		"a command's":     {[][]byte{off(sparkplug.RebirthName), number("m", 10)}, off(""), "did not declare"},
		"its own boolean": {[][]byte{off(sparkplug.RebirthName), off("m")}, off(""), "0 of"},
		"like its life's": {[][]byte{number("bdSeq", 3), number("m", 10)}, number("", 3), errMayBeControls.Error()},
		"its own":         {[][]byte{number("bdSeq", 3), off("Node Control/Reboot"), number("m", 10)}, number("", 20), "20 of"},
	} {
		y := newYard(metricSource + "m")
		y.tell(Received, append(fromNode("NBIRTH", 0, c.birth...), fromNode("NDATA", 1, c.data)...))
		if got := y.shown(metricSource + "m"); !strings.Contains(got, c.want) {
			t.Errorf("a value that is %s gave %s, want %s", name, got, c.want)
		}
	}
}

func TestBirthFromAnEarlierSubscriptionIsNotRenewed(t *testing.T) {
	y := newYard(metricSource + "m")
	y.Enrol(y.now, 0, []wire.Spec{{Source: "mqtt://b/t", Period: time.Second}})
	y.Tick(y.now)
	y.Enrol(y.now, 1, []wire.Spec{{Source: metricSource + "m", Period: time.Second}})
	y.tell(Received, fromNode("NBIRTH", 0, int16Metric("m", 1, 10)))
	y.pass(time.Second) // The next birth falls between the two subscriptions.
	if y.tell(Received, fromNode("NDATA", 1)); y.shown(metricSource+"m") != ErrNoBirth.Error() {
		t.Errorf("it gave %s", y.shown(metricSource+"m"))
	}
}

func TestHostsAreStaggeredAfterEachSharedRequest(t *testing.T) {
	b := births{random: rand.New(rand.NewPCG(1, 0)), needed: true}
	b.isDue(0, true)
	b.ask(0, noon)
	b.takeCommand(&message{payload: sparkplug.Rebirth(1)})
	if at := clock.Time(2 * time.Second); b.isDue(at, true) || !b.isDue(at.Add(longestStagger), true) {
		t.Errorf("its turn is at %v", b.turnAt.Sub(0))
	}
}

// The first data may be of the life before, in which its alias was another metric's.
func TestDataWithItsBirthsTimestampAwaitsALaterMessageInSequence(t *testing.T) {
	tied := func(seq uint64) []byte {
		return uptime("NDATA", seq, 2, sentAgo(2), int16Metric("", 1, 33, stampedAgo(2)))
	}
	for name, c := range map[string]struct {
		then []byte
		want string
	}{
		"nothing more":                {nil, errMayPrecede.Error()},
		"more with that timestamp":    {tied(2), errMayPrecede.Error()},
		"the true first data":         {uptime("NDATA", 1, 0, sentAgo(0)), errGap.Error()},
		"a later message in sequence": {uptime("NDATA", 2, 0, sentAgo(0)), "33 of 0s"},
		"another birth":               {said("NBIRTH", 0, 20, 0, 0), "20 of 0s"},
	} {
		y := newYard(metricSource + "m")
		y.tell(Received, slices.Concat(said("NBIRTH", 0, 10, 2, 2), tied(1), c.then))
		if got := y.shown(metricSource + "m"); got != c.want {
			t.Errorf("after %s, it gave %s, want %s", name, got, c.want)
		}
	}
}

// The lost birth may have given its alias to the sensor's metric.
func TestChangeOfAnyAliasWhileABirthMayBeLostTakesAllValuesBack(t *testing.T) {
	y := newYard(metricSource + "m")
	birth := uptime("NBIRTH", 0, 8, sentAgo(8), int16Metric("m", 1, 10, stampedAgo(8)), int16Metric("other", 2, 1, stampedAgo(8)))
	change := uptime("NDATA", 1, 2, sentAgo(2), int16Metric("", 2, 30, stampedAgo(2)))
	y.tell(Received, slices.Concat(birth, publication("spBv1.0/g/NCMD/n", sparkplug.Rebirth(1)), change))
	if got := y.shown(metricSource + "m"); got != errOwed.Error() {
		t.Errorf("it gave %s", got)
	}
}
