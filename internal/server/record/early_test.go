package record

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/lab/testtool"
)

func TestAFullBlockIsWrittenWithoutWaiting(t *testing.T) {
	compressor.EncodeAll([]byte{0}, nil) // Its first use makes a channel, which other tests share.
	synctest.Test(t, func(t *testing.T) {
		l, written := testtool.MustGet(Open(t.TempDir(), 1<<30)), 0
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx, func([]Record) {}, func(records []Record) { written += len(records) })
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
		l, noticed := testtool.MustGet(Open(t.TempDir(), 1<<30)), 0
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx, func(records []Record) {
			for i := range records {
				if noticed++; time.Since(time.UnixMilli(records[i].AtMs)) > writeEvery/10 {
					t.Errorf("record %d is noticed late", noticed)
				}
			}
		}, func([]Record) {})
		for range 150 {
			l.Add(&Record{AtMs: time.Now().UnixMilli()})
			time.Sleep(33 * time.Millisecond)
		}
		stop()
		if synctest.Wait(); noticed != 150 {
			t.Errorf("%d were noticed", noticed)
		}
	})
}
