package record

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/summary"
	"halden.example/bracket/internal/testkit/testtool"
)

var benchRounds = flag.Int("rounds", 3600, "how many rounds of 1,000 groups BenchmarkSummary records")

func BenchmarkSummary(b *testing.B) {
	l, random := testtool.MustGet(Open(b.TempDir(), 2<<30)), rand.New(rand.NewPCG(1, 1))
	for round := int64(0); round < int64(*benchRounds); round += 2 {
		block := make([]Record, 2)
		for i := range block {
			block[i] = Record{Question: "feeders", AtMs: midnight + 1000*(round+int64(i))}
			for group := range 1000 {
				low := 1000 * random.Float64()
				block[i].Groups = append(block[i].Groups, api.Group{Value: fmt.Sprint(group), Status: api.Answer, Low: low, High: low + random.Float64(), Sensors: 100})
			}
		}
		testtool.MustGet(l.store(block))
	}
	b.Logf("%d segments, the first of %d bytes", len(l.segments), l.segments[0].bytes)
	subject := summary.Subject{UntilMs: math.MaxInt64}
	for b.Loop() {
		var fold summary.Fold
		l.Each(b.Context(), Filter{Standing: "feeders", UntilMs: math.MaxInt64}, func(r *Record) { fold.Add(&subject, new(r.Standing()), (*api.Reply)(&r.Reply), r.AtMs) })
		if fold.Replies < *benchRounds {
			b.Fatalf("it found %d replies", fold.Replies)
		}
	}
}
