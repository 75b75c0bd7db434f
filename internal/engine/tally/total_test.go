package tally

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

const mostSensors = 60

var catalog = func() *query.Catalog {
	sensors := make([]inventory.Sensor, mostSensors)
	for i := range sensors {
		sensors[i] = inventory.Sensor{
			ID: fmt.Sprint("m", i), Station: fmt.Sprint("s", i%2), Quantity: "load", Limits: interval.Interval{Lo: -1e9, Hi: 1e9},
			Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: time.Millisecond,
		}
	}
	return query.NewCatalog(testtool.MustGet(inventory.New(sensors, nil)))
}()

// tallyOf is that of one sensor, which is settled, awaited, blocking or spent as chance has it.
func tallyOf(a Arithmetic, term interval.Interval, random *rand.Rand) Tally {
	t := a.Empty()
	t.Magnitude, t.SampledAt = max(term.Hi, -term.Lo), clock.Time(random.IntN(1000))
	switch random.IntN(12) {
	case 0:
		t.Blocked, t.Blockers, t.Doubtful, t.Hoped = term, 1, 1, term.Width()/2
	case 1:
		t.Blocked, t.Blockers, t.Straddled, t.Spent = term, 1, term, 1
	case 2:
		t.Awaited, t.AwaitedSensors, t.Expected, t.Coming = term, 1, a.Probed(term), 1
	default:
		t.Proven, t.Expected = term, term
	}
	return t
}

// wholeAndJoined adds the same sensors up in one go, and in up to eight partitions of which some may be empty.
func wholeAndJoined(a Arithmetic, values []interval.Interval, random *rand.Rand) (whole, joined Total) {
	whole, joined = Total{Tally: a.Empty(), Sensors: len(values)}, Total{Tally: a.Empty()}
	partitions := make([]Total, 1+random.IntN(8))
	for i := range partitions {
		partitions[i].Tally = a.Empty()
	}
	for sensor, v := range values {
		one, partition := tallyOf(a, a.Term(int32(sensor), v), random), &partitions[random.IntN(len(partitions))]
		a.Add(&whole.Tally, &one)
		a.Add(&partition.Tally, &one)
		partition.Sensors++
	}
	for i := range partitions {
		joined.Join(a, &partitions[i])
	}
	return whole, joined
}

// Sums of quarters have no rounding, so nothing may depend on their order.
func TestJoinedPartitionsEqualTheWhole(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, text := range []string{
		"sum(load)", "avg(load)", "min(load)", "max(load)", "count(load > 3)", "count(load > 20 or < -20)",
		`sum(load) - 0.5 * sum(load{station="s0"})`, "avg(load) > 1", "max(load) < 48",
	} {
		q := testtool.MustGet(catalog.Resolve(text, false))
		for range 300 {
			values := make([]interval.Interval, 1+random.IntN(mostSensors))
			for i := range values {
				lo := float64(random.IntN(400)-200) / 4
				values[i] = interval.Interval{Lo: lo, Hi: lo + float64(random.IntN(20))/4}
			}
			a, goal, batches := ArithmeticOf(q), Goal{q, api.Within(float64(random.IntN(30)))}, 1+random.IntN(2)
			whole, joined := wholeAndJoined(a, values, random)
			if joined != whole || joined.Bounds(a) != whole.Bounds(a) || goal.Target(a, &joined, batches) != goal.Target(a, &whole, batches) {
				t.Fatalf("%s: the partitions join to %+v, and the whole is %+v", text, joined, whole)
			}
		}
	}
}

func TestJoinedSumHoldsTheExactOneAndIsRoundedOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, text := range []string{"sum(load)", "avg(load)"} {
		a := ArithmeticOf(testtool.MustGet(catalog.Resolve(text, false)))
		for range 500 {
			values, exact := make([]interval.Interval, 2+random.IntN(mostSensors-1)), new(big.Rat)
			for i := range values {
				values[i] = interval.Point(random.NormFloat64() * math.Pow(10, float64(random.IntN(12)-4)))
				exact.Add(exact, new(big.Rat).SetFloat64(values[i].Lo))
			}
			whole, joined := wholeAndJoined(a, values, random)
			exact.Quo(exact, new(big.Rat).SetFloat64(whole.scale(a)))
			got, want := joined.Bounds(a), whole.Bounds(a)
			if exact.Cmp(new(big.Rat).SetFloat64(got.Lo)) < 0 || exact.Cmp(new(big.Rat).SetFloat64(got.Hi)) > 0 {
				t.Fatalf("%s is %s, outside %v", text, exact.FloatString(20), got)
			}
			// The allowance is the same. Only the last digits of the bounds themselves may differ.
			if lastDigits := 4 * 0x1p-52 * max(want.Hi, -want.Lo); got.Width() > want.Width()*(1+1e-9)+lastDigits {
				t.Fatalf("%s: the partitions join to a width of %g, and the whole has %g", text, got.Width(), want.Width())
			}
		}
	}
}

func TestJoiningDropsNoField(t *testing.T) {
	a, span := ArithmeticOf(testtool.MustGet(catalog.Resolve("sum(load)", false))), interval.Interval{Lo: 1, Hi: 2}
	// The fields have no names here, so that a new one must be given a value.
	full, joined := Total{Tally: Tally{span, span, span, 1, span, 1, span, 1, 1, 1, 1, 1, 1, 1, 1}, Sensors: 1}, Total{Tally: a.Empty()}
	if joined.Join(a, &full); joined != full {
		t.Errorf("%+v became %+v", full, joined)
	}
}
