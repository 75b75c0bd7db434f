package main

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/workload"
)

const (
	batchEvery = 50 * time.Millisecond
	// clockSeries has its own time, in seconds from zero, as its value.
	clockSeries = "feed_clock"
)

// feed writes each sample in the first batch after it was taken, with none of the field's delays.
func (d *database) feed(ctx context.Context, v *inventory.Inventory, truth []workload.Series, end time.Duration) error {
	header := http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	labels, next := make([][]byte, len(v.Sensors)), make([]int64, len(v.Sensors))
	for i, sensor := range v.Sensors {
		byName := map[string]string{"__name__": sensor.Quantity, "id": sensor.ID}
		for _, name := range v.LabelNames() {
			byName[name] = v.Label(int32(i), name)
		}
		labels[i] = encodeLabels(byName)
	}
	for at := time.Duration(0); at < end && d.sleepUntil(ctx, at); at += batchEvery {
		batch := appendSample(nil, encodeLabels(map[string]string{"__name__": clockSeries}), at.Seconds(), d.zero.Add(at))
		for i := range truth {
			for ; ; next[i]++ {
				taken := truth[i].Phase + time.Duration(next[i])*v.Sensors[i].Period
				if taken > at {
					break
				}
				batch = appendSample(batch, labels[i], truth[i].At(next[i]), d.zero.Add(taken))
			}
		}
		if _, err := d.post(ctx, "/api/v1/write", header, snappy.Encode(nil, batch)); err != nil {
			return err
		}
	}
	return nil
}

// The numbers below are those of the fields in Prometheus's WriteRequest, TimeSeries, Label and Sample.

func encodeLabels(byName map[string]string) (out []byte) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if value := byName[name]; value != "" {
			out = appendField(out, 1, appendField(appendField(nil, 1, []byte(name)), 2, []byte(value)))
		}
	}
	return out
}

func appendSample(out, labels []byte, value float64, at time.Time) []byte {
	sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(value))
	sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(at.UnixMilli()))
	return appendField(out, 1, appendField(slices.Clip(labels), 2, sample))
}

func appendField(out []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(out, number, protowire.BytesType), content)
}
