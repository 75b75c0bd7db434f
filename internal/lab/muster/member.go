package muster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
)

const (
	retryEvery, connectTimeout = 500 * time.Millisecond, 10 * time.Second
	// A clock is read over the quickest of this many round trips.
	clockTrips = 12
	// Hosts hand in their results this far apart, since a crowd would blur the readings of their clocks.
	handInApart = 10 * time.Millisecond
	// zeroFile has time zero in Unix milliseconds, for whoever orders the faults.
	zeroFile = "zero"
)

// Member is any host's part in the exchange.
type Member struct {
	launch.HostRun
	// Patience is how long it tries to hand in its results.
	Patience time.Duration
	Progress io.Writer

	identity *creds.Identity
	log      *hostlog.Log
	toDesk   *http.Client
	desk     string
	schedule hostlog.Schedule

	sampling     sync.WaitGroup
	stopSampling func()
}

// Open reads the host's credentials, and opens its log. The caller must call Close.
func (m *Member) Open(ctx context.Context) (err error) {
	if m.identity, err = creds.Open(ctx, filepath.Join(m.Site, m.Host.Name)); err != nil {
		return err
	}
	m.desk = net.JoinHostPort(m.Hosts.With(launch.Sender)[0].Name, strconv.Itoa(m.Port+portOffset))
	m.toDesk = &http.Client{Transport: &http.Transport{
		TLSClientConfig: m.identity.Dialing(), DialContext: (&net.Dialer{Timeout: connectTimeout}).DialContext, TLSHandshakeTimeout: connectTimeout,
	}}
	if err := os.Remove(filepath.Join(m.Results, zeroFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if m.log, err = hostlog.Open(m.Host.File(m.Results, launch.EventsFile)); err != nil {
		return err
	}
	if err := m.log.Note(hostlog.Started); err != nil {
		return errors.Join(err, m.log.Close())
	}
	ctx, m.stopSampling = context.WithCancel(ctx)
	m.sampling.Go(func() { m.sampleCPU(ctx) })
	return nil
}

// Close closes the log.
func (m *Member) Close() {
	m.stopSampling()
	m.sampling.Wait()
	_ = m.log.Close()
}

// Join says that this host is loaded, and waits for time zero to be announced.
func (m *Member) Join(ctx context.Context) (zero time.Time, err error) {
	if m.Host.Role != launch.Server {
		if err := m.log.Note(hostlog.Loaded); err != nil {
			return zero, err
		}
	}
	var offset hostlog.Offset
	err = m.retry(ctx, func() (err error) {
		if offset, err = m.readClock(ctx); err != nil {
			return err
		}
		return m.call(ctx, http.MethodPost, "/loaded", nil, &m.schedule)
	})
	if err != nil {
		return zero, err
	}
	m.toDesk.CloseIdleConnections() // The first sender is left alone during the run.
	zero = launch.Zero(m.schedule.Zero.UnixMilli())
	fmt.Fprintf(m.Progress, "Time zero is %d, and the run ends %v later.\n", zero.UnixMilli(), m.schedule.End.Sub(m.schedule.Zero).Round(time.Second))
	return zero, errors.Join(m.noteReading(hostlog.Joined, offset), creds.WriteFile(m.Results, zeroFile, fmt.Appendln(nil, zero.UnixMilli())))
}

// Finish waits for the end of the run, and hands in the host's results.
func (m *Member) Finish(ctx context.Context) error {
	if m.Host.Leads() {
		return m.noteReading(hostlog.Finished, hostlog.Offset{})
	}
	clock.Sleep(ctx, time.Until(m.schedule.End)+time.Duration(m.Host.Number)*handInApart)
	ctx, cancel := context.WithTimeout(ctx, m.Patience)
	defer cancel()
	var offset hostlog.Offset
	errClock := m.retry(ctx, func() (err error) {
		offset, err = m.readClock(ctx)
		return err
	})
	if errClock != nil { // The log must still be whole, for it can be copied by hand.
		offset = hostlog.Offset{WithinMs: math.MaxInt32}
	}
	err := errors.Join(m.noteReading(hostlog.Finished, offset), errClock)
	if err == nil {
		err = m.retry(ctx, func() error { return m.handIn(ctx) })
	}
	if err == nil {
		err = m.retry(ctx, func() error { return m.call(ctx, http.MethodPost, "/done", nil, nil) })
	}
	if err != nil {
		return fmt.Errorf("the results are only in %s: %w", m.Results, err)
	}
	return nil
}

func (m *Member) handIn(ctx context.Context) error {
	for _, extension := range resultFiles {
		file, err := os.Open(m.Host.File(m.Results, extension))
		if err == nil {
			err = m.call(ctx, http.MethodPut, "/results/"+extension[1:], file, nil) // It closes the file.
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (m *Member) noteReading(kind hostlog.Kind, offset hostlog.Offset) error {
	reading := &hostlog.Reading{Schedule: m.schedule, Clock: offset}
	if m.Host.Leads() {
		reading.Clock = hostlog.Offset{}
	}
	if proc, err := procfs.NewDefaultFS(); err == nil { // Only Linux has it.
		stat, _ := proc.Stat()
		cpu := stat.CPUTotal
		reading.StolenS, reading.CPUS = cpu.Steal, cpu.User+cpu.Nice+cpu.System+cpu.Idle+cpu.Iowait+cpu.IRQ+cpu.SoftIRQ+cpu.Steal
	}
	return m.log.Add(hostlog.Event{Kind: kind, At: time.Now(), Reading: reading})
}

func (m *Member) readClock(ctx context.Context) (best hostlog.Offset, err error) {
	best.WithinMs = math.Inf(1)
	for range clockTrips {
		var theirs time.Time
		sent := time.Now()
		if err := m.call(ctx, http.MethodGet, "/clock", nil, &theirs); err != nil {
			return best, err
		}
		if half := time.Since(sent) / 2; half.Seconds()*1000 < best.WithinMs {
			best = hostlog.Offset{Ms: sent.Add(half).Sub(theirs).Seconds() * 1000, WithinMs: half.Seconds() * 1000}
		}
	}
	return best, nil
}

// retry says once why it is waiting.
func (m *Member) retry(ctx context.Context, try func() error) error {
	err := try()
	if err != nil && ctx.Err() == nil {
		fmt.Fprintf(m.Progress, "Waiting for the first sender: %v\n", err)
	}
	for err != nil && clock.Sleep(ctx, retryEvery) {
		err = try()
	}
	return err
}

func (m *Member) call(ctx context.Context, method, path string, body io.Reader, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+m.desk+path, body)
	if err != nil {
		return err
	}
	response, err := m.toDesk.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", request.URL, text)
	case err != nil || reply == nil:
		return err
	}
	return json.Unmarshal(text, reply)
}
