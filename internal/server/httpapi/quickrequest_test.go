package httpapi

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

var usualBodies = [][]byte{
	testtool.MustGet(json.Marshal(api.Request{Query: `count(v{a="1"} < 1)`, Accuracy: api.Within(10.025), DeadlineMs: 200, SpentMs: 40, AgeMs: 3, Client: "s"})),
	[]byte(`{"query": "sum(load) > 5", "accuracy": "0.5%", "deadline_ms": 1000}` + "\n"),
}

func compareWithOrdinaryDecoder(t *testing.T, body []byte) (taken bool) {
	t.Helper()
	got, taken := quickRequest(body)
	if !taken {
		return false
	}
	var want api.Request
	if err := rpc.DecodeJSON(body, &want); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%s gave %+v, and not %+v: %v", body, got, want, err)
	}
	return true
}

func TestQuickRequestAgreesWithTheOrdinaryDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, usual := range usualBodies {
		if !compareWithOrdinaryDecoder(t, usual) {
			t.Errorf("%s is left to the ordinary decoder", usual)
		}
		for range 50_000 {
			body := slices.Clone(usual)
			for range 1 + random.IntN(2) {
				at, from := random.IntN(len(body)), random.IntN(len(usual))
				body = slices.Replace(body, at, at+random.IntN(2), usual[from:from+random.IntN(2)]...)
			}
			compareWithOrdinaryDecoder(t, body)
		}
	}
}

func FuzzQuickRequest(f *testing.F) {
	for _, body := range usualBodies {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) { compareWithOrdinaryDecoder(t, body) })
}

func BenchmarkDecodingAQuery(b *testing.B) {
	b.Run("ordinary", func(b *testing.B) {
		for b.Loop() {
			testtool.Must(b, rpc.DecodeJSON(usualBodies[0], new(api.Request)))
		}
	})
	b.Run("quick", func(b *testing.B) {
		for b.Loop() {
			quickRequest(usualBodies[0])
		}
	})
}
