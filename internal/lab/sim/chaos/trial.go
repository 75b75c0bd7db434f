package chaos

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
)

const (
	// recovery is how long a healed site has before it must answer, as after a blackout.
	recovery = 10 * time.Second
	// A healed site is asked for examFor, with a deadline that leaves time to probe any sensor.
	examFor      = time.Second
	examDeadline = 2 * time.Second
)

const (
	// OnDemandSeeds is the first seed whose site has on-demand sensors.
	OnDemandSeeds = 1_000_000_000
	// From SecondTrySeeds on, half the queries under faults come as second tries, and only odd seeds have on-demand sensors.
	SecondTrySeeds = 2_000_000_000
	// From LateReadSeeds on, most stations also read their devices as real ones do.
	LateReadSeeds = 3_000_000_000
	// From StandstillSeeds on, a field machine's clock also stands still many times, mostly for too short a time to show.
	StandstillSeeds = 4_000_000_000
	// From LoneSeeds on, there is one server, and it is that one's clock which stands still.
	LoneSeeds = 5_000_000_000
	// From AnyStopSeeds on, any one machine's clock stands still as messages come and go, and some routes are slow.
	AnyStopSeeds = 9_000_000_000
	// From CentreSeeds on, those stops strike servers in three distant centres, each with its own part of the field.
	CentreSeeds = 30_000_000_000
	// EditSeeds may be added to any of those. Every column of the inventory is then edited while queries wait.
	EditSeeds = 500_000_000
	// PartitionSeeds may be added to all of those. The same trial then has several partitions, and their faults too.
	PartitionSeeds = 100_000_000_000
	// TerseSeeds may be added too. The field links are then terse, however few they are.
	TerseSeeds = 10_000_000_000_000
	// CrowdSeeds may be added last. A query or two are then a crowd, and a few reports a flood.
	CrowdSeeds = 100_000_000_000_000
	// AgedSeeds may be added to any seed, of this search or another. Some or all of its queries then have a max_age_ms.
	AgedSeeds = 1_000_000_000_000_000
	// HealingSeeds may be added to a trial with partitions. It then has five to seven servers, loses two at a time, and heals quickly.
	HealingSeeds = 10_000_000_000_000_000
	// CutSeeds may be added to a trial of healing. Single links between its servers are then cut too, and disks fill up.
	CutSeeds = 200_000_000
	// PulseSeeds may be added to a trial with partitions. Its nodes then take their turns in pulses, however few they are.
	PulseSeeds = 1_000_000_000_000_000_000
	// SpreadSeeds may be added to any trial. Most of its questions that are not counts or sums are then spreads.
	SpreadSeeds = 10_000_000_000_000_000_000
	// WhenAskedSeeds may be added to any trial. Some of its sensors are then read when asked.
	WhenAskedSeeds = 100_000_000_000_000_000
)

// Trial runs the site that a seed decides through random faults, and checks every reply against the
// five promises. Then it heals everything and demands answers, because refusing all would keep the promises too.
func Trial(seed uint64, seams Seams, trace io.Writer) (*check.Result, error) {
	result, err := trial(seed, seams, trace, false)
	if errors.Is(err, errNoClearInstant) {
		return trial(seed, seams, trace, true)
	}
	return result, err
}

// trial takes away the distance between the centres if they are to be sideBySide.
func trial(seed uint64, seams Seams, trace io.Writer, sideBySide bool) (*check.Result, error) {
	spreads := seed >= SpreadSeeds
	seed %= SpreadSeeds
	pulsed := seed >= PulseSeeds
	seed %= PulseSeeds
	whenAsked := seed >= WhenAskedSeeds
	seed %= WhenAskedSeeds
	heals := seed >= HealingSeeds
	seed %= HealingSeeds
	age := agesOf(seed)
	seed %= AgedSeeds
	crowded := seed >= CrowdSeeds
	seed %= CrowdSeeds
	terse := seed >= TerseSeeds
	seed %= TerseSeeds
	divided := seed >= PartitionSeeds
	seed %= PartitionSeeds
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	healed := d.between(4*time.Second, 16*time.Second)
	exam := healed + recovery
	end := exam + examFor + examDeadline
	lasts := end
	if seed >= AnyStopSeeds {
		lasts += healed // The exam waits for stops that may never come.
	}
	site, err := d.site(healed, lasts, seed >= OnDemandSeeds && (seed < SecondTrySeeds || seed%2 == 1))
	if err == nil && whenAsked {
		err = site.readWhenAsked(seed)
	}
	if err != nil {
		return nil, err
	}
	if hasNumbers(seed) {
		if err := site.giveNumbers(); err != nil {
			return nil, err
		}
	}
	var losses *ordeal
	if heals {
		losses = newOrdeal(&site, seed)
	}
	anyStop := seed >= AnyStopSeeds
	if seed >= LateReadSeeds && (!anyStop || d.IntN(3) == 0) {
		d.readLate(&site, healed)
	}
	switch {
	case seed >= CentreSeeds:
		site.Centres = inTurn(site.Servers+site.Spares, 3, d.between(10*time.Millisecond, 40*time.Millisecond))
		site.Centres.Near = true
	case anyStop:
		site.Servers, site.SharedMachine = oneOf(d, 1, site.Servers, site.Servers), seed%5 < 2
	case seed >= LoneSeeds:
		site.Servers, site.Spares = 1, 0
	}
	site.Seed, site.Seams, site.Trace, site.Piece = seed, seams, trace, pieceFor(seed)
	if pulsed {
		site.FewNodes = 1
	}
	if terse {
		site.ManyLinks = 1
	}
	if crowded {
		site.Crowd = 1 + int(seed/2%4/3)
	}
	edited := seed%OnDemandSeeds >= EditSeeds
	if edited {
		site.editEveryColumn(seed, healed, lasts)
	}
	w := newTrialWorld(site, divided, healed)
	if w.Weather, w.age = d.weather(), age; sideBySide {
		w.Centres.RoundTrip = 0
	}
	if site.SharedMachine && site.Servers == 1 {
		w.age = agesOf(0) // As for a second try, below.
	}
	w.tracef("%d servers and %d spares, policy %s, %d sensors, weather %+v, healed at %v", w.Servers, w.Spares, w.Policy, len(w.Truth), w.Weather, healed)
	for _, f := range d.faults(&site, healed) {
		if seed >= StandstillSeeds && f.Kind == Suspend || seed >= LoneSeeds && f.Kind == SuspendField {
			continue // Only one machine's clock loses time.
		}
		if losses.spares(f) {
			continue
		}
		if w.Inject(f); f.Kind == SuspendField {
			exam, end = exam+f.For, end+f.For // Its sensors' bad readings and faults end later by as much.
		}
	}
	if losses.inflict(w, healed); anyStop {
		if w.Stops, w.detours = d.stops(&site, healed), d.detours(&site); w.Stops.Machine < 0 || site.SharedMachine {
			exam, end = exam+w.Stops.Total, end+w.Stops.Total
		}
		if seed >= CentreSeeds {
			w.Weather, w.detours = Calm, nil // Otherwise no field process would be near.
		}
		w.tracef("stops %+v, detours %v", w.Stops, w.detours)
	} else if seed >= StandstillSeeds {
		for _, f := range d.standstills(&site, healed) {
			if seed >= LoneSeeds {
				f.Kind, f.Server, f.For = Suspend, 1, min(healed-f.At, oneOf(d, f.For, f.For, 16*f.For))
			} else {
				exam, end = exam+f.For, end+f.For
			}
			w.Inject(f)
		}
	}
	if seed%3 == 0 {
		for _, f := range d.restarts(site.Servers, healed) {
			w.Inject(f)
		}
	}
	if edited {
		for _, f := range site.editions.schedule() {
			w.Inject(f)
		}
	}
	// A few questions recur, so that sensors are given promises.
	var questions []api.Request
	for range 1 + d.IntN(5) {
		questions = append(questions, d.question(site.Inventory))
	}
	ask := func(until, gap time.Duration, shape func(api.Request) api.Request) (tickets []uint64) {
		for ; w.Now() < until; w.RunUntil(min(until, w.Now()+time.Duration(d.ExpFloat64()*float64(gap)))) {
			question := oneOf(d, questions...)
			if d.IntN(10) == 0 {
				question = d.question(site.Inventory)
			}
			server := 1 + d.IntN(len(w.servers))
			if w.Now() >= healed {
				server = oneOf(d, w.Members()...)
			}
			request := shape(question)
			if spreads {
				request = asSpread(request)
			}
			if edited {
				request.SkipOutOfService = d.IntN(4) == 0
				if _, err := w.catalog.Resolve(request.Query, request.SkipOutOfService); err != nil {
					continue // Its sensors have gone.
				}
			}
			// A shared machine may hear no other, and then nothing tells it where in a query's age it stood still.
			if seed < SecondTrySeeds || site.SharedMachine && site.Servers == 1 || w.Now() >= healed || d.IntN(2) == 0 {
				tickets = append(tickets, w.Send(server, request))
				continue
			}
			// The longest outlasts the evidence that servers keep.
			request.DeadlineMs = oneOf(d, request.DeadlineMs, request.DeadlineMs, 8000)
			tickets = append(tickets, w.sendAgain(server, request, time.Duration(d.IntN(request.DeadlineMs))*time.Millisecond))
		}
		return tickets
	}
	ask(healed, d.between(10*time.Millisecond, 200*time.Millisecond), d.harden)
	w.Weather, w.detours = Calm, nil
	ask(exam, time.Second/2, d.harden)
	demands := ask(exam+examFor, 50*time.Millisecond, func(r api.Request) api.Request {
		r.DeadlineMs, r.Explain = int(examDeadline.Milliseconds()), true
		return r
	})
	w.RunUntil(end)
	result, err := w.Judge()
	if err != nil {
		return result, err
	}
	return result, cmp.Or(w.demandPlacement(), w.demandAnswers(demands))
}
