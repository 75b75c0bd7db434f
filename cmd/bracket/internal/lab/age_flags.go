package lab

import (
	"fmt"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// ageFlags give a workload's queries an age.
type ageFlags struct {
	MaxAge   time.Duration `help:"Let the queries accept an instant up to so long ago." placeholder:"DURATION"`
	AgedFrom time.Duration `help:"Give that age only to the queries with at least this deadline." placeholder:"DURATION"`
}

// aged takes the result of choosing a workload.
func (f *ageFlags) aged(w *workload.Workload, err error) (*workload.Workload, error) {
	switch {
	case err != nil:
		return nil, err
	case f.MaxAge < 0 || f.MaxAge.Milliseconds() > api.MostAgeMs:
		return nil, fmt.Errorf("--max-age must be from 0 to %ds, not %v", api.MostAgeMs/1000, f.MaxAge)
	}
	return w.Aged(f.MaxAge, f.AgedFrom), nil
}
