package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
)

// trafficFlags choose a workload with its queries, and say where its report goes.
type trafficFlags struct {
	gridFlags
	QPS      float64       `name:"qps" help:"Queries a second on the built-in grid." default:"3000"`
	Duration time.Duration `help:"Length of the built-in traffic, of which the first 30 s are warm-up." default:"2m"`
	Report   string        `help:"File for the JSON report." type:"path" placeholder:"FILE"`
}

// open also tries the report's file, so that a wrong path does not cost a whole run.
func (f *trafficFlags) open() (*workload.Workload, []workload.Query, error) {
	w, err := f.choose(f.QPS, f.Duration)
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
	if f.Report != "" {
		err = os.WriteFile(f.Report, nil, 0o600)
	}
	return w, queries, err
}

func (f *trafficFlags) conclude(recording *bench.Recording, j bench.Judgement) error {
	fmt.Fprintf(os.Stderr, "Judging %d replies.\n", len(recording.Records))
	report, err := bench.NewReport(recording, j)
	if err != nil {
		return err
	}
	fmt.Print(report)
	if f.Report != "" {
		text, err := json.MarshalIndent(report, "", "  ")
		if err := errors.Join(err, os.WriteFile(f.Report, append(text, '\n'), 0o600)); err != nil {
			return err
		}
	}
	if !report.Valid {
		return cli.Failed
	}
	return nil
}
