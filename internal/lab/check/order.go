package check

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/api"
)

// ordered reports whether promises 3 and 4 cover the reply. One that is refused for overload
// before it reaches any evidence has no version, and stands at physical limits.
func (r *Record) ordered() bool {
	return r.bounded() && r.Reply.Reason != api.NoQuorum && (r.Reply.Reason != api.Overloaded || r.Reply.Version != 0)
}

// view is replies whose times can be compared, to within a margin.
type view struct {
	holds  func(*trial) bool
	margin time.Duration
}

// views has an exact one for each sender, and then one of all senders together.
func (j *judge) views() (views []view) {
	seen := map[int]bool{}
	for i := range j.Records {
		if sender := j.Records[i].Sender; !seen[sender] {
			seen[sender] = true
			views = append(views, view{holds: func(t *trial) bool { return t.Sender == sender }})
		}
	}
	if len(views) > 1 {
		views = append(views, view{func(*trial) bool { return true }, j.ClockError})
	}
	return views
}

// replay visits the chosen trials in order of sending. Before each it calls heard for those received by then.
func (j *judge) replay(v view, chosen func(*trial) bool, heard, sent func(*trial)) {
	var bySending []*trial
	for i := range j.trials {
		if t := &j.trials[i]; t.ordered() && v.holds(t) && chosen(t) {
			bySending = append(bySending, t)
		}
	}
	type receipt struct {
		at    time.Duration
		trial *trial
	}
	receipts := make([]receipt, len(bySending))
	for i, t := range bySending {
		receipts[i] = receipt{t.Received + v.margin, t}
	}
	slices.SortFunc(receipts, func(a, b receipt) int { return cmp.Compare(a.at, b.at) })
	for _, t := range bySending {
		for ; len(receipts) > 0 && receipts[0].at < t.Sent; receipts = receipts[1:] {
			heard(receipts[0].trial)
		}
		sent(t)
	}
}

func (j *judge) judgeVersions(v view) {
	var newest *trial
	j.replay(v, func(*trial) bool { return true },
		func(t *trial) {
			if newest == nil || t.Reply.Version > newest.Reply.Version {
				newest = t
			}
		},
		func(t *trial) {
			if newest != nil && t.Reply.Version < newest.Reply.Version {
				j.offences.add(t, backwards, "version %d had been received at %v", newest.Reply.Version, newest.Received)
			}
		})
}

// report is a sensor's report, and when it became known.
type report struct {
	incarnation uint64
	seq         uint32
	at          time.Duration
}

func (r report) olderThan(other report) bool {
	return cmp.Or(cmp.Compare(r.incarnation, other.incarnation), cmp.Compare(r.seq, other.seq)) < 0
}

// newestReports holds the newest report of each sensor.
type newestReports []report

func (n newestReports) note(sensor int32, r report) {
	if n[sensor].olderThan(r) {
		n[sensor] = r
	}
}

// judgeReadings compares the reports that explained replies used with those acknowledged, or seen in a reply, before.
func (j *judge) judgeReadings(v view) {
	acks := slices.Clone(j.Acks)
	slices.SortFunc(acks, func(a, b Ack) int { return cmp.Compare(a.At, b.At) })
	acknowledged, seen := make(newestReports, j.Inventory.Len()), make(newestReports, j.Inventory.Len())
	history := make([][]Ack, j.Inventory.Len())
	j.replay(v, func(t *trial) bool { return len(t.Reply.Explain) > 0 },
		func(t *trial) { j.eachReport(t, seen.note) },
		func(t *trial) {
			for ; len(acks) > 0 && acks[0].At+j.ClockError < t.Sent; acks = acks[1:] {
				if a := acks[0]; acknowledged[a.Sensor].olderThan(report{a.Incarnation, a.Seq, a.At}) {
					acknowledged[a.Sensor], history[a.Sensor] = report{a.Incarnation, a.Seq, a.At}, append(history[a.Sensor], a)
				}
			}
			j.compareReports(t, acknowledged, stale, "acknowledged")
			j.judgeLater(t, history)
			j.compareReports(t, seen, backwards, "received in a reply")
		})
}

func (j *judge) compareReports(t *trial, newest newestReports, c charge, how string) {
	j.eachReport(t, func(sensor int32, used report) {
		if n := newest[sensor]; used.olderThan(n) {
			j.offences.add(t, c, "it used report %d.%d of %s, but %d.%d had been %s at %v",
				used.incarnation, used.seq, j.Inventory.List()[sensor].ID, n.incarnation, n.seq, how, n.at)
		}
	})
}

// eachReport visits the reports that a reply used. A sensor that stands at its limits uses none.
func (j *judge) eachReport(t *trial, visit func(sensor int32, r report)) {
	for i := range t.Reply.Explain {
		e := &t.Reply.Explain[i]
		sensor, known := j.Inventory.Find(e.Sensor)
		if !known || j.edited(sensor, t.Received) {
			continue
		}
		if limits := j.Inventory.List()[sensor].Limits; e.Low > limits.Lo || e.High < limits.Hi {
			visit(sensor, report{incarnation: e.Incarnation, seq: e.Seq, at: t.Received})
		}
	}
}
