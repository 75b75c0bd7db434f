package mqtt

import (
	"strings"
	"testing"
)

func TestFieldGivesOnlyItsOwnGoodValue(t *testing.T) {
	const both, second = `{"l": [{"id": "a.1", "v": 1}, {"id": "a.2", "v": 2}]}`, `{"l": [{"id": "a.2", "v": 3}]}`
	for _, c := range []struct{ options, payloads, want string }{
		{"l.0.v", `{"l": [{"v": 0, "q": false}]}`, "is bad"},
		{"f.v", `{"f": {"v": 1, "Quality": "BadNoCommunication (0x80310000)"}}`, "is bad"},
		{"f.v", `{"f": {"v": 1}, "is_valid": 0}`, "is bad"},
		{"v", `{"v": 1, "StatusCode": {"Code": 2150694912}}`, "is bad"},
		{"v", `{"v": 1, "v_quality": 24}`, "good=192"},
		{"v", `{"v": 1, "v_quality": "good", "quality": "bad"}`, "is bad"},
		{"v", `{"v": 1, "Quality": "bad", "quality": "good"}`, "is bad"},
		{"v", `{"v": 1, "quality": {"code": 7, "validity": "invalid"}}`, "is bad"},
		{"v", `{"v": 1, "v_quality": "good", "quality": 192}|{"v": 2, "quality": 0}`, "good=192"},
		{"v&quality=c&good=192", `{"v": 1, "c": 0}`, "not good"},
		{"v&quality=c", `{"v": 1}`, "not good"},
		{"v&quality=c&good=192", `{"v": 1, "c": 192}`, "1 of"},
		{"v", `{"v": 0, "q": false}|{"v": 1, "q": true}`, "1 of"},
		{"v", `{"v": 1, "q": 0, "status": false, "w_quality": "bad", "w": {"q": false}}`, "1 of"},
		{"m.v", `{"m.v": 0, "m.v_quality": "Bad"}`, "is bad"},
		{"v.0", `{"v": [0, 0], "v_quality": "Bad"}`, "is bad"},
		{"v.1", `{"v": [1, 0], "quality": ["Good", "Bad"]}`, "is bad"},
		{"v.0", `{"v": [1, 0], "quality": ["Good", "Bad"]}`, "1 of"},
		{"f.v", `{"f": {"v": 0}, "f_quality": "Bad"}`, "is bad"},
		{"v&quality=validity", `{"v": 1, "validity": 1}`, "not good"},
		{"v&quality=validity", `{"v": 0, "validity": 0}`, "0 of"},
		{"v&quality=validity&good=1", `{"v": 1, "validity": 1}`, "1 of"},
		{"v&quality=quality.code&good=0", `{"v": 0, "quality": {"code": 0}}`, "0 of"},
		{"v&quality=v_quality&good=0", `{"v": 0, "v_quality": 0, "quality": 0}`, "0 of"},
		{"v&quality=v_online", `{"v": 1, "v_online": 0}`, "not good"},
		{"v&quality=q", `{"v": 1, "q": 24}`, "good=192"},
		{"v&quality=c&good=192", `{"v": 1, "c": 192, "online": false}`, "is bad"},
		{"v", `{"v": 1, "statusCode": "0x80310000"}`, "is bad"},
		{"v", `{"v": 1, "statusCode": "0x00000000"}`, "1 of"},
		{"v", `{"v": 1, "q": {"validity": 1}}`, "is bad"},
		{"v", `{"v": 1, "quality": {"code": 192, "validity": 1}}`, "is bad"},
		{"v", `{"v": 0, "quality": {"validity": 0}}`, "0 of"},
		{"[n=a].v&quality=[n=a].c&good=192", `[{"n": "a", "v": 1, "c": 192}, {"n": "a", "v": 0}]`, "not good"},
		{"[n=a].v&time=[n=a].t", `[{"n": "a", "v": 1, "t": 1799999999}, {"n": "a", "v": 2}]`, "lacks"},
		{"l[n=a].v&time=t\tin_order", `{"t": 1799999999, "l": [{"n": "a", "v": 1}, {"n": "a", "v": 2}]}`, "2 of 1s"},
		{"[n=a].v&time=[n=t].v\tin_order", `[{"n": "t", "v": 1799999999}, {"n": "a", "v": 1}, {"n": "a", "v": 2}]`, "2 of 1s"},
		{"[d=m].l[n=a].v&time=[d=m].t\tin_order", `[{"d": "m", "t": 1799999990, "l": [{"n": "a", "v": 1}, {"n": "a", "v": 2}]}, {"d": "m", "t": 1799999999}]`, "2 of 10s"},
		{"[d=m].v&time=[d=m].t", `[{"d": "m", "v": 1}, {"d": "m", "t": 1799999999}]`, "lacks"},
		{"v", `{"v": 1, "quality": null}`, "is bad"},
		{"v", `{"v": 1, "valid": null}`, "is bad"},
		{"v", `{"v": 1, "v_quality": ""}`, "is bad"},
		{"v&quality=c", `{"v": 1, "c": null}`, "not good"},
		{"v&quality=c&good=1", `{"v": 1, "c": 1, "quality": null}`, "1 of"},
		{"v", `{"v": 1, "q": null, "status": "", "StatusCode": null}`, "1 of"},
		{"online", `{"online": false}`, "0 of"},
		{"v&quality=none", `{"v": 1, "quality": "bad"}`, "1 of"},

		{"l.0.v", both + "|" + second + "|" + both, "[id=NAME]"},
		{"T-1.v", `{"T-1": {"Id": "a", "v": 1}}|{"T-1": {"Id": "b", "v": 2}}`, "[Id=NAME]"},
		{"v", `{"name": "a", "v": 1}|{"name": "b", "v": 2}`, "[name=NAME]"},
		{"f.v", `{"tags": {"id": "a"}, "f": {"v": 1}}|{"tags": {"id": "b"}, "f": {"v": 2}}`, "[tags.id=NAME]"},
		{"l[id=a].v", `{"device": "m1", "l": [{"id": "a", "v": 1}]}|{"device": "m2", "l": [{"id": "a", "v": 2}]}`, "[device=NAME]"},
		{"0.l[id=a].v", `[{"id": "m1", "l": [{"id": "a", "v": 1}]}]|[{"id": "m2", "l": [{"id": "a", "v": 2}]}]`, "[id=NAME]"},
		{"[name=a].v", `{"device": "m1", "name": "a", "v": 1}|{"device": "m2", "name": "a", "v": 2}`, "[device=NAME]"},
		{"[name=a].v", `[{"phase": "L1", "name": "a", "v": 1}, {"phase": "L2", "name": "a", "v": 2}]`, "[phase=NAME]"},
		{"[device=m1].l[id=a].v", `{"device": "m1", "l": [{"id": "a", "v": 1}]}|{"device": "m2", "l": [{"id": "a", "v": 2}]}`, "1 of"},
		{"[name=a].[phase=L1].v", `[{"phase": "L1", "name": "a", "v": 1}, {"phase": "L2", "name": "a", "v": 2}]`, "1 of"},
		{"l[id=a].v", `{"device": "m1", "l": [{"id": "a", "v": 1}]}|{"device": "m2", "l": [{"id": "b", "v": 2}]}`, "1 of"},
		{"l[n=a].v", `{"id": 1, "l": [{"id": 2, "n": "a", "v": 1}]}|{"id": 3, "l": [{"id": 4, "n": "a", "v": 2}]}`, "2 of"},
		{"v", `{"serial": 1, "mac": "A", "has_update": false, "v": 1}|{"serial": 2, "mac": "A", "has_update": false, "v": 2}`, "2 of"},
		{"v", `{"serial": 1, "mac": "A", "has_update": false, "v": 1}|{"serial": 2, "mac": "B", "has_update": false, "v": 2}`, "[mac=NAME]"},
		{"v", `{"serial": 1, "mac": "A", "v": 1}|{"serial": 2, "mac": "A", "v": 2}`, "[serial=NAME]"},
		{"l.1.v", both + "|" + second, "2 of"},
		{"l[id=a.1].v", both + "|" + second, "1 of"},
		{"l[id=a.2].v", both + "|" + second, "3 of"},
		{"l.0.v&names=ignore", both + "|" + second, "3 of"},
		{"[name=a].v", `{"name": "a", "v": 1}|{"name": "b", "v": 2}`, "1 of"},
		{"v", `{"id": 1, "meter": 7, "v": 1}|{"id": 2, "meter": 8, "v": 2}`, "2 of"},
		{"[n=a].v&time=[n=a].t", `[{"n": "a", "v": 2, "t": 1799999999}, {"n": "a", "v": 1, "t": 1799999998}]`, "2 of 1s"},

		{"v&time=t", `{"v": 1, "t": 1799999998}|{"v": null, "t": 1799999998}|{"v": 1, "t": 1799999998}`, "not a finite"},
		{"v&time=t", `{"v": 1, "t": 1799999998}|{"v": null, "t": 1799999999}|{"v": 2, "t": 1799999999}`, "2 of 1s"},
		{"v&time=t", `{"v": 2, "t": 1799999999}|{"v": 1, "t": 1799999999}`, "a doubt"},
		{"v&time=t", `{"v": 2, "t": 1799999999}|{"v": 1, "t": 1799999999}|{"v": 2, "t": 1799999999}`, "a doubt"},
		{"v&time=t", `{"v": 2, "t": 1799999999}|{"v": 2, "t": 1799999999}`, "2 of 1s"},
		{"v&time=t", `{"v": 2, "t": 1799999998}|{"v": 1, "t": 1799999998}|{"v": 3, "t": 1799999999}|{"v": 3, "t": 1799999999}`, "3 of 1s"},
		{"v&time=t\tin_order", `{"v": 2, "t": 1799999999}|{"v": 1, "t": 1799999999}`, "1 of 1s"},
		{"16.7.0.v", `{"16": {"7": 5}, "16.7.0": {"v": 1}}`, "1 of"},
		{"v&time=t", `{"v": 1, "t": "2027-01-15T08:59:00.000+0100"}`, "1 of 1m0s"},
		{"v&time=t", `{"v": 1, "t": "2027-01-15 08:59:00+01"}`, "1 of 1m0s"},
	} {
		text := "mqtt://b/t?json=" + c.options
		y := newYard(text)
		for payload := range strings.SplitSeq(c.payloads, "|") {
			y.tell(Received, publication("t", []byte(payload)))
		}
		if got := y.shown(text); !strings.Contains(got, c.want) {
			t.Errorf("with %s, %s gave %s, want %s", c.options, c.payloads, got, c.want)
		}
	}
}
