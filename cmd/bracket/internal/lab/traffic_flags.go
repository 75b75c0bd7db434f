package lab

import (
	"errors"
	"time"

	"halden.example/bracket/internal/lab/workload"
)

// trafficFlags choose a workload with its queries.
type trafficFlags struct {
	gridFlags
	QPS      float64       `name:"qps" help:"Queries a second on the built-in grid." default:"3000"`
	Duration time.Duration `help:"Length of the built-in traffic, of which the first 30 s are warm-up." default:"2m"`
	ageFlags
}

func (f *trafficFlags) open() (*workload.Workload, []workload.Query, error) {
	w, err := f.aged(f.choose(f.QPS, f.Duration))
	if err != nil {
		return nil, nil, err
	}
	queries, err := w.Queries()
	if err != nil {
		return nil, nil, err
	}
	if len(queries) == 0 {
		return nil, nil, errors.New("the workload has no queries")
	}
	return w, queries, nil
}
