package query

import (
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"

	"halden.example/bracket/internal/model/interval"
)

// A combination is sums that are added, subtracted and scaled. It is one sum over all their sensors, in which each sensor has a weight.

// maxOperands is the number of bits in an element of Weights.masks.
const maxOperands = 8

// Weights says what each sensor is multiplied by.
type Weights struct {
	// own takes the place of the rest, unless it is nil. Without it, no member's weight is zero.
	own *ownWeights
	// masks has, for each sensor from first on, a bit for each sum that it is in.
	first  int32
	masks  []uint8
	byMask [1 << maxOperands]float64
}

// Of is 1 if there are no weights.
func (w *Weights) Of(sensor int32) float64 {
	if w == nil {
		return 1
	}
	return w.of(sensor)
}

// of is apart from Of so that the usual case is inlined.
func (w *Weights) of(sensor int32) float64 {
	switch {
	case w.own == nil:
		return w.constant(sensor)
	case w.own.divides:
		return 1 / *w.own.by.of(sensor)
	}
	return *w.own.by.of(sensor)
}

func (w *Weights) constant(sensor int32) float64 { return w.byMask[w.masks[sensor-w.first]] }

// Apply scales an interval of the sensor's. Question.Total allows for its rounding.
func (w *Weights) Apply(sensor int32, v interval.Interval) interval.Interval {
	if w.own != nil {
		return w.own.apply(sensor, v)
	}
	return product(v, w.constant(sensor))
}

func combinationKey(operands []operand, parts []*selection) (key string) {
	for i, part := range parts {
		key += " " + strconv.FormatFloat(operands[i].factor, 'g', -1, 64) + " * " + part.key
	}
	return brief(key[1:])
}

// combinedUnit is that of the sums with no factor. Only a factor can make different units fit.
func combinedUnit(operands []operand, units []string) (unit string, _ error) {
	found := false
	for i, other := range units {
		if operands[i].scaled || operands[i].scaling.number != "" {
			continue
		}
		if found && other != unit {
			return "", mistake(CodeMixedUnits, "these sums are in %.40q and in %.40q; give one of them a factor, as in 0.001 * sum(...)", unit, other)
		}
		unit, found = other, true
	}
	return unit, nil
}

func combine(f *sensorColumns, operands []operand, parts []*selection, m *meter) (*selection, error) {
	sel := &selection{key: combinationKey(operands, parts), grouped: parts[0].grouped}
	first, end, count := int32(math.MaxInt32), int32(0), 0
	for _, part := range parts {
		for _, set := range part.sets {
			first, end, count = min(first, set.Members[0]), max(end, set.Members[len(set.Members)-1]+1), count+len(set.Members)
		}
	}
	first = min(first, end) // A slice may have none of the sensors.
	const stepsPerMember = 8
	if err := m.spend(stepsPerMember*count + int(end-first)/64); err != nil {
		return nil, err
	}
	sel.weights = &Weights{first: first, masks: make([]uint8, end-first)}
	byValue, skipped := map[string][]int32{}, map[int32]string{}
	for i, part := range parts {
		for _, set := range part.sets {
			if err := m.spend(lengthOver(set.Value) / bytesCopiedInAStep); err != nil {
				return nil, err
			}
			byValue[set.Value] = append(byValue[set.Value], set.Members...)
			for _, sensor := range set.Members {
				sel.weights.masks[sensor-first] |= 1 << i
			}
		}
		for k, sensor := range part.skipped {
			skipped[sensor] = part.skippedIDs[k]
		}
	}
	if err := checkGroups(len(byValue)); err != nil {
		return nil, err
	}
	if err := sel.weights.addFactors(operands); err != nil {
		return nil, err
	}
	for _, sensor := range slices.Sorted(maps.Keys(skipped)) {
		sel.skipped, sel.skippedIDs = append(sel.skipped, sensor), append(sel.skippedIDs, skipped[sensor])
	}
	for _, value := range slices.Sorted(maps.Keys(byValue)) {
		if err := m.spend(lengthOver(value)); err != nil {
			return nil, err
		}
		sel.addSet(f, value, byValue[value])
	}
	return sel, nil
}

// addFactors adds in decimal, so that a sensor which is in several sums has exactly the weight that was written.
func (w *Weights) addFactors(operands []operand) error {
	sums := make([]big.Rat, 1<<len(operands))
	for i, o := range operands {
		for mask := range 1 << i {
			sum := sums[mask|1<<i].Add(&sums[mask], decimalOf(o.factor))
			if w.byMask[mask|1<<i], _ = sum.Float64(); decimalOf(w.byMask[mask|1<<i]).Cmp(sum) != 0 {
				return mistake(CodeMalformed, "malformed query: its factors have too many digits to be added exactly")
			}
		}
	}
	return nil
}

// addSet leaves out the sensors that cancel, and the set if they all do.
func (sel *selection) addSet(f *sensorColumns, value string, members []int32) {
	slices.Sort(members)
	members = slices.DeleteFunc(slices.Compact(members), func(sensor int32) bool { return sel.weights.Of(sensor) == 0 })
	if len(members) == 0 {
		return
	}
	var sum interval.Interval
	magnitude := 0.0
	for _, sensor := range members {
		term := sel.weights.Apply(sensor, f.limits(sensor))
		sum, magnitude = interval.Interval{Lo: sum.Lo + term.Lo, Hi: sum.Hi + term.Hi}, magnitude+max(term.Hi, -term.Lo)
	}
	sel.sets = append(sel.sets, &Set{Key: sel.key + " " + strconv.Quote(value), Value: value, Members: members})
	sel.limits = append(sel.limits, setLimits{sum: Total(Sum, sum, magnitude, len(members)+productRoundings)})
}
