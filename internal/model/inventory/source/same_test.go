package source

import "testing"

func TestOnlyAnotherPlaceOrDecodingIsAnotherValue(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	for _, c := range []struct {
		was, is string
		same    bool
	}{
		{meter, "modbus://gw/holding/1?masters=one&type=int16&heartbeat=holding/99", true},
		{"feed://k", "feed://k?heartbeat_ms=9000", true},
		{"mqtt://b/t?json=values.0.v", "mqtt://b/t?json=values[id=T1].v&time=at", true},
		{"mqtt://b/t?json=values.0.v", "mqtt://b/t?json=values.1.v", false},
		{"mqtt://b/t?json=t1", "mqtt://b/t?json=t2", false},
		{meter, meter + "&unit=7", false},
		{meter, meter + "&scale=2", false},
		{meter, "modbus://gw/holding/2?type=int16", false},
		{"", meter, false},
	} {
		if SameValue(c.was, c.is) != c.same {
			t.Errorf("from %s to %s, want %t", c.was, c.is, c.same)
		}
	}
}
