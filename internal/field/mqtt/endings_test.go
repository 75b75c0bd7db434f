package mqtt

import (
	"io"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
)

// Each shape has a good message, others that say the meter is bad, and others that say nothing of it. $T is a timestamp.
var shapes = []struct{ options, time, good, bad, others string }{
	{
		"v", "t", `{"v": 5, "t": $T}`,
		`{"v": null, "t": $T}|{"v": "offline", "t": $T}|{"v": 5, "quality": "bad", "t": $T}|{"quality": "bad", "t": $T}|{"quality": "bad"}|{"online": false}|` +
			`{"v_valid": 0, "t": $T}|{"quality": 0}|{"status": "fault"}|{"online": "no"}|offline|` +
			`{"quality": "bad", "errno": 5, "rssi": -110, "reason": "lost"}|{"value": null, "quality": "bad"}|{"quality": 0, "ts": 5, "error_code": 7}|` +
			`{"w": null, "online": false}|{"w": null, "status": "fault"}|{"w": null, "v_quality": "bad"}|{"w": 1, "v_quality": 0}|{"v": 5, "status": "FAILED_TO_READ"}`,
		`{"w": 1, "t": $T}|{"online": true}|{"w": null, "w_quality": "bad"}|{"w": {"q": false}}|` +
			`{"w": null, "quality": "bad", "t": $T}|{"rssi": -60, "quality": 78, "t": $T}|{"status": "failover"}|{"status": "fault-free"}`,
	},
	{"v", "t", `{"v": 5, "w": 1, "t": $T}`, `{"w": null, "quality": "bad", "t": $T}|{"w": 1, "quality": 0}`, `{"x": null, "valid": false}`},
	{"v&quality=vq&good=1", "t", `{"v": 5, "vq": 1, "t": $T}`, `{"w": null, "vq": 0}`, `{"w": null, "wq": 0}`},
	{
		"d[n=a].v", "t", `{"d": {"n": "a", "v": 5}, "t": $T}`,
		`{"d": {"n": "a"}, "quality": "bad"}|{"d": {"n": "", "v": 0}, "quality": "bad"}|{"d": {}, "quality": "bad"}|{"d": {"n": "b"}, "connected": false}`,
		`{"d": {"n": "b", "v": 0}, "quality": "bad", "t": $T}|{"d": {"n": "b", "v": 0}, "quality": 0}`,
	},
	{"v&quality=c&good=192", "t", `{"v": 5, "c": 192, "t": $T}`, `{"c": 24, "t": $T}|{"c": 24}|{"connected": 0}|{"c": 24, "event": "lost"}`, `{"w": null, "c": 24}|{"w": 1, "t": $T}|{"w": 1, "c": 192, "quality": 3}`},
	{"v&quality=none", "t", `{"v": 5, "t": $T}`, `{"v": null, "t": $T}`, `{"quality": "bad", "t": $T}`},
	{
		"L.Value", "L.T", `{"L": {"Value": 5, "T": $T}}`,
		`{"L": {"StatusCode": {"Code": 2150694912}, "T": $T}}|{"L": null}|{"L": "offline"}|{"L_quality": "bad"}|{"status": "offline"}`,
		`{"M": {"StatusCode": {"Code": 2150694912}, "T": $T}}`,
	},
	{
		"l[id=a.1].v", "l[id=a.1].t", `{"l": [{"id": "a.1", "v": 5, "t": $T}]}`,
		`{"l": [{"id": "a.1", "q": false, "t": $T}]}|{"l": [{"id": "a.1", "v": null, "t": $T}]}|{"l": [], "online": false}|{"l": {"id": "b"}, "online": false}|{"online": false}`,
		`{"l": [{"id": "b", "q": false, "t": $T}]}|{"l": {"id": "b", "q": false}}|{"l": [{"id": "b", "v": 0}], "quality": ["bad"]}`,
	},
	{
		"l[id=a].v&quality=l[id=a].c&good=1", "t", `{"t": $T, "l": [{"id": "a", "v": 5, "c": 1}]}`,
		`{"t": $T, "l": [{"id": "b", "c": 1}, {"id": "a", "c": 0}]}`, `{"t": $T, "l": [{"id": "b", "c": 0}]}`,
	},
	{
		"[name=a].v&quality=c&good=1", "t", `{"name": "a", "v": 5, "c": 1, "t": $T}`,
		`{"name": "a", "c": 0, "t": $T}|{"name": "a", "online": false}|{"online": false, "t": $T}`, `{"name": "b", "c": 0, "online": false, "t": $T}`,
	},
	{
		"[name=a].[phase=1].v", "[name=a].[phase=1].t", `[{"name": "a", "phase": 1, "v": 5, "t": $T}]`,
		`[{"name": "a", "phase": 1, "valid": false, "t": $T}]|[{"name": "a", "online": false}]`, `[{"name": "a", "phase": 2, "valid": false}]`,
	},
}

func (y *yard) hear(payload, stamp string) {
	y.tell(Received, publication("t", []byte(strings.ReplaceAll(payload, "$T", stamp))))
}

// A last will is stamped when its device connects, and so before every value.
func TestWordThatAMeterIsBadCountsWithAnyValueAndStamp(t *testing.T) {
	for _, c := range shapes {
		undated, dated := "mqtt://b/t?json="+c.options, "mqtt://b/t?json="+c.options+"&time="+c.time
		for text, payloads := range map[string]string{undated: c.bad, dated: c.bad, undated + partial: c.bad + "|" + c.others, dated + partial: c.bad + "|" + c.others} {
			for _, stamp := range []string{"1799999000", "1799999997", "1799999998"} {
				for payload := range strings.SplitSeq(payloads, "|") {
					y := newYard(text)
					y.hear(c.good, "1799999997")
					y.hear(payload, stamp)
					if stands := strings.HasPrefix(y.shown(text), "5 of"); stands != strings.Contains("|"+c.others+"|", "|"+payload+"|") {
						t.Errorf("%s has %q after %s, stamped %s", text, y.shown(text), payload, stamp)
					}
					if y.hear(c.good, "1799999999"); !strings.HasPrefix(y.shown(text), "5 of") {
						t.Errorf("%s did not come back after %s, stamped %s: %s", text, payload, stamp, y.shown(text))
					}
				}
			}
		}
	}
}

func TestMarkBesideAnotherSensorsValueIsThatSensors(t *testing.T) {
	const load, temp, errno = "mqtt://b/t?json=v" + partial, "mqtt://b/t?json=w", "mqtt://b/t?json=errno"
	y := newYard(load, temp, errno)
	for _, payload := range []string{`{"v": 5}`, `{"w": 1}`, `{"w": 0, "quality": "bad"}`} {
		y.hear(payload, "")
	}
	if !strings.HasPrefix(y.shown(load), "5 of") || !strings.Contains(y.shown(temp), "is bad") {
		t.Errorf("they have %s and %s", y.shown(load), y.shown(temp))
	}
	if y.hear(`{"errno": 7, "quality": "bad"}`, ""); !strings.Contains(y.shown(load), "is bad") {
		t.Errorf("beside the reason for a bad mark, it has %s", y.shown(load))
	}
}

func TestBadHistoryBesideANewerValueIsNoLastWill(t *testing.T) {
	const text = "mqtt://b/t?json=[n=a].v&time=[n=a].t"
	for _, older := range []string{`{"n": "a", "v": null, "t": 1799999990}`, `{"n": "a", "q": false, "t": 1799999990}`} {
		y := newYard(text)
		if y.hear(`[{"n": "a", "v": 5, "t": $T}, `+older+`]`, "1799999999"); y.shown(text) != "5 of 1s" {
			t.Errorf("beside %s, it has %s", older, y.shown(text))
		}
	}
}

func TestNewerBadEntryWithNoValueOutweighsItsHistory(t *testing.T) {
	const text = "mqtt://b/t?json=[n=a].v&time=[n=a].t"
	y := newYard(text)
	if y.hear(`[{"n": "a", "v": 5, "t": 1799999990}, {"n": "a", "q": false, "t": $T}]`, "1799999999"); !strings.Contains(y.shown(text), "is bad") {
		t.Errorf("it has %s", y.shown(text))
	}
}

func TestValueEndsWithItsConnectionAndReturnsWithTheNextMessage(t *testing.T) {
	for _, text := range []string{"mqtt://b/t?json=v&heartbeat_ms=60000", "mqtt://b/t?json=v&time=t&heartbeat_ms=60000"} {
		y := newYard(text)
		y.hear(shapes[0].good, "1799999997")
		y.Take(y.now, &Event{Kind: Closed, Connection: y.connection, Err: io.EOF})
		if y.pass(5 * time.Second); !strings.Contains(y.shown(text), "was lost") {
			t.Errorf("%s has %s, although a change may have been missed", text, y.shown(text))
		}
		if y.hear(shapes[0].good, "1799999999"); !strings.HasPrefix(y.shown(text), "5 of") {
			t.Errorf("%s did not come back: %s", text, y.shown(text))
		}
	}
}

func TestSparkplugMetricEndsInTheSameWays(t *testing.T) {
	const text = metricSource + "m"
	bad := sized(9<<3|2, sized(1<<3|2, []byte("Quality")), sized(2<<3|2, whole(3, 0)))
	longAgo := whole(3, uint64(noon.UnixMilli()-60_000))
	valueless := func(fields ...[]byte) []byte {
		return fromNode("NDATA", 1, sentAgo(0), sized(2<<3|2, append(fields, whole(2, 1))...))
	}
	for name, message := range map[string][]byte{
		"a bad quality with no value":   valueless(bad),
		"one that is stamped long ago":  valueless(bad, longAgo),
		"no value and no mark":          valueless(),
		"a will that is stamped before": fromNode("NDEATH", 0, sentAgo(60)),
		"a lost connection":             {0xf0, 0},
	} {
		y := newYard(text)
		if y.tell(Received, said("NBIRTH", 0, 10, 1, 1)); !strings.HasPrefix(y.shown(text), "10 of") {
			t.Fatalf("its birth gave %s", y.shown(text))
		}
		if y.tell(Received, message); y.values[source.FedOf(text).Address()].Bad == "" {
			t.Errorf("after %s, it has %s", name, y.shown(text))
		}
	}
}

func TestValueEndsIfItsSubscriptionIsRefused(t *testing.T) {
	const steady, slow = "mqtt://b/t?json=v&time=t&heartbeat_ms=60000", "mqtt://b/t?json=w"
	y := newYard(steady, slow)
	y.pass(10 * time.Second)
	y.refusing = true
	y.hear(`{"v": 5, "w": 1, "t": $T}`, "1799999999") // After such a silence, the station subscribes again to see what is retained.
	if y.pass(time.Second); y.shown(steady) != errRefused.Error() {
		t.Errorf("it has %s", y.shown(steady))
	}
}
