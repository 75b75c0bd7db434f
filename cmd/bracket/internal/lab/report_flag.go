package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
)

// reportFlag is embedded by the commands that judge a run.
type reportFlag struct {
	Report string `help:"File for the JSON report." type:"path" placeholder:"FILE"`
}

// AfterApply tries the file, so that a wrong path does not cost a whole run.
func (f *reportFlag) AfterApply() error {
	if f.Report == "" {
		return nil
	}
	return os.WriteFile(f.Report, nil, 0o600)
}

func (f *reportFlag) conclude(recording *bench.Recording, j bench.Judgement) error {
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
