package sim

import "time"

// Totals is what a field has cost and carried since it started.
type Totals struct {
	SensorCost  float64 `json:"sensor_cost"`
	StationCost float64 `json:"station_cost"`
	// ByQuantity divides SensorCost.
	ByQuantity map[string]float64 `json:"sensor_cost_by_quantity"`

	// Probes, Pushes and Retries are the contacts. A retry is a report that a station sent again.
	Probes  uint64 `json:"probes"`
	Pushes  uint64 `json:"pushes"`
	Retries uint64 `json:"retries"`
	// Vouches, BareFrames and BareOrders make up StationCost. The last two are exchanges without a contact.
	Vouches    uint64 `json:"vouches"`
	BareFrames uint64 `json:"bare_frames"`
	BareOrders uint64 `json:"bare_orders"`
	// DoubleProbes reached a sensor that had already been probed for the same sample.
	DoubleProbes uint64 `json:"double_probes"`
	Signals      uint64 `json:"signals"`
	// Bytes is the links' messages, both ways. Over real sockets it is all that those carry, which adds TLS.
	Bytes uint64 `json:"bytes"`
	// Messages counts those. Under TLS each takes RecordBytes more, unless several leave at once.
	Messages uint64 `json:"messages"`
	// Datagrams is those of the sensor link, both ways. Their bytes are without headers or DTLS.
	Datagrams     uint64 `json:"datagrams,omitempty"`
	DatagramBytes uint64 `json:"datagram_bytes,omitempty"`
	// Behind is the mean of a part's field processes. It is zero in virtual time.
	Behind Behind `json:"behind_ns"`
}

// RecordBytes is what TLS 1.3 adds to each write.
const RecordBytes = 22

// Lags are the steps by which a field's own lateness is measured.
var Lags = [...]time.Duration{5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 50 * time.Millisecond}

// Behind is for how long a field had work that was overdue by more than each of Lags.
type Behind [len(Lags)]time.Duration

// Add notes that the field has caught up, that long after its oldest work fell due.
func (b *Behind) Add(lag time.Duration) {
	for i := range b {
		b[i] += max(0, lag-Lags[i])
	}
}

// Reading is one part's totals at one time, counted from the workload's start.
type Reading struct {
	At     time.Duration `json:"at_ns"`
	Totals *Totals       `json:"totals"`
	Milestones
}

// Add adds the totals of another part of the field.
func (t *Totals) Add(u Totals) { t.combine(u, 1) }

// Since returns what has been spent after an earlier reading of the same field.
func (t Totals) Since(earlier Totals) Totals {
	var spent Totals
	spent.Add(t)
	spent.combine(earlier, -1)
	return spent
}

func (t *Totals) combine(u Totals, sign int) {
	t.SensorCost += float64(sign) * u.SensorCost
	t.StationCost += float64(sign) * u.StationCost
	if t.ByQuantity == nil {
		t.ByQuantity = map[string]float64{}
	}
	for quantity, cost := range u.ByQuantity {
		t.ByQuantity[quantity] += float64(sign) * cost
	}
	for i := range t.Behind {
		t.Behind[i] += time.Duration(sign) * u.Behind[i]
	}
	others := u.counts()
	for i, count := range t.counts() {
		*count += uint64(sign) * *others[i]
	}
}

func (t *Totals) counts() []*uint64 {
	return []*uint64{&t.Probes, &t.Pushes, &t.Retries, &t.Vouches, &t.BareFrames, &t.BareOrders, &t.DoubleProbes, &t.Signals, &t.Bytes, &t.Messages, &t.Datagrams, &t.DatagramBytes}
}

// FieldCost is the figure that policies are compared by.
func (t *Totals) FieldCost() float64 { return t.SensorCost + t.StationCost }
