package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/live"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
)

func TestServersWithAPulseAnswerThroughARestart(t *testing.T) {
	t.Parallel()
	const stations = 10
	csv, truth := "id,station,quantity,min,max,period_ms,latency_ms,feeder\n", []workload.Series(nil)
	for i := range stations {
		csv, truth = csv+fmt.Sprintf("load-%d,station-%[1]d,load,0,10,200,5,%[1]d\n", i), append(truth, workload.Series{Values: []float64{2}})
	}
	seed := filepath.Join(t.TempDir(), "sensors.csv")
	testtool.Must(t, os.WriteFile(seed, []byte(csv), 0o600))
	s := newSite(t, 3, false, func(c *Config) { c.Inventory, c.PartitionSize = seed, 1 })

	config := sim.Config{Inventory: testtool.MustGet(sheet.Read(strings.NewReader(csv))), Truth: truth, Servers: 3, Seed: 1}
	field := testtool.MustGet(live.New([]sim.Config{config}, func(int) *fieldlink.Links { return s.dialField("field") }, time.Now(), ""))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() {
		if err := field.Run(ctx); err != nil {
			t.Error(err)
		}
	})

	s.awaitAnswer(1, "sum(load)", 2*stations)
	testtool.Eventually(t, "each station has a partition", func() bool {
		status := s.status(1).Field
		return status != nil && len(status.Partitions) == stations
	})
	s.stops[1]()
	s.awaitAnswer(2, "sum(load)", 2*stations)
	s.start(1)
	s.awaitReady(1)
	s.stops[2]()
	s.awaitAnswer(1, "sum(load)", 2*stations)
	s.awaitAnswer(3, `sum(load{feeder="4"})`, 2)
}
