package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/lab/workload"
)

// gridFlags choose a workload.
type gridFlags struct {
	Workload string  `help:"Folder of a workload. Without it, the built-in grid." type:"existingdir" placeholder:"DIR"`
	Seed     uint64  `help:"Seed of the built-in grid, and of the field's delays." default:"1"`
	Scale    float64 `help:"Size of the built-in grid; 1 is 100,000 sensors." default:"1"`
}

// choose opens the folder, or makes the built-in grid with traffic of that rate and length. Zero means the default.
func (f *gridFlags) choose(qps float64, duration time.Duration) (*workload.Workload, error) {
	if f.Workload != "" {
		return workload.Open(f.Workload)
	}
	return workload.Builtin(f.Seed, workload.Options{Scale: f.Scale, QPS: qps, Duration: duration})
}

// fieldPart is one of several processes that share a simulated field.
type fieldPart struct{ index, of int }

func (p *fieldPart) UnmarshalText(text []byte) error {
	index, of, _ := strings.Cut(string(text), "/")
	var errIndex, errOf error
	p.index, errIndex = strconv.Atoi(index)
	p.of, errOf = strconv.Atoi(of)
	if errIndex != nil || errOf != nil || p.index < 1 || p.index > p.of {
		return fmt.Errorf("%q is not i/N with i from 1 to N, such as 2/4", text)
	}
	return nil
}

func (p *fieldPart) hosts(station int) bool { return station%p.of == p.index-1 }
