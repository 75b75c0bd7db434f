package dnp3

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/testtool"
)

// readTurn has each request take so long, and allows the search all that it needs.
func readTurn(t *testing.T, q *request, lacks func(int) bool, takes time.Duration) (readings []line.Reading, requests int) {
	turn := turnOf(q, lacks, false)
	exchange := turn.exchange
	turn.seekFor, turn.exchange = time.Hour, func(points []source.Static) (reply, error) {
		r, err := exchange(points)
		r.takes, requests = takes, requests+1
		return r, err
	}
	testtool.Must(t, turn.readAll())
	return turn.readings, requests
}

func TestEmptyRepliesBeforeTheFirstFloatCostNoLaterFraction(t *testing.T) {
	// After a spell of 20 turns, it is late by so many.
	for takes, late := range map[time.Duration]int{time.Millisecond: 0, 10 * time.Millisecond: 5, time.Second: 20} {
		q := plantRequest(t)
		for range 20 {
			readTurn(t, q, func(int) bool { return true }, takes)
		}
		for turn := range late + 3 {
			readings, _ := readTurn(t, q, func(int) bool { return false }, takes)
			for i, r := range readings {
				if turn >= late && r.Value != 0.75 && (r.Err == nil || turn > late) {
					t.Fatalf("with requests of %v, point %d reads %v, %v in turn %d after the spell", takes, i, r.Value, r.Err, turn)
				}
			}
		}
	}
}

func TestEveryFloatComesBackAfterRandomRefusalsWhicheverPointsLackThem(t *testing.T) {
	for layout, lacks := range layouts() {
		q, random := plantRequest(t), rand.New(rand.NewPCG(1, 2))
		for range 3 {
			readTurn(t, q, func(i int) bool { return lacks(i) || random.IntN(5) == 0 }, 0)
		}
		for range plantSize {
			readTurn(t, q, lacks, 0)
		}
		truth := make([]float64, plantSize)
		for i := range truth {
			truth[i] = map[bool]float64{false: 0.75}[lacks(i)]
		}
		readings, _ := readTurn(t, q, lacks, 0)
		t.Run(layout, func(t *testing.T) { expectAll(t, readings, truth) })
	}
}

func TestReviewsSpareASlowLine(t *testing.T) {
	const turns = 3000
	for _, takes := range []time.Duration{20 * time.Millisecond, 600 * time.Millisecond} {
		q, reviews := pointRequest(""), 0
		readTurn(t, q, layouts()["all"], takes)
		for range turns {
			readings, requests := readTurn(t, q, layouts()["all"], takes)
			expectAll(t, readings, []float64{0})
			reviews += requests - 1
		}
		if most := 9 + int(turns*2*time.Millisecond/takes); reviews > most {
			t.Errorf("%d turns had %d more requests of %v", turns, reviews, takes)
		}
	}
}

// readPoint takes a turn of one point, which has the next value in each request. Its integer is that times the factor.
func readPoint(t *testing.T, q *request, factor float64, next func() float64) line.Reading {
	turn := turn{request: q, readings: make([]line.Reading, 1), exchange: func(points []source.Static) (reply, error) {
		v, form := next(), points[0].Form
		bits := map[bool]uint32{true: math.Float32bits(float32(v)), false: uint32(int32(v * factor))}[form == source.Float32]
		return reply{points: found{{form, 0}: binary.LittleEndian.AppendUint32([]byte{online}, bits)}}, nil
	}}
	testtool.Must(t, turn.readAll())
	return turn.readings[0]
}

func pointRequest(options string) *request {
	p := testtool.MustGet(source.Parse("dnp3://rtu/10/analog/0?master=3" + options))
	return &request{points: []source.Static{p.(source.Static)}, analogs: make([]analog, 1)}
}

func TestFractionComesBackAfterAFlickerThatPassedForAScaling(t *testing.T) {
	for options, scale := range map[string]float64{"": 1, "&scale=1000": 1000} {
		q, flicker := pointRequest(options), slices.Repeat([]float64{230.5, 3}, 4)
		next := func() (v float64) {
			if v = 230.5; len(flicker) > 0 {
				v, flicker = flicker[0], flicker[1:]
			}
			return v
		}
		for len(flicker) > 0 {
			readPoint(t, q, 1, next)
		}
		if !q.analogs[0].onlyInteger {
			t.Fatal("the flicker did not pass for a scaling")
		}
		for turn := range 10 {
			if r := readPoint(t, q, 1, next); turn >= enoughDoubts && r.Value != 230.5*scale {
				t.Errorf("with %q, turn %d after the flicker reads %v, %v", options, turn, r.Value, r.Err)
			}
		}
	}
}

// At rest a coarse integer is its float less the fraction, and noise makes a fine one so now and then.
func TestReviewsLeaveAScaledIntegerAloneAtRestAndInNoise(t *testing.T) {
	for _, c := range []struct {
		options string
		factor  float64
	}{{"", 10}, {"&scale=0.1", 10}, {"", 0.01}, {"&scale=100", 0.01}, {"&scale=0.1&offset=3", 10}} {
		q, random := pointRequest(c.options), rand.New(rand.NewPCG(1, 2))
		for range 2 {
			readPoint(t, q, c.factor, func() float64 { return 700 })
		}
		for turn := range 20_000 {
			r := readPoint(t, q, c.factor, func() float64 { return []float64{0.9, float64(random.IntN(61)-30) / 10}[turn/100%2] })
			if errors.Is(r.Err, errReviewed) {
				t.Fatalf("%+v is unknown in turn %d", c, turn)
			}
		}
	}
}

func TestKnownBugNoiseRarelyHasAScaledIntegerComparedAgain(t *testing.T) {
	q, random := pointRequest(""), rand.New(rand.NewPCG(94100013, 2))
	for range 2 {
		readPoint(t, q, 10, func() float64 { return 700 })
	}
	for turn := range 20_000 {
		r := readPoint(t, q, 10, func() float64 { return []float64{0.9, float64(random.IntN(61)-30) / 10}[turn/100%2] })
		if errors.Is(r.Err, errReviewed) {
			return
		}
	}
	t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
}

// Those are the replies of an outstation that has no floats.
func TestKnownBugRefusalOfAFloatCostsItsFractionWhileItLasts(t *testing.T) {
	if readings, _ := readTurn(t, plantRequest(t), func(int) bool { return true }, 0); readings[0].Value != 0 {
		t.Errorf("it reads %+v, so update docs/known-issues.md", readings[0])
	}
}
