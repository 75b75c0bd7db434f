package query

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"halden.example/bracket/internal/model/inventory"
)

// number is one of the numbers that each sensor has, such as its rating, in one slice. Nil stands for 1.
type number struct {
	name string
	// values has one for each code, which is NaN for the sensors that lack it.
	codes  []int32
	values []float64
}

func (n *number) of(sensor int32) float64 {
	if n == nil {
		return 1
	}
	return n.values[n.codes[sensor]]
}

func (n *number) String() string {
	if n == nil {
		return "1"
	}
	return n.name
}

// number is nil for no name. Otherwise it is a mistake unless every member of the sets has the number.
func (c *Catalog) number(name string, sets []*Set, divides bool, m *meter) (*number, error) {
	if name == "" {
		return nil, nil
	}
	column := c.numberColumn(name)
	if column == nil {
		return nil, c.noSuchNumber(name, sets)
	}
	read, _ := c.sensorColumns.numbers.LoadOrStore(name, sync.OnceValue(func() *number { return readNumber(name, column) }))
	n := read.(func() *number)()
	unusable := func(v float64) bool { return math.IsNaN(v) || divides && v == 0 }
	if len(n.values) < fewValues && !slices.ContainsFunc(n.values, unusable) {
		return n, nil
	}
	for _, set := range sets {
		if err := m.spend(len(set.Members) / lightVisits); err != nil {
			return nil, err
		}
		for _, sensor := range set.Members {
			if v := n.of(sensor); math.IsNaN(v) {
				return nil, mistake(CodeMissingNumber, "sensor %q has no %s; give it one in the column %s%[2]s, or leave it out of the selector", c.inventory.ID(sensor), name, inventory.NumberMark)
			} else if unusable(v) {
				return nil, mistake(CodeMissingNumber, "the %s of sensor %q is 0, so nothing can be divided by it", name, c.inventory.ID(sensor))
			}
		}
	}
	return n, nil
}

// refuseArithmetic keeps rating/2 from being read as the name rating_2, as a heading would be.
func (c *Catalog) refuseArithmetic(st *statement) error {
	for _, word := range st.numbersAsWritten {
		for at, r := range word {
			if strings.ContainsRune("/+-", r) && (c.numberColumn(word[:at]) != nil || c.adviseOnGroups(word[:at]) != "") {
				return mistake(CodeMissingNumber, "%.80s looks like arithmetic, but a number can only have a factor, as in 0.5 * %.80s; if you mean a column, write %.80s",
					word, word[:at], inventory.ColumnName(word))
			}
		}
	}
	return nil
}

// numberColumn is nil only if no slice has it.
func (c *Catalog) numberColumn(name string) *inventory.Column {
	if whole := c.site.Column(inventory.NumberMark + name); whole != nil {
		return whole.Slices()[c.partition]
	}
	return nil
}

// A look at fewValues takes no time to speak of. lightVisits of a column take as long as one step, and exact arithmetic as exactSteps.
const fewValues, lightVisits, exactSteps = 256, 4, 200

func readNumber(name string, column *inventory.Column) *number {
	n := &number{name, column.Codes(), make([]float64, column.Distinct())}
	for code, cell := range column.Values() {
		n.values[code] = inventory.NumberIn(cell)
	}
	return n
}

func (c *Catalog) noSuchNumber(name string, sets []*Set) error {
	advice := cmp.Or(c.adviseOnGroups(name), hint(name, slices.Concat(c.site.NumberNames(), c.site.Groups().Names())))
	if slices.Contains(c.site.LabelNames(), name) {
		advice = "; the column of that name is a label"
	} else if _, found := c.site.Quantities().LookAlike(name); found {
		advice = "; that is a quantity, and a reading cannot be a factor or a limit"
	}
	if len(sets) == 0 { // Another slice has this operand's sensors.
		return mistake(CodeMissingNumber, "the inventory has no column %s%.80s%s", inventory.NumberMark, name, advice)
	}
	return mistake(CodeMissingNumber, "sensor %q has no %.80s, since the inventory has no column %s%.80[2]s%[4]s", c.inventory.ID(sets[0].Members[0]), name, inventory.NumberMark, advice)
}

// perSensor holds something that follows from a sensor's numbers, for the members of one question. Those with the same code share an entry.
type perSensor[T any] struct {
	codes []int32
	first int32
	// entries begins with that of the code first.
	entries []T
}

func newPerSensor[T any](codes []int32, sets []*Set) perSensor[T] {
	first, last := int32(math.MaxInt32), int32(0)
	for _, set := range sets {
		for _, sensor := range set.Members {
			first, last = min(first, codes[sensor]), max(last, codes[sensor])
		}
	}
	return perSensor[T]{codes, first, make([]T, last+1-first)}
}

func (t *perSensor[T]) of(sensor int32) *T { return &t.entries[t.codes[sensor]-t.first] }

func (t *perSensor[T]) bytes() int { return len(t.entries) * int(unsafe.Sizeof(*new(T))) }

// codesOf is equal for sensors that agree in all the numbers. With several numbers, no two sensors share one.
func (c *Catalog) codesOf(numbers ...*number) []int32 {
	numbers = slices.Compact(slices.DeleteFunc(slices.Clone(numbers), func(n *number) bool { return n == nil }))
	if len(numbers) == 1 {
		return numbers[0].codes
	}
	return c.inventory.Column(inventory.FieldID).Codes()
}

// tabulate works an entry out once for each key, and tells the meter the steps that this took. Sensors that share a code must share a key.
func tabulate[K comparable, T any](codes []int32, sets []*Set, m *meter, keyOf func(sensor int32) K, entryOf func(sensor int32) (_ T, steps int)) (t perSensor[T], _ error) {
	t = newPerSensor[T](codes, sets)
	made, known := make([]bool, len(t.entries)), map[K]T{}
	for _, set := range sets {
		for _, sensor := range set.Members {
			at := codes[sensor] - t.first
			if made[at] {
				continue
			}
			key, steps := keyOf(sensor), 0
			entry, found := known[key]
			if !found {
				if entry, steps = entryOf(sensor); len(known) < 4*fewValues {
					known[key] = entry
				}
			}
			made[at], t.entries[at] = true, entry
			if err := m.spend(4 + steps); err != nil {
				return t, err
			}
		}
	}
	return t, nil
}

// applyNumbers completes one slice's question with what its sensors' own numbers mean for it. sums has each operand's selection.
func (c *Catalog) applyNumbers(q *Question, st *statement, sums []*selection, m *meter) (err error) {
	switch {
	case st.operands[0].hasOwnTest():
		err = c.countOwn(q, &st.operands[0], sums[0], m)
	case st.isScaled():
		if q.Weights, err = c.ownWeights(q, st, sums, m); err == nil {
			err = c.limitsOneByOne(q, m)
		}
	case q.Under != nil:
		err = c.limitsOneByOne(q, m)
	}
	return err
}

// describeNumbers gives a question the key and the form that its numbers call for.
func (q *Question) describeNumbers(st *statement) {
	if first := &st.operands[0]; first.hasOwnTest() {
		for _, test := range first.tests() {
			q.Key += " times " + test.number
		}
		q.Test, q.Under = Comparison{Limit: math.NaN()}, nil
	}
	if !st.isScaled() {
		return
	}
	for _, o := range st.operands {
		q.Scaling += " " + formatNumber(o.factor) + map[bool]string{false: " * ", true: " / "}[o.scaling.divides] + o.scaling.number
	}
	q.Key += q.Scaling
	if d := st.decision; d != nil && q.Aggregate.picks() { // Its terms are rounded to their own side of that limit.
		q.Key += " " + d.String() + " " + d.number
	}
}

// picks reports whether the result is found by comparing the sensors' values, and not by adding them up.
func (a Aggregate) picks() bool { return a != Count && a != Sum && a != Avg }
