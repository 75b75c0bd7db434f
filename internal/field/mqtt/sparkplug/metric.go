package sparkplug

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
)

const (
	metricName       = 1<<3 | sized
	metricAlias      = 2<<3 | varint
	metricStamp      = 3<<3 | varint
	metricType       = 4<<3 | varint
	metricHistorical = 5<<3 | varint
	metricNull       = 7<<3 | varint
	metricProperties = 9<<3 | sized
	metricInt        = 10<<3 | varint
	metricLong       = 11<<3 | varint
	metricFloat      = 12<<3 | fixed32
	metricDouble     = 13<<3 | fixed64
	metricBoolean    = 14<<3 | varint

	propertyKey   = 1<<3 | sized
	propertyValue = 2<<3 | sized
	propertyInt   = 3<<3 | varint
	propertyLong  = 4<<3 | varint

	goodQuality = 192
)

const (
	typeInt8 = iota + 1
	typeInt16
	typeInt32
	typeInt64
	typeUint8
	typeUint16
	typeUint32
	typeUint64
	typeFloat
	typeDouble
	typeBoolean
)

var errTooLarge = errors.New("it is too large for its data type")

// Metric is one value of a payload.
type Metric struct {
	// Name is empty if only the alias is given.
	Name     []byte
	Alias    uint64
	HasAlias bool
	// Stamp is when it was measured, in Unix milliseconds. Both it and Type are zero if they are left out.
	Stamp, Type uint64
	Historical  bool

	null    bool
	quality uint64
	// bits came in the field with the tag heldIn.
	bits, heldIn uint64
}

func readMetric(data []byte) (Metric, bool) {
	m := Metric{quality: goodQuality}
	sound := eachField(data, func(tag, number uint64, content []byte) bool {
		switch tag {
		case metricName:
			m.Name = content
		case metricAlias:
			m.Alias, m.HasAlias = number, true
		case metricStamp:
			m.Stamp = number
		case metricType:
			m.Type = number
		case metricHistorical:
			m.Historical = number != 0
		case metricNull:
			m.null = number != 0
		case metricInt, metricLong, metricFloat, metricDouble, metricBoolean:
			m.bits, m.heldIn = number, tag
		case metricProperties:
			return m.readQuality(content)
		}
		return true
	})
	return m, sound
}

// readQuality takes a list of keys and a list of values, in any order.
func (m *Metric) readQuality(properties []byte) (sound bool) {
	keys, values, wanted := 0, 0, 0
	return eachField(properties, func(tag, _ uint64, key []byte) bool {
		if tag == propertyKey {
			if keys++; bytes.EqualFold(key, []byte("Quality")) {
				wanted, m.quality = keys, 0
			}
		}
		return true
	}) && eachField(properties, func(tag, _ uint64, value []byte) bool {
		if tag != propertyValue {
			return true
		}
		values++
		return values != wanted || eachField(value, func(tag, number uint64, _ []byte) bool {
			if tag == propertyInt || tag == propertyLong {
				m.quality = number
			}
			return true
		})
	})
}

// Number is given the type that the metric was born with, since later messages may leave it out.
func (m *Metric) Number(bornAs uint64) (float64, error) {
	whole := m.heldIn == metricInt || m.heldIn == metricLong
	switch kind := cmp.Or(m.Type, bornAs); {
	case m.quality != goodQuality:
		return 0, fmt.Errorf("its Quality is %d, and only %d is good", int32(m.quality), goodQuality)
	case m.null:
		return 0, errors.New("it is null")
	case whole && typeInt8 <= kind && kind <= typeInt32, kind == typeInt64 && m.heldIn == metricLong:
		// Encoders differ in how far they extend the sign.
		spare := 64 - 8<<(kind-typeInt8)
		n := int64(m.bits) << spare >> spare
		if m.bits != uint64(n) && m.bits != uint64(uint32(n)) && m.bits != m.bits<<spare>>spare {
			return 0, errTooLarge
		}
		return float64(n), nil
	case whole && typeUint8 <= kind && kind <= typeUint64:
		if m.bits>>(8<<(kind-typeUint8)) != 0 {
			return 0, errTooLarge
		}
		return float64(m.bits), nil
	case kind == typeBoolean && m.heldIn == metricBoolean:
		return float64(min(m.bits, 1)), nil
	case kind == typeDouble && m.heldIn == metricDouble:
		return finite(math.Float64frombits(m.bits))
	case kind == typeFloat && m.heldIn == metricFloat:
		// A reading is the shortest decimal that its float stands for.
		decimal, _ := strconv.ParseFloat(strconv.FormatFloat(float64(math.Float32frombits(uint32(m.bits))), 'g', -1, 32), 64)
		return finite(decimal)
	default:
		return 0, fmt.Errorf("it holds no number or boolean of its data type, which is %d", kind)
	}
}

// Form is the kind of a metric's value, which its data shows even if it leaves out the type.
type Form uint8

const (
	anyForm Form = iota
	wholeForm
	realForm
	booleanForm
	otherForm
)

// Form fits any other if the metric shows neither a type nor a number.
func (m *Metric) Form() Form {
	switch {
	case m.heldIn == metricInt, m.heldIn == metricLong, typeInt8 <= m.Type && m.Type <= typeUint64:
		return wholeForm
	case m.heldIn == metricFloat, m.heldIn == metricDouble, m.Type == typeFloat, m.Type == typeDouble:
		return realForm
	case m.heldIn == metricBoolean, m.Type == typeBoolean:
		return booleanForm
	case m.Type != 0:
		return otherForm
	}
	return anyForm
}

// Fits reports whether one metric can have both.
func (f Form) Fits(other Form) bool { return f == other || f == anyForm || other == anyForm }

func finite(v float64) (float64, error) {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		return 0, fmt.Errorf("it holds %v", v)
	}
	return v, nil
}
