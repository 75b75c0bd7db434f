package lab

import (
	"fmt"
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

// arguments make another process choose the same workload.
func (f *gridFlags) arguments() []string {
	args := []string{"--seed", fmt.Sprint(f.Seed), "--scale", fmt.Sprint(f.Scale)}
	if f.Workload != "" {
		args = append(args, "--workload", f.Workload)
	}
	return args
}
