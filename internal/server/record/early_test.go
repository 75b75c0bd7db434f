package record

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// seeing is an Accountant that looks at each block as it ends.
type seeing func([]Record)

func (s seeing) Early(records []Record) { s(records) }

func (s seeing) Close(records []Record) func([]Record) {
	s(records)
	return func([]Record) {}
}

func TestAFullBlockIsWrittenWithoutWaiting(t *testing.T) {
	compressor.EncodeAll([]byte{0}, nil) // Its first use makes a channel, which other tests share.
	synctest.Test(t, func(t *testing.T) {
		l, written := testtool.MustGet(Open(t.TempDir(), 1<<30)), 0
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx, seeing(func(records []Record) { written += len(records) }))
		r := new(Record)
		full := blockBytes / r.bytes()
		for range full - 1 {
			l.Add(r)
		}
		synctest.Wait()
		before := written
		l.Add(r)
		if synctest.Wait(); before != 0 || written != full {
			t.Errorf("%d records were written before the block was full, and %d of %d after", before, written, full)
		}
		stop()
		synctest.Wait()
	})
}

func TestEachRecordIsNoticedOnceAndLongBeforeItIsWritten(t *testing.T) {
	compressor.EncodeAll([]byte{0}, nil)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(777 * time.Millisecond)
		l, noticed := testtool.MustGet(Open(t.TempDir(), 1<<30)), int64(0)
		waiting := func() []Record {
			v, _ := l.view(t.Context(), false, func(*Record) bool { return true })
			return v.waiting
		}
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx, seeing(func(records []Record) {
			for i := range records {
				if noticed++; records[i].SampleAgeMs != noticed {
					t.Errorf("record %d is noticed in place of %d", records[i].SampleAgeMs, noticed)
				}
			}
			if ctx.Err() != nil {
				return
			}
			if now := time.Now(); !now.Truncate(closeEvery).Equal(now) {
				t.Errorf("a block ends at %v, when other servers' do not", now)
			}
			first := records[0].SampleAgeMs
			time.AfterFunc(hearing-time.Millisecond, func() {
				if ctx.Err() == nil && waiting()[0].SampleAgeMs != first {
					t.Error("a block is written before the others can have been heard")
				}
			})
		}))
		for i := range int64(150) {
			l.Add(&Record{Reply: Reply{SampleAgeMs: i + 1}, AtMs: time.Now().UnixMilli()})
			if age := time.Since(time.UnixMilli(waiting()[0].AtMs)); age > 2*time.Second {
				t.Errorf("a record has waited for %v", age)
			}
			time.Sleep(33 * time.Millisecond)
		}
		stop()
		if synctest.Wait(); noticed != 150 || len(waiting()) > 0 {
			t.Errorf("%d were noticed, and %d are not written", noticed, len(waiting()))
		}
	})
}
