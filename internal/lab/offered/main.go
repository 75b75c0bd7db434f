//go:build linux

// Command offered draws the curve of answers against offered load.
//
// Ordinary callers ask a lone server 100 recurring queries a second about 100,000 sensors, and every reply to them is checked.
// One script, at an address of its own, asks new questions about all the temperatures. A ramp finds its best rate of answers.
// It then offers multiples of that rate, each to a new server. Pin this program to cores that the server and the field do not use.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"halden.example/bracket/internal/lab/bench"
)

var (
	program     = flag.String("bracket", "bracket", "the program to measure")
	kind        = flag.String("kind", "counts", "what the script asks: counts or sums")
	partitions  = flag.Int("partitions", 1, "how many partitions the site has")
	serverCores = flag.String("server-cores", "0,1", "the server's cores, as taskset takes them")
	fieldCores  = flag.String("field-cores", "2,3", "the cores of the field and the ordinary callers")
	port        = flag.Int("port", 7400, "the first of three ports")
	seed        = flag.Int("seed", 1, "seed of the site")
	best        = flag.Float64("best", 0, "the best rate, in place of a ramp")
	levels      = flag.String("levels", "0.5,1,2,5,10", "the multiples of the best rate to offer")
)

const (
	// A flood begins after warmUp. Its answers are counted once it has had settle.
	warmUp, floodFor, settle = 10 * time.Second, 13 * time.Second, 3 * time.Second
	longestRamp              = 150 * time.Second
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	if *kind != "counts" && *kind != "sums" {
		return fmt.Errorf("-kind is counts or sums, not %q", *kind)
	}
	var multiples []float64
	for level := range strings.SplitSeq(*levels, ",") {
		times, err := strconv.ParseFloat(level, 64)
		if err != nil {
			return fmt.Errorf("-levels: %w", err)
		}
		multiples = append(multiples, times)
	}
	if *best == 0 {
		if *best, err = ramp(ctx); err != nil {
			return err
		}
	}
	fmt.Println("offered answers refusals  others late untrue")
	for _, times := range multiples {
		if err := level(ctx, times**best); err != nil {
			return err
		}
	}
	return nil
}

// ramp raises the rate by 30% at a time, until two steps in a row gain nothing.
func ramp(ctx context.Context) (float64, error) {
	s, err := startSite(ctx, longestRamp)
	if err != nil {
		return 0, err
	}
	defer s.stop()
	answers := []float64{0, 0, 0}
	for rate := 20.0; time.Since(s.zero) < longestRamp; rate *= 1.3 {
		got, err := flood{s.temperatures, rate, 3 * time.Second, time.Second}.run(ctx)
		if err != nil {
			return 0, err
		}
		answers = append(answers, got.answers)
		if n := len(answers) - 2; slices.Max(answers[n:]) < 1.03*slices.Max(answers[:n]) {
			return slices.Max(answers), nil
		}
	}
	return 0, errors.New("the ramp found no limit")
}

func level(ctx context.Context, rate float64) error {
	s, err := startSite(ctx, warmUp+floodFor)
	if err != nil {
		return err
	}
	defer s.stop()
	got, err := flood{s.temperatures, rate, floodFor, settle}.run(ctx)
	if err != nil {
		return err
	}
	report, err := s.report()
	if err != nil {
		return err
	}
	var others bench.Second
	for _, second := range report.Seconds[warmUp/time.Second:] {
		others = bench.Second{Queries: others.Queries + second.Queries, Answers: others.Answers + second.Answers, Late: others.Late + second.Late}
	}
	fmt.Printf("%7.0f %7.0f %8.0f %6.1f%% %4d %6d\n",
		rate, got.answers, got.refusals, 100*float64(others.Answers)/float64(others.Queries), others.Late, report.Broken()-report.Late)
	return nil
}
