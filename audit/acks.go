package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// An ack is a report that a station had acknowledged. Times are milliseconds from time zero.
type ack struct {
	reportID
	sample             int64
	sent, acknowledged float64
}

func (a *audit) openAcks(inventory string, paths []string) error {
	var order *grid
	err := withFile(inventory, func(r io.Reader) (err error) {
		order, err = readSensors(r)
		return err
	})
	for _, path := range paths {
		if err == nil {
			err = withFile(path, func(r io.Reader) error { return a.readAcks(r, order) })
		}
	}
	return err
}

// readAcks reads the 40-byte entries that internal/lab/sim/record describes.
func (a *audit) readAcks(r io.Reader, order *grid) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	const size = 40
	if len(data)%size != 0 {
		return errors.New("the file ends within an entry")
	}
	le := binary.LittleEndian
	for entry := range slices.Chunk(data, size) {
		index := int(le.Uint32(entry))
		if index >= len(order.sensors) || a.grid.byID[order.sensors[index].id] == nil {
			return fmt.Errorf("sensor number %d is not in the workload", index)
		}
		s := a.grid.byID[order.sensors[index].id]
		a.acks[s] = append(a.acks[s], ack{
			reportID: reportID{le.Uint64(entry[4:]), le.Uint32(entry[12:])}, sample: int64(le.Uint64(entry[16:])),
			sent: float64(int64(le.Uint64(entry[24:]))) / 1e6, acknowledged: float64(int64(le.Uint64(entry[32:]))) / 1e6,
		})
	}
	return nil
}

func (a *audit) checkAcknowledged(replies []*exchange) {
	used, matched := 0, 0
	for _, e := range replies {
		for _, x := range e.reply.Explain {
			if x.reportID == (reportID{}) || !e.reply.fromEvidence() {
				continue
			}
			acks := a.acks[a.grid.byID[x.Sensor]]
			if used++; slices.ContainsFunc(acks, func(k ack) bool { return k.reportID == x.reportID }) {
				matched++
			}
			if i := slices.IndexFunc(acks, func(k ack) bool { return x.before(k.reportID) && k.acknowledged+a.clockError < e.Sent }); i >= 0 {
				a.convict(stale, e, "%s is at %v, but %v was acknowledged at %.1f ms", x.Sensor, x.reportID, acks[i].reportID, acks[i].acknowledged)
				break
			}
		}
	}
	// Files of another run, or a wrong sensor order, would otherwise pass in silence.
	if used == 0 || matched < used*9/10 {
		a.convict(unproved, nil, "only %d of %d explained readings are in the stations' records", matched, used)
		return
	}
	var delays []float64
	for _, acks := range a.acks {
		for _, k := range acks {
			delays = append(delays, k.acknowledged-k.sent)
		}
	}
	slices.Sort(delays)
	a.note("acknowledgements: %d, %s; %d of %d explained readings found among them", len(delays), percentiles(delays), matched, used)
	if median := delays[len(delays)/2]; median > 100 {
		a.convict(slowAcks, nil, "the median is %.0f ms", median)
	}
}

// testLaterReports rules out the instants that are before an acknowledged report which a sensor's interval leaves out.
func (a *audit) testLaterReports(w *window, s *sensor, said span) {
	if s.onDemand || w.opens() >= w.Sent {
		return
	}
	for _, k := range a.acks[s] {
		taken := s.takenAt(k.sample)
		if taken > w.from && k.acknowledged+a.clockError < w.Sent && !said.covers(s.truth(taken), 0) {
			w.keep(func(i int) bool { return w.from+int64(i) >= taken-w.skew },
				func() string {
					return fmt.Sprintf("the explanation %v of %s, which reported %v at %d ms", said, s.id, s.truth(taken), taken)
				})
		}
	}
}
