package record

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

var benchReplies = flag.Int("replies", 1_000_000, "how many replies BenchmarkSearch records")

// traffic is one server's 1,000 replies a second, in blocks as Run writes them. A standing question is always answered,
// and one caller comes every three minutes. With adHoc, every fifth query has a text of its own.
func traffic(adHoc bool) (nextBlock func() []Record) {
	pool, n := night(180_000), 0
	return func() []Record {
		block := pool[n%len(pool):][:1800]
		for i := range block {
			r := &block[i]
			r.AtMs, r.InstantMs = midnight+int64(n), midnight+int64(n)-(r.AtMs-r.InstantMs)
			switch n++; {
			case n%len(pool) == 7:
				r.Client = "visitor"
			case n%100 == 2:
				r.Question, r.Query = "overload", `max(load{site="east"})`
			case adHoc && n%5 == 0:
				r.Query = fmt.Sprintf(`count(load{feeder="%d"} > %d)`, n%160, n)
			}
		}
		return block
	}
}

func BenchmarkSearch(b *testing.B) {
	for _, adHoc := range []bool{false, true} {
		b.Run(fmt.Sprint("adHoc=", adHoc), func(b *testing.B) {
			l, next := testtool.MustGet(Open(b.TempDir(), 2<<30)), traffic(adHoc)
			var block []Record
			for range *benchReplies / 1800 {
				block = append(block[:0], next()...)
				testtool.MustGet(l.store(block))
			}
			testtool.Must(b, l.closeSegment())
			b.Logf("%d segments, the first of %d bytes with a summary of %d", len(l.segments), l.segments[0].bytes, l.segments[0].summaryBytes)
			for _, search := range []struct {
				name string
				Filter
			}{
				{"newest", Filter{}},
				{"absent caller", Filter{Client: "nobody"}},
				{"absent text", Filter{Question: `feeder="999"`}},
				{"never refused", Filter{Question: "overload", Status: api.Refusal}},
				{"rare caller", Filter{Client: "visitor"}},
			} {
				search.UntilMs = math.MaxInt64
				b.Run(search.name, func(b *testing.B) {
					for b.Loop() {
						l.Search(b.Context(), search.Filter, 100)
					}
				})
			}
			b.Run("rankings", func(b *testing.B) {
				for b.Loop() {
					l.Since(b.Context(), 0)
				}
			})
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					testtool.MustGet(Open(l.dir, l.maxBytes))
				}
			})
		})
	}
}

func BenchmarkStore(b *testing.B) {
	for _, adHoc := range []bool{false, true} {
		b.Run(fmt.Sprint("adHoc=", adHoc), func(b *testing.B) {
			l, next := testtool.MustGet(Open(b.TempDir(), 2<<30)), traffic(adHoc)
			for b.Loop() {
				testtool.MustGet(l.store(slices.Clone(next())))
			}
		})
	}
}
