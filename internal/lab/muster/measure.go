package muster

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/model/clock"
)

// The kernel counts in steps of 10 ms, so shorter samples would say little more.
const sampleEvery = 200 * time.Millisecond

// sampleCPU adds to the host's file until ctx ends. A run is worth more than its samples, so a failure only ends them.
func (m *Member) sampleCPU(ctx context.Context) {
	before, err := readCPU()
	if err != nil {
		return
	}
	file, err := os.OpenFile(m.Host.File(m.Results, launch.CPUFile), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	for from := time.Now(); err == nil && clock.Sleep(ctx, sampleEvery); {
		var total hostlog.CPU
		if total, err = readCPU(); err == nil {
			sample := hostlog.CPUSample{From: from, Until: time.Now(), CPU: total}
			sample.CPU.Add(before, -1)
			from, before = sample.Until, total
			_, err = file.Write(sample.AppendLine(nil))
		}
	}
}

// noteReady logs when this host's server first takes queries.
func (m *Member) noteReady(ctx context.Context) error {
	own := &http.Client{Transport: &http.Transport{TLSClientConfig: m.identity.Dialing()}}
	defer own.CloseIdleConnections()
	address := net.JoinHostPort(cmp.Or(m.Listen, m.Host.Name), strconv.Itoa(m.Port))
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/readyz", nil)
	for err == nil && clock.Sleep(ctx, pollEvery) {
		if response, err := own.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return m.log.Note(hostlog.Loaded)
		}
	}
	return err
}
