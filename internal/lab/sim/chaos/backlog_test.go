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

func answersAroundARestart(t *testing.T, seed uint64, perReport time.Duration) []float64 {
	return answersAround(t, seed, perReport, nil, func(s scene) {
		for _, m := range s.machines {
			s.after(100*time.Millisecond, m.strike(workload.Fault{Kind: KillField}))
		}
	})
}

// answersAround gives the share that is answered in each 5 s. Twenty field processes share one queue,
// which takes so long over each report. The event comes after the first 5 s. timed is as in a meter.
func answersAround(t *testing.T, seed uint64, perReport time.Duration, timed sim.Reads, event func(scene)) (shares []float64) {
	const stations, each = 80, 25
	var meters []meter
	for i := range stations * each {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: fmt.Sprint("s", i/each), phase: time.Duration(i/each) * time.Second / stations, timed: timed,
			reads: func(second int) float64 { return 50 + math.Sin(float64(i+second)/9) },
		})
	}
	s := sceneWith(t, seed, 3, 20, meters, func(site *Site) { site.Quick, site.Drifting = true, false })
	ask := func() (share float64) {
		var tickets []uint64
		for i := range 8 * stations {
			tickets = append(tickets, s.Send(1+i%3, api.Request{Query: fmt.Sprintf(`sum(load{station="s%d"})`, i%stations), Accuracy: api.Within(4 * each), DeadlineMs: 500}))
			s.wait(0.007)
		}
		s.wait(0.52)
		for _, ticket := range tickets {
			if reply := s.Record(ticket).Reply; reply != nil && reply.Status == api.Answer {
				share += 1 / float64(len(tickets))
			}
		}
		return share
	}
	ask()
	var freeAt time.Duration
	s.Seams.Up = func(up *wire.Up, _ func(*wire.Down)) time.Duration {
		freeAt = max(freeAt, s.Now())
		for _, frame := range up.Frames {
			freeAt += time.Duration(len(frame.Reports)) * perReport
		}
		return freeAt - s.Now()
	}
	shares = append(shares, ask())
	event(s)
	for range 5 {
		shares = append(shares, ask())
	}
	return shares
}

func TestFieldWithRoomToSpareRecoversFromARestart(t *testing.T) {
	t.Parallel()
	if shares := answersAroundARestart(t, *firstSeed, time.Millisecond/2); shares[0] < 0.9 || shares[2] < 0.9 {
		t.Errorf("it answered %.2f", shares)
	}
}

// One report of each sensor takes 6 s.
func TestOverloadEndsSoonAfterARestartOfTheField(t *testing.T) {
	t.Parallel()
	if shares := answersAroundARestart(t, *firstSeed, 3*time.Millisecond); shares[0] < 0.8 || slices.Min(shares[3:]) < 0.8 {
		t.Errorf("it answered %.2f", shares)
	}
}

// One report of each sensor takes 8 s, and the site has 5 s more.
func TestOverloadDoesNotOutlastARestartOfTheField(t *testing.T) {
	t.Parallel()
	if shares := answersAroundARestart(t, *firstSeed, 4*time.Millisecond); shares[0] < 0.8 || slices.Min(shares[3:]) < 0.8 {
		t.Errorf("it answered %.2f", shares)
	}
}

func divideInFour(s scene) { s.publish(inventory.SiteOf(s.Inventory).Split(500)) }

// Every station moves at once. Simulated sensors keep their promises, so that costs no report of each, which would take 8 s.
func TestDividingANearlyFullSiteCostsFewAnswers(t *testing.T) {
	t.Parallel()
	shares := answersAround(t, *firstSeed, 4*time.Millisecond, nil, divideInFour)
	if slices.Min(shares) < 0.8 {
		t.Errorf("it answered %.2f", shares)
	}
}

// Real devices are read afresh, which takes 8 s, and the site has 5 s more.
func TestOverloadDoesNotOutlastADivisionOfRealDevices(t *testing.T) {
	t.Parallel()
	if shares := answersAround(t, *firstSeed, 4*time.Millisecond, sim.Reads{{}}, divideInFour); shares[0] < 0.8 || slices.Min(shares[3:]) < 0.8 {
		t.Errorf("it answered %.2f", shares)
	}
}
