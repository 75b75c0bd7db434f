// Package estimate says what Bracket would cost at a site, by replaying a historian's export through the production code.
package estimate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim/replay"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

const (
	shortest = 2 * workload.WarmUp
	// By default a replay takes seconds. The most samples that it may have are 2 GB.
	usualLength, usualSamples, mostSamples = time.Hour, 10e6, 250e6
	mostQueries                            = 2_000_000
	// deadbandBytes is a plain stream's 4 for the value, and 2 to say whose it is.
	deadbandBytes = 6
)

// Question is asked again and again.
type Question struct {
	api.Request
	Every time.Duration
}

// Options choose the part of the export, and the deadband to compare with.
type Options struct {
	// Length is zero for the usual.
	Skip, Length time.Duration
	// Deadband is the move that is reported, as a share of the sensor's range.
	Deadband float64
}

// Rates is the field's traffic in a second.
type Rates struct{ Contacts, Cost, Bytes float64 }

// Result covers the sensors that have readings.
type Result struct {
	Sensors, Stations int
	Length            time.Duration
	// Late counts the sensors that are left out because their readings begin too late.
	Late int
	// FalseRates names those whose readings break their max_rate. They are replayed without it.
	FalseRates []string
	// Gap is the median time between a sensor's readings, in its periods, for the median sensor.
	Gap                          float64
	Bracket, Deadband, Streaming Rates
	// Answered is, for each question, the share of its replies that were answers.
	Answered []float64
}

// Run replays the export. The warm-up is left out of Bracket's rates.
func Run(ctx context.Context, all *inventory.Inventory, export *Export, questions []Question, o Options) (*Result, error) {
	length, err := o.length(all, export)
	if err != nil {
		return nil, err
	}
	r := &Result{Length: length}
	v, err := r.replayed(all, export, export.Lead+o.Skip)
	if err != nil {
		return nil, err
	}
	r.Sensors, r.Stations = v.Len(), len(v.Stations)
	for i := range v.Len() {
		r.Streaming.Contacts += 1 / v.List()[i].Period.Seconds()
		r.Streaming.Cost += v.List()[i].StreamingCost()
	}
	r.Streaming.Bytes = v.StreamBytes()
	queries, err := schedule(query.NewCatalog(v), questions, r.Length)
	if err != nil {
		return nil, err
	}
	truth, gaps, random := make([]workload.Series, v.Len()), []float64{}, rand.New(rand.NewPCG(1, 1))
	for _, station := range v.Stations {
		phase := time.Duration(random.Int64N(int64(v.List()[station.First].Period)))
		for i := station.First; i < station.End; i++ {
			sensor := &v.List()[i]
			original, _ := all.Find(sensor.ID)
			readings := export.readings[original]
			truth[i] = workload.Series{Phase: phase, Values: samples(readings, export.Lead+o.Skip, r.Length, sensor.Period)}
			gaps = append(gaps, float64(usualGap(readings, export.Length))/float64(sensor.Period))
			perSecond := float64(reports(truth[i].Values, o.Deadband*sensor.Limits.Width())) / r.Length.Seconds()
			r.Deadband = Rates{r.Deadband.Contacts + perSecond, r.Deadband.Cost + perSecond*sensor.Cost, r.Deadband.Bytes + perSecond*deadbandBytes}
		}
	}
	r.Gap = median(gaps)
	played, err := replay.Run(ctx, &workload.Workload{
		Inventory: v,
		Truth:     func(func(int) bool) ([]workload.Series, error) { return truth, nil },
		Queries:   func() ([]workload.Query, error) { return queries, nil },
		Faults:    func() ([]workload.Fault, error) { return nil, nil },
	}, replay.Options{Seed: 1, Length: length, Unchecked: true})
	if err != nil {
		return nil, err
	}
	r.measure(played, questions)
	return r, nil
}

func (r *Result) measure(played *replay.Result, questions []Question) {
	spent, seconds := played.Measured()
	r.Bracket = Rates{float64(spent.Probes+spent.Pushes+spent.Retries) / seconds, spent.FieldCost() / seconds, float64(spent.Bytes) / seconds}
	for _, q := range questions {
		var replies, answers float64
		for i := range played.Records {
			if record := &played.Records[i]; record.Request.Equal(q.Request) && record.Sent >= workload.WarmUp {
				if replies++; record.Reply != nil && record.Reply.Status == api.Answer {
					answers++
				}
			}
		}
		r.Answered = append(r.Answered, answers/max(1, replies))
	}
}

func (o Options) length(all *inventory.Inventory, export *Export) (time.Duration, error) {
	var samplesPerS float64
	for i, readings := range export.readings {
		if len(readings) > 0 {
			samplesPerS += 1 / all.List()[i].Period.Seconds()
		}
	}
	usual := max(shortest, min(usualLength, time.Duration(usualSamples/samplesPerS)*time.Second))
	switch length := min(cmp.Or(o.Length, usual), export.Length-o.Skip); {
	case o.Skip < 0 || length < shortest:
		return 0, fmt.Errorf("an estimate needs %v of readings, and the export has %v", shortest, export.Length)
	case length.Seconds()*samplesPerS > mostSamples:
		return 0, fmt.Errorf("these sensors can be replayed for at most %v", time.Duration(mostSamples/samplesPerS)*time.Second)
	default:
		return length, nil
	}
}

// schedule starts the questions at different times, as the servers do.
func schedule(catalog *query.Catalog, questions []Question, length time.Duration) (queries []workload.Query, _ error) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, q := range questions {
		if _, err := catalog.Check(&q.Request); err != nil {
			return nil, fmt.Errorf("%.100s, over the sensors in the export: %w", q.Query, err)
		}
		if q.Every < api.MinEveryMs*time.Millisecond || q.Every > length-workload.WarmUp {
			return nil, fmt.Errorf("%.100s: every must be from %dms to %v, not %v", q.Query, api.MinEveryMs, length-workload.WarmUp, q.Every)
		}
		if len(queries)+int(length/q.Every) > mostQueries {
			return nil, fmt.Errorf("that makes over %d queries; replay a shorter time", mostQueries)
		}
		for at := time.Duration(random.Int64N(int64(q.Every))); at < length; at += q.Every {
			queries = append(queries, workload.Query{At: at, Request: q.Request})
		}
	}
	slices.SortStableFunc(queries, func(a, b workload.Query) int { return cmp.Compare(a.At, b.At) })
	return queries, nil
}

// reports counts what report by exception sends: each move beyond the band, and each change between good and bad.
func reports(values []float64, band float64) (n int) {
	sent := values[0]
	for _, value := range values {
		if math.Abs(value-sent) > band || math.IsNaN(value) != math.IsNaN(sent) {
			sent, n = value, n+1
		}
	}
	return n
}

func usualGap(readings []reading, length time.Duration) time.Duration {
	gaps := []time.Duration{length}
	for i := 1; i < len(readings); i++ {
		if gap := readings[i].at - readings[i-1].at; gap > 0 {
			gaps = append(gaps, gap)
		}
	}
	return median(gaps)
}

func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
