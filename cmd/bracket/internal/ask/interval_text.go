package ask

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"

	"halden.example/bracket/cmd/bracket/internal/cli"
)

// intervalText shortens the bounds by rounding outward, so that what is printed still holds the truth.
func intervalText(low, high float64, unit string) string {
	if low <= -math.MaxFloat64 || high >= math.MaxFloat64 {
		return "nothing is known"
	}
	text := pointText(low)
	if low != high {
		// Four digits of the width, but none of the noise that a sum's outward rounding leaves.
		width := max(high-low, 1e-6*math.Abs(high))
		decimals := max(0, 3-int(math.Floor(math.Log10(width))))
		text = decimalText(low, decimals, -1) + " to " + decimalText(high, decimals, +1)
	}
	return strings.TrimSpace(text + " " + cli.TerminalSafe(unit))
}

// pointText drops the noise that rounding leaves in the last digits of an exact sum, as in 609.9999999999993.
// That moves it by at most a tenth of what the first promise allows for rounding. A whole number keeps every digit.
func pointText(value float64) string {
	short, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 10, 64), 64)
	if value != math.Trunc(value) && math.Abs(short-value) <= 1e-13*math.Abs(value) {
		value = short
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// decimalText rounds down if direction is -1, and up if it is +1.
func decimalText(value float64, decimals int, direction int64) string {
	text := strconv.FormatFloat(value, 'f', decimals, 64)
	if nearest, _ := strconv.ParseFloat(text, 64); float64(direction)*(nearest-value) < 0 {
		exact, _ := new(big.Rat).SetString(text)
		step, _ := new(big.Rat).SetString(fmt.Sprintf("%de-%d", direction, decimals))
		text = exact.Add(exact, step).FloatString(decimals)
	}
	if decimals > 0 {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	return text
}
