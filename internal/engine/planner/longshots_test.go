package planner

import (
	"testing"

	"halden.example/bracket/api"
)

// The first meter is too slow for the deadline, but its signal is due just before the reply. Its station keeps that until it is asked.
func TestStationIsAskedAboutASlowSensorOnlyIfThatMayGiveAnAnswer(t *testing.T) {
	for _, text := range []string{"sum(load)", "min(load)"} {
		for other, status := range map[meter]api.Status{within(1): api.Answer, within(1).cut(2): api.Refusal} {
			b := newBench(t, within(1).away(1200*ms), other, within(1))
			b.runUntil(8990 * ms)
			b.stride = 100
			b.after(150*ms, func() { b.vouch(0); b.vouch(1); b.vouch(2) })
			b.send(9250*ms, request(text, 10, 500))
			if b.await().Status != status || (b.asked > 0) != (status == api.Answer) {
				t.Errorf("%s: got %+v after %d requests for vouches, want %s", text, b.replies[0], b.asked, status)
			}
		}
	}
}

func TestStationIsNotAskedAboutASignalThatItsVouchHasJustWaitedFor(t *testing.T) {
	b := newBench(t, within(1).cut(3), within(1))
	b.runUntil(2990 * ms)
	b.stride = 100
	b.after(80*ms, func() { b.vouch(0); b.vouch(1) })
	b.send(3010*ms, request("sum(load)", 10, 1000))
	if b.runUntil(3500 * ms); b.asked > 0 {
		t.Errorf("%d requests for vouches", b.asked)
	}
	if b.await(); b.asked == 0 {
		t.Error("it was given up without a request")
	}
}

// Their stations have waited for those signals for longer than a prompt sensor's would take.
func TestStationsAreNotAskedAgainAboutSeveralSignalsThatAreLongOverdue(t *testing.T) {
	b := newBench(t, within(1).cut(3), within(1).cut(3), within(1).cut(3), within(1))
	b.runUntil(2990 * ms)
	b.stride = 100
	b.after(140*ms, func() { b.vouch(0); b.vouch(1); b.vouch(2); b.vouch(3) })
	if b.send(3010*ms, request("min(load)", 10, 200)); b.await().Status != api.Refusal || b.asked > 0 {
		t.Errorf("got %s after %d requests for vouches", b.replies[0].Status, b.asked)
	}
}
