package rpc

import (
	"math/big"
	"regexp"
)

var (
	stringOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[-+.\deE]+`)
	// shortNumber keeps the exact arithmetic cheap.
	shortNumber = regexp.MustCompile(`^-?\d{1,20}(\.\d{1,20})?([eE][-+]?\d{1,2})?$`)
)

// asInteger respells a whole number such as 1000.0 or 1e3, which PowerShell and Python write for a computed one.
// It leaves any other text as it is.
func asInteger(text string) string {
	if shortNumber.MatchString(text) {
		if n, ok := new(big.Rat).SetString(text); ok && n.IsInt() && n.Num().BitLen() <= 64 {
			return n.Num().String()
		}
	}
	return text
}
