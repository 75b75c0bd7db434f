package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
)

// largeRefusal is what a lost partition brings.
func largeRefusal(stations int) []byte {
	r := usualAnswer
	r.Status, r.Reason, r.Unreachable, r.Reachable = Refusal, Unreachable, 5000, &Reachable{Sensors: 7, Low: 1e-7, High: 1e21, Verdict: No}
	r.BlockedStations = make([]BlockedStation, stations)
	for i := range r.BlockedStations {
		r.BlockedStations[i] = BlockedStation{Station: fmt.Sprint("Ålesund-", i), SilentMs: 2500}
	}
	for i := range MaxBlockers {
		r.Blockers = append(r.Blockers, fmt.Sprint("transformer-", 10_000+i))
		s := &r.BlockedStations[i/25]
		s.Sensors = append(s.Sensors, r.Blockers[i])
	}
	data, _ := r.MarshalJSON()
	return data
}

func everyKindOfField() []byte {
	r := usualAnswer
	r.Query, r.Reason, r.Verdict, r.InstantAgeMs, r.Blockers, r.OutOfRange, r.Skipped = "q", TooSlow, Unknown, 9, []string{"a", "b],"}, []string{"c"}, []string{"d"}
	r.BlockedStations = []BlockedStation{{"north", []string{"a"}, 10, "p"}, {Sensors: []string{}}, {}}
	r.Reachable = &Reachable{Sensors: 1, Low: -2.5e-9, High: 3e30, Verdict: Yes}
	r.Groups = []Group{{Value: "17", Status: Refusal, Verdict: Unknown, Low: 1, High: 2, Sensors: 3, Unreachable: 4, Reachable: r.Reachable}, {}}
	r.Listed, r.Explain = []Listed{{ID: "<\"å\u2028", Low: 5e-324, High: math.MaxFloat64, Labels: map[string]string{"a": "b"}}}, []Explanation{{Incarnation: math.MaxUint64, Seq: 7, Probed: true}}
	data, _ := r.MarshalJSON()
	return data
}

func readBothWays(t *testing.T, data []byte) {
	t.Helper()
	got, want := Reply{}, Reply{Low: math.Inf(-1), High: math.Inf(1)}
	err, wantErr := got.UnmarshalJSON(data), json.Unmarshal(data, (*plainReply)(&want))
	if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
		t.Fatalf("%q\ngives %+v, %v\nand not %+v, %v", data, got, err, want, wantErr)
	}
}

func TestReadingAgreesWithEncodingJSON(t *testing.T) {
	sound := everyKindOfField()
	for _, data := range [][]byte{sound, largeRefusal(MaxBlockers), []byte(`{"low":null,"high":null}`)} {
		readBothWays(t, data)
	}
	const marks = "{}[]\",:\\ \n-+.eE0019nul\xc3\xa5\xff"
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		from, mark := random.IntN(len(sound)), random.IntN(len(marks))
		until := min(len(sound), max(0, from+[]int{0, 1, 1, random.IntN(200) - 100}[random.IntN(4)]))
		readBothWays(t, fmt.Append(nil, string(sound[:from]), marks[mark:mark+random.IntN(2)], string(sound[until:])))
	}
}

func FuzzReading(f *testing.F) {
	f.Add(everyKindOfField())
	f.Add([]byte(`{"groups":[{"low":1}],"groups":[{"high":2}],"low":null,"blockers":["\u0041"],"version":18446744073709551615}`))
	f.Fuzz(func(t *testing.T, data []byte) { readBothWays(t, data) })
}

func BenchmarkReadingARefusal(b *testing.B) {
	data := largeRefusal(20)
	b.Run("ordinary", func(b *testing.B) {
		for b.Loop() {
			_ = json.Unmarshal(data, new(plainReply))
		}
	})
	b.Run("used", func(b *testing.B) {
		for b.Loop() {
			_ = new(Reply).UnmarshalJSON(data)
		}
	})
}

// The library that reads replies uses unsafe and pools. Earlier releases of it raced, and gave strings that shared their input.
func TestRepliesThatAreReadAtOnceShareNothing(t *testing.T) {
	var readers sync.WaitGroup
	for reader := range 16 {
		readers.Go(func() {
			var buffer []byte
			var got, want [20]Reply
			for i := range got {
				buffer = append(buffer[:0], bytes.ReplaceAll(everyKindOfField(), []byte(`"a"`), fmt.Appendf(nil, `"%d-%d"`, reader, i))...)
				if err := errors.Join(got[i].UnmarshalJSON(buffer), json.Unmarshal(buffer, (*plainReply)(&want[i]))); err != nil {
					t.Error(err)
				}
				clear(buffer)
			}
			if !reflect.DeepEqual(got, want) {
				t.Errorf("reader %d has %+v\nand not %+v", reader, got, want)
			}
		})
	}
	readers.Wait()
}
