package planner

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/breach"
)

// Such a read stands for only half a period.
func TestDeviceThatBrokeItsRateIsReadAgainOnceItsReadHasLapsed(t *testing.T) {
	for query, want := range map[string]api.Status{"sum(load) > 50": api.Answer, "sum(load)": api.Refusal} {
		b := newBench(t, meter{value: 70, live: true, rate: 0.05})
		row := new(b.store.Inventory.At(0))
		b.store.TakeLogged(b.now, []breach.Breach{{Key: breach.KeyOf(row), Rate: new(breach.RateOf(row))}})
		for at := 2 * time.Second; at < 10*time.Second; at += 370 * ms {
			b.send(at, request(query, 0, 5000))
			if reply := b.await(); reply.Status != want || reply.High-reply.Low > 1 {
				t.Fatalf("%s at %v: got %+v", query, at, reply)
			}
		}
	}
}

func TestDeviceThatWasReadLatelyIsReadAgainForAVerdict(t *testing.T) {
	for _, after := range []time.Duration{400 * ms, 800 * ms} {
		for _, deadlineMs := range []int{150, 5000} {
			b := newBench(t, meter{value: 70, live: true, rate: 5})
			b.expect(3*time.Second, request("sum(load) > 64", 0, deadlineMs), api.Answer, 0)
			b.expect(3*time.Second+after, request("sum(load) > 64", 0, deadlineMs), api.Answer, 0)
		}
	}
}

func TestHopelessQuestionsCostFewReads(t *testing.T) {
	for query, most := range map[string]int{"sum(load)": 11, "sum(load) > 70": 21} {
		b, reads := newBench(t, meter{value: 70, live: true, rate: 5}), 0
		for at := 2 * time.Second; at < 12*time.Second; at += 100 * ms {
			b.send(at, request(query, 0, 500))
			b.await()
			reads += len(b.probed)
		}
		if reads > most {
			t.Errorf("%s cost %d reads in ten periods", query, reads)
		}
	}
}
