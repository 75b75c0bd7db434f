package source

import (
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
)

// Decimal returns the number that a device means: an integer itself, the shortest decimal that
// a float stands for, or 0 or 1 for a boolean.
func Decimal(value any) (*big.Rat, error) {
	switch value := value.(type) {
	case bool:
		if value {
			return big.NewRat(1, 1), nil
		}
		return new(big.Rat), nil
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64, float32, float64:
		if exact, finite := new(big.Rat).SetString(fmt.Sprint(value)); finite {
			return exact, nil
		}
		return nil, fmt.Errorf("it holds %v", value)
	}
	return nil, fmt.Errorf("it holds a %T, not a number", value)
}

// Scaling turns a device's number into the inventory's unit.
type Scaling struct{ scale, offset *big.Rat }

// Apply returns the float64 nearest to raw × scale + offset. It rounds only once, so that the result
// equals a threshold with the same digits: in binary, 4980 × 0.01 is above 49.8.
func (s Scaling) Apply(raw *big.Rat) (float64, error) {
	exact := new(big.Rat).Mul(raw, s.scale)
	value, _ := exact.Add(exact, s.offset).Float64()
	if math.IsInf(value, 0) {
		return 0, errors.New("it is too large to scale")
	}
	return value, nil
}

// Step is what one count of the device's number comes to.
func (s Scaling) Step() float64 {
	step, _ := s.scale.Float64()
	return math.Abs(step)
}

// KeepsZero reports whether the device's 0 is the inventory's.
func (s Scaling) KeepsZero() bool { return s.offset.Sign() == 0 }

func (o options) scaling() (Scaling, error) {
	scale, scaleErr := o.decimal("scale", 1)
	offset, offsetErr := o.decimal("offset", 0)
	if scaleErr == nil && scale.Sign() == 0 {
		scaleErr = errors.New("scale cannot be 0")
	}
	return Scaling{scale, offset}, errors.Join(scaleErr, offsetErr)
}

func (o options) decimal(name string, otherwise int64) (*big.Rat, error) {
	text, given := o[name]
	if !given {
		return Decimal(otherwise)
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		return nil, fmt.Errorf("%s %q is not a finite number with a decimal point", name, text)
	}
	return Decimal(v)
}
