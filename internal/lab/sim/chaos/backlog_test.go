package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// crowdedField is 2,000 sensors in twenty field processes, which share one queue that takes so long over each report.
type crowdedField struct {
	perReport time.Duration
	// timed is as in a meter.
	timed   sim.Reads
	divided bool
	// calm is the seconds from when the queue begins until the event.
	calm int
}

const crowdedStations, crowdedEach = 80, 25

// answersAround gives the share that is answered in the 5 s before an event, and in each second after it.
func (c crowdedField) answersAround(t *testing.T, seconds int, event func(scene)) (before float64, after []float64) {
	const stations, each, perSecond, window = crowdedStations, crowdedEach, 140, 5
	var meters []meter
	for i := range stations * each {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: fmt.Sprint("s", i/each), phase: time.Duration(i/each) * time.Second / stations, timed: c.timed,
			reads: func(second int) float64 { return 50 + math.Sin(float64(i+second)/9) },
		})
	}
	s := sceneWith(t, *firstSeed, 3, 20, meters, func(site *Site) {
		if site.Quick, site.Drifting = true, false; c.divided {
			site.Split = inFour(site.Inventory)
		}
	})
	var tickets []uint64
	ask := func(seconds int) {
		for range seconds * perSecond {
			i := len(tickets)
			tickets = append(tickets, s.Send(1+i%3, api.Request{Query: fmt.Sprintf(`sum(load{station="s%d"})`, i%stations), Accuracy: api.Within(4 * each), DeadlineMs: 500}))
			s.wait(1.0 / perSecond)
		}
	}
	ask(window)
	var freeAt time.Duration
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		freeAt = max(freeAt, s.Now())
		for _, frame := range up.Frames {
			freeAt += time.Duration(len(frame.Reports)) * c.perReport
		}
		return freeAt - s.Now()
	}
	ask(c.calm)
	event(s)
	ask(seconds)
	s.wait(0.52)
	share := func(from, seconds int) (share float64) {
		for _, ticket := range tickets[from*perSecond:][:seconds*perSecond] {
			if reply := s.Record(ticket).Reply; reply != nil && reply.Status == api.Answer {
				share += 1 / float64(seconds*perSecond)
			}
		}
		return share
	}
	for second := range seconds {
		after = append(after, share(window+c.calm+second, 1))
	}
	return share(c.calm, window), after
}

// recoversFrom checks the rule: a site has the time to carry one report of each sensor, and 5 s more.
// Most answers must be back from 10 s on, whatever the rule allows.
func (c crowdedField) recoversFrom(t *testing.T, event func(scene)) {
	t.Parallel()
	const watchFor = 12
	by := 5 + int(crowdedStations*crowdedEach*c.perReport/time.Second)
	if before, after := c.answersAround(t, by+watchFor, event); before < 0.9 || slices.Min(after[by:]) < 0.9 || meanOf(after[10:15]) < 0.8 {
		t.Errorf("it answered %.2f before, and then %.2f", before, after)
	}
}

func meanOf(shares []float64) (mean float64) {
	for _, share := range shares {
		mean += share / float64(len(shares))
	}
	return mean
}

func restartTheField(s scene) {
	for _, m := range s.machines {
		s.after(100*time.Millisecond, m.strike(workload.Fault{Kind: KillField}))
	}
}

func inFour(all *inventory.Inventory) *inventory.Site { return inventory.SiteOf(all).Split(500) }

func divideInFour(s scene) { s.publish(inFour(s.Inventory)) }

func TestFieldWithRoomToSpareRecoversFromARestart(t *testing.T) {
	crowdedField{perReport: time.Millisecond / 2, calm: 5}.recoversFrom(t, restartTheField)
}

func TestOverloadEndsSoonAfterARestartOfTheField(t *testing.T) {
	crowdedField{perReport: 3 * time.Millisecond, calm: 5}.recoversFrom(t, restartTheField)
}

func TestOverloadDoesNotOutlastARestartOfTheField(t *testing.T) {
	crowdedField{perReport: 4 * time.Millisecond, calm: 5}.recoversFrom(t, restartTheField)
}

// The last queue is so long ago that no rate is kept to.
func TestOverloadDoesNotOutlastARestartOfADividedSitesField(t *testing.T) {
	crowdedField{perReport: 4 * time.Millisecond, divided: true, calm: 20}.recoversFrom(t, restartTheField)
}

func TestOverloadDoesNotOutlastARestartOfADividedSitesDevices(t *testing.T) {
	crowdedField{perReport: 4 * time.Millisecond, timed: sim.Reads{{}}, divided: true, calm: 20}.recoversFrom(t, restartTheField)
}

// Real devices are read afresh.
func TestOverloadDoesNotOutlastADivisionOfRealDevices(t *testing.T) {
	crowdedField{perReport: 4 * time.Millisecond, timed: sim.Reads{{}}, calm: 5}.recoversFrom(t, divideInFour)
}

// Every station moves at once. Simulated sensors keep their promises, so that costs no report of each, which would take 8 s.
func TestDividingANearlyFullSiteCostsFewAnswers(t *testing.T) {
	t.Parallel()
	before, after := crowdedField{perReport: 4 * time.Millisecond, calm: 5}.answersAround(t, 25, divideInFour)
	for window := range slices.Chunk(after, 5) {
		if min(before, meanOf(window)) < 0.8 {
			t.Fatalf("it answered %.2f before, and then %.2f", before, after)
		}
	}
}
