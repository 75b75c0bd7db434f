// Audit tests a recording of what Bracket's clients sent and got against each promise.
// It is a second opinion on `bracket bench`, and imports nothing else from this repository.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"
)

var (
	workload   = flag.String("workload", "", "folder with sensors.csv and values.csv")
	recordings = flag.String("recordings", "", "files of 'bracket bench --save' or 'load --save', separated by commas")
	acks       = flag.String("acks", "", "files of 'bracket simulate --record', separated by commas")
	inventory  = flag.String("inventory", "", "the workload's sensors as 'bracket inventory export' orders them; -acks counts in that order")
	faults     = flag.String("faults", "", "files of the faults that were played, in the form of faults.jsonl, separated by commas")
	clockError = flag.Duration("clock-error", time.Millisecond, "the most that any two machines' clocks differed during the run")
	skew       = flag.Duration("skew", 0, "the most that two field machines' clocks differed; at most -clock-error")
)

func main() {
	flag.Parse()
	a, err := load()
	if err == nil {
		a.run()
		err = a.report(os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func load() (*audit, error) {
	if *workload == "" || *recordings == "" || *acks == "" || *inventory == "" {
		return nil, errors.New("-workload, -recordings, -acks and -inventory are required")
	}
	if *skew < 0 || *skew > *clockError {
		return nil, errors.New("-skew must be from zero to -clock-error")
	}
	g, err := openSensors(*workload)
	if err != nil {
		return nil, err
	}
	a := newAudit(g, clockError.Seconds()*1000)
	a.skew = int64(math.Ceil(skew.Seconds() * 1000))
	err = errors.Join(withFile(filepath.Join(*workload, "values.csv"), g.readValues), a.openAcks(*inventory, splitList(*acks)))
	for _, path := range splitList(*faults) {
		err = errors.Join(err, withFile(path, func(r io.Reader) error { return eachJSON(r, a.addFault) }))
	}
	for i, path := range splitList(*recordings) {
		err = errors.Join(err, withFile(path, func(r io.Reader) error { return a.readRecording(i, r) }))
	}
	return a, err
}
