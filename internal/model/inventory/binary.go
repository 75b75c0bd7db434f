package inventory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

var errDamaged = errors.New("the stored inventory is damaged")

// stored keeps an inventory or a patch column by column, so that repeated text is written once.
type stored struct {
	Sensors int
	// Fields begins with id. One that was unknown when the inventory was stored is absent, and takes its default.
	Fields, Labels []storedColumn
	// Sum and Bulk, unless zero, are as in a summary. With them, a new leader's first edit need not read every slice.
	Sum  Digest
	Bulk Bulk
}

type storedColumn struct {
	Name    string
	Values  []string
	Codes   []int32
	Numbers []float64
}

// MarshalBinary gives the compact, versioned form that servers replicate. It is kept for the next snapshot, so callers must not change it.
func (v *Inventory) MarshalBinary() ([]byte, error) {
	if kept := v.forms.binary.Load(); kept != nil {
		return *kept, nil
	}
	s := storeFields(fieldsInUse(v), v.Len(), v.At)
	for _, c := range v.labels {
		s.Labels = append(s.Labels, storeText(c))
	}
	if v.Len() >= leastPacked {
		s.Sum, s.Bulk = v.sumWithoutMarks(), v.bulkWithoutMarks()
	}
	data, err := s.encode()
	if err == nil {
		v.forms.binary.Store(&data)
	}
	return data, err
}

// MarshalBinary gives the form that servers replicate. Its size depends only on the patch.
func (p *Patch) MarshalBinary() ([]byte, error) {
	fields := slices.DeleteFunc(slices.Clone(Fields), func(f *Field) bool { return !slices.Contains(p.Fields, f) })
	s := storeFields(fields, len(p.Sensors), func(i int32) Sensor { return p.Sensors[i] })
	for _, name := range slices.Sorted(maps.Keys(p.Labels)) {
		s.Labels = append(s.Labels, storeText(columnOf(name, len(p.Sensors), func(i int32) string { return p.Labels[name][i] })))
	}
	return s.encode()
}

func storeText(c *Column) storedColumn {
	values := make([]string, c.Distinct())
	for code, value := range c.Values() {
		values[code] = value
	}
	return storedColumn{Name: c.name, Values: values, Codes: c.codes}
}

func storeFields(fields []*Field, count int, sensor func(int32) Sensor) *stored {
	all, texts, s := &stored{Sensors: count, Fields: make([]storedColumn, len(fields))}, make([]*Column, len(fields)), new(Sensor)
	for j, f := range fields {
		if f.Text != nil {
			texts[j] = &Column{name: f.Name, codes: make([]int32, 0, count)}
		} else {
			all.Fields[j] = storedColumn{Name: f.Name, Numbers: make([]float64, count)}
		}
	}
	for i := range int32(count) {
		*s = sensor(i)
		for j, f := range fields {
			switch {
			case f.Text != nil:
				texts[j].add(*f.Text(s))
			case f.number != nil:
				all.Fields[j].Numbers[i] = *f.number(s)
			default:
				all.Fields[j].Numbers[i] = float64(*f.duration(s))
			}
		}
	}
	for j, c := range texts {
		if c != nil {
			all.Fields[j] = storeText(c)
		}
	}
	return all
}

// Unmarshal reads what MarshalBinary wrote, in this release or an earlier one. It may keep the data.
func Unmarshal(data []byte) (*Inventory, error) {
	s, fields, err := decode(data)
	if err != nil {
		return nil, err
	}
	var names []string
	var labels []func(int32) string
	for i := range s.Labels {
		names, labels = append(names, s.Labels[i].Name), append(labels, s.Labels[i].text)
	}
	v, err := build(s.Sensors, s.sensors(fields), names, labels)
	if err == nil && s.Sum != 0 {
		v.unmarked.sumOnce.Do(func() { v.unmarked.sum = s.Sum })
		v.unmarked.bulkOnce.Do(func() { v.unmarked.bulk = s.Bulk })
		v.forms.binary.Store(&data)
	}
	return v, err
}

// UnmarshalPatch reads what Patch.MarshalBinary wrote.
func UnmarshalPatch(data []byte) (*Patch, error) {
	s, fields, err := decode(data)
	if err != nil {
		return nil, err
	}
	p, sensor := &Patch{Fields: fields, Sensors: make([]Sensor, s.Sensors), Labels: map[string][]string{}}, s.sensors(fields)
	for i := range p.Sensors {
		p.Sensors[i] = sensor(int32(i))
	}
	for _, c := range s.Labels {
		cells := make([]string, s.Sensors)
		for i := range cells {
			cells[i] = c.text(int32(i))
		}
		p.Labels[c.Name] = cells
	}
	return p, nil
}

// decode checks that every column is whole. It also returns what each of the stored Fields is.
func decode(data []byte) (s *stored, fields []*Field, _ error) {
	s = new(stored)
	if err := s.decode(data); err != nil {
		return nil, nil, err
	}
	whole := len(s.Fields) > 0 && len(s.Fields[0].Codes) == s.Sensors
	for _, c := range s.Fields {
		f := FieldNamed(c.Name)
		if f == nil {
			return nil, nil, fmt.Errorf("the stored inventory has a column %.40q that this program does not know; upgrade it", c.Name)
		}
		fields, whole = append(fields, f), whole && (f.Text != nil && c.hasText(s.Sensors) || f.Text == nil && len(c.Numbers) == s.Sensors)
	}
	if !whole || slices.ContainsFunc(s.Labels, func(c storedColumn) bool { return !c.hasText(s.Sensors) }) {
		return nil, nil, errDamaged
	}
	return s, fields, nil
}

// sensors returns a function that puts each together.
func (s *stored) sensors(fields []*Field) func(int32) Sensor {
	sensor := new(Defaults)
	return func(i int32) Sensor {
		for j, f := range fields {
			switch c := &s.Fields[j]; {
			case f.Text != nil:
				*f.Text(sensor) = c.text(i)
			case f.number != nil:
				*f.number(sensor) = c.Numbers[i]
			default:
				*f.duration(sensor) = time.Duration(c.Numbers[i])
			}
		}
		return *sensor
	}
}

func (c *storedColumn) hasText(sensors int) bool {
	return len(c.Codes) == sensors && !slices.ContainsFunc(c.Codes, func(code int32) bool { return code < 0 || int(code) >= len(c.Values) })
}

func (c *storedColumn) text(sensor int32) string { return c.Values[c.Codes[sensor]] }
