package bench

import (
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/lab/timing"
	"halden.example/bracket/internal/lab/workload"
)

// toleratedLagMs is how late the sender may be with one query in a hundred, and still have applied the load.
const toleratedLagMs = 100

// Report is a run's judgement and figures. Rates and reply times leave out the warm-up.
type Report struct {
	*check.Result
	// Notes are outages that nobody ordered. They excuse no refusal.
	Notes []string `json:"notes,omitempty"`
	// Flaws are faults of the run itself. Any makes it invalid.
	Flaws        []string `json:"flaws"`
	Sensors      int      `json:"sensors"`
	MeasuredS    float64  `json:"measured_s"`
	Acknowledged int      `json:"acknowledged_reports"`
	// AnswerShare is the share of queries after the warm-up that were answered.
	AnswerShare      float64            `json:"answer_share"`
	RefusalsByReason map[api.Reason]int `json:"refusals_by_reason"`
	// AtLimits counts the refusals that a server made from physical limits alone.
	AtLimits int `json:"refusals_at_limits"`
	Percentiles
	ByDeadline []DeadlineTimes `json:"by_deadline"`
	Seconds    []Second        `json:"replies_by_second"`
	// LeastSpareMs is how near any reply came to its deadline, the warm-up included. It is negative if one was late.
	LeastSpareMs float64     `json:"least_spare_ms"`
	SendLag      Percentiles `json:"send_lag"`
	// FieldLag says how far the simulated field fell behind its own timetable, the warm-up apart.
	FieldLag []Lag `json:"field_lag"`
	// LongestFreezeMs is absent if there was no witness.
	LongestFreezeMs *float64 `json:"longest_freeze_ms,omitempty"`
	Costs
	ServerLoad
	// Lab is what the simulated field and the sender used, in that order, if they share a machine with the servers.
	Lab    []ServerUse   `json:"lab"`
	Faults []FaultEffect `json:"server_faults"`
	// Hosts are those of a run on separate machines.
	Hosts []hostlog.Machine `json:"hosts,omitempty"`
	// Time says where the time of such a run went.
	Time *timing.Table `json:"time,omitempty"`
}

// Judgement is what, besides a recording, a report is made from.
type Judgement struct {
	Workload *workload.Workload
	// Struck are the faults that were injected into servers, or into the field from outside.
	// They replace the workload's faults of servers.
	Struck []workload.Fault
	// Records and Totals are the files that the field's processes wrote. Totals replace the recording's readings.
	Records, Totals  []string
	Elsewhere        []check.Record
	ClockError, Skew time.Duration
	// The rest come from the logs of a run on separate machines.
	Logs         *timing.Logs
	Hosts        []hostlog.Machine
	Flaws, Notes []string
}

// NewReport judges a recording and works out its figures.
func NewReport(r *Recording, j Judgement) (*Report, error) {
	run, err := j.run(r)
	if err != nil {
		return nil, err
	}
	field := r.Field
	if len(j.Totals) > 0 {
		if field, err = readMeter(j.Totals); err != nil {
			return nil, err
		}
	}
	// A run with nothing after its warm-up is measured whole.
	var from time.Duration
	if r.Length > workload.WarmUp {
		from = workload.WarmUp
	}
	report := &Report{
		Result:       check.Judge(run),
		Flaws:        []string{},
		Sensors:      run.Inventory.Len(),
		MeasuredS:    (r.Length - from).Seconds(),
		Acknowledged: len(run.Acks),
		Seconds:      bySecond(r.Records),
		SendLag:      percentiles(slices.Clone(r.Lags)),
		FieldLag:     field.lags(from, r.Length),
		Costs:        costs(field, from, r.Length),
		ServerLoad:   serverLoad(r.Usage, from),
		Lab:          serverLoad(r.LabUsage, from).Servers,
	}
	report.StreamBytes = math.Round(run.Inventory.StreamBytes())
	report.Faults = faultEffects(r.Records, run.Faults, &report.Costs, from)
	if r.Witnessed {
		report.LongestFreezeMs = new(0.0)
		for _, f := range r.Freezes {
			*report.LongestFreezeMs = max(*report.LongestFreezeMs, milliseconds(f.Until-f.From))
		}
	}
	report.addReplies(r.Records, from)
	if report.Hosts, report.Notes = j.Hosts, j.Notes; j.Logs != nil {
		report.Time = timing.Measure(j.Logs, &run, field.Parts, r.Length)
	}
	for _, flaw := range j.Flaws {
		report.addFlaw("%s", flaw)
	}
	if report.SendLag.P99Ms > toleratedLagMs {
		report.addFlaw("the sender could not keep up: 1%% of queries left more than %.0f ms after their time", report.SendLag.P99Ms)
	}
	if parts := field.unread(r.Length); parts > 0 {
		report.addFlaw("%d of the field's %d parts did not give their totals, so the costs are too low", parts, len(field.Parts))
	}
	return report, nil
}

func (r *Report) addFlaw(format string, args ...any) {
	r.Valid, r.Flaws = false, append(r.Flaws, fmt.Sprintf(format, args...))
}

func (j Judgement) run(r *Recording) (run check.Run, err error) {
	run = check.Run{
		Inventory: j.Workload.Inventory, Records: r.Records, Elsewhere: j.Elsewhere, Freezes: r.Freezes, Servers: r.Servers,
		WarmUp: workload.WarmUp, ClockError: j.ClockError, Skew: j.Skew,
	}
	if run.Truth, err = j.Workload.Truth(nil); err != nil {
		return run, err
	}
	if run.Faults, err = j.Workload.Faults(); err != nil {
		return run, err
	}
	run.Faults = append(slices.DeleteFunc(slices.Clone(run.Faults), func(f workload.Fault) bool { return !f.Kind.InField() }), j.Struck...)
	for _, path := range j.Records {
		reports, err := record.Read(path)
		if err != nil {
			return run, err
		}
		for _, a := range reports {
			if a.Sensor < 0 || int(a.Sensor) >= len(run.Truth) {
				return run, fmt.Errorf("%s is not a record of this workload's field", path)
			}
			run.Acks = append(run.Acks, a.Ack())
		}
	}
	return run, nil
}
