package inventory

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"time"
)

// binaryVersion is the first byte of the stored form.
const binaryVersion = 1

var errDamaged = errors.New("the stored inventory is damaged")

// stored keeps the inventory column by column, so that repeated text is written once.
type stored struct {
	Sensors int
	// Fields begins with id. One that was unknown when the inventory was stored is absent, and takes its default.
	Fields, Labels []storedColumn
}

type storedColumn struct {
	Name    string
	Values  []string
	Codes   []int32
	Numbers []float64
}

// MarshalBinary gives the compact, versioned form that servers replicate.
func (v *Inventory) MarshalBinary() ([]byte, error) {
	s := stored{Sensors: len(v.Sensors)}
	for _, f := range fields {
		s.Fields = append(s.Fields, v.storeField(f))
	}
	for _, c := range v.labels {
		s.Labels = append(s.Labels, storeText(c))
	}
	out := bytes.NewBuffer([]byte{binaryVersion})
	err := gob.NewEncoder(out).Encode(s)
	return out.Bytes(), err
}

func storeText(c *Column) storedColumn {
	return storedColumn{Name: c.name, Values: c.values, Codes: c.codes}
}

func (v *Inventory) storeField(f *field) storedColumn {
	if f.text != nil {
		c := v.Column(f.name)
		if c == nil {
			c = newColumn(f.name)
			for i := range v.Sensors {
				c.add(*f.text(&v.Sensors[i]))
			}
		}
		return storeText(c)
	}
	numbers := make([]float64, len(v.Sensors))
	for i := range v.Sensors {
		if f.number != nil {
			numbers[i] = *f.number(&v.Sensors[i])
		} else {
			numbers[i] = float64(*f.duration(&v.Sensors[i]))
		}
	}
	return storedColumn{Name: f.name, Numbers: numbers}
}

// Unmarshal reads what MarshalBinary wrote, in this release or an earlier one.
func Unmarshal(data []byte) (*Inventory, error) {
	if len(data) == 0 {
		return nil, errDamaged
	}
	if data[0] != binaryVersion {
		return nil, fmt.Errorf("the stored inventory has format version %d, but this program reads version %d; upgrade it", data[0], binaryVersion)
	}
	var s stored
	if err := gob.NewDecoder(bytes.NewReader(data[1:])).Decode(&s); err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	if len(s.Fields) == 0 || len(s.Fields[0].Codes) != s.Sensors {
		return nil, errDamaged
	}
	sensors := copySensors(s.Sensors, func(int) *Sensor { return &defaults })
	for _, c := range s.Fields {
		f := fieldNamed(c.Name)
		if f == nil {
			return nil, fmt.Errorf("the stored inventory has a column %.40q that this program does not know; upgrade it", c.Name)
		}
		if !c.restore(f, sensors) {
			return nil, errDamaged
		}
	}
	labels := map[string][]string{}
	for _, c := range s.Labels {
		values := make([]string, len(sensors))
		if !c.eachText(len(values), func(i int, text string) { values[i] = text }) {
			return nil, errDamaged
		}
		labels[c.Name] = values
	}
	return New(sensors, labels)
}

func (c *storedColumn) restore(f *field, sensors []Sensor) bool {
	if f.text != nil {
		return c.eachText(len(sensors), func(i int, text string) { *f.text(&sensors[i]) = text })
	}
	if len(c.Numbers) != len(sensors) {
		return false
	}
	for i, number := range c.Numbers {
		if f.number != nil {
			*f.number(&sensors[i]) = number
		} else {
			*f.duration(&sensors[i]) = time.Duration(number)
		}
	}
	return true
}

// eachText visits each sensor's value, and reports whether the column is whole.
func (c *storedColumn) eachText(sensors int, visit func(sensor int, text string)) bool {
	if len(c.Codes) != sensors {
		return false
	}
	for i, code := range c.Codes {
		if code < 0 || int(code) >= len(c.Values) {
			return false
		}
		visit(i, c.Values[code])
	}
	return true
}
