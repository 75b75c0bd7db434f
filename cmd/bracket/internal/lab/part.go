package lab

import (
	"fmt"
	"strconv"
	"strings"
)

// part is one of several processes that share a simulated field, or its queries.
type part struct{ index, of int }

func (p *part) UnmarshalText(text []byte) error {
	index, of, _ := strings.Cut(string(text), "/")
	var errIndex, errOf error
	p.index, errIndex = strconv.Atoi(index)
	p.of, errOf = strconv.Atoi(of)
	if errIndex != nil || errOf != nil || p.index < 1 || p.index > p.of {
		return fmt.Errorf("%q is not i/N with i from 1 to N, such as 2/4", text)
	}
	return nil
}

func (p *part) hosts(station int) bool { return station%p.of == p.index-1 }
