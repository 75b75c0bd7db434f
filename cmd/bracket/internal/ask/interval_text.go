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
	text := strconv.FormatFloat(low, 'f', -1, 64)
	if low != high {
		// Four digits of the width, but none of the noise that a sum's outward rounding leaves.
		width := max(high-low, 1e-6*math.Abs(high))
		decimals := max(0, 3-int(math.Floor(math.Log10(width))))
		text = decimalText(low, decimals, -1) + " to " + decimalText(high, decimals, +1)
	}
	return strings.TrimSpace(text + " " + cli.TerminalSafe(unit))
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
