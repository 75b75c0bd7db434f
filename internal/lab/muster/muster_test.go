package muster

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// threeMembers share one address, and each has a folder of its own.
func threeMembers(t *testing.T) (sender, server, field *Member) {
	t.Helper()
	hosts := launch.Hosts{
		{Name: "127.0.0.1", Role: launch.Sender, Number: 1}, {Name: "localhost", Role: launch.Server, Number: 1}, {Name: "north", Role: launch.Field, Number: 1},
	}
	site, port := filepath.Join(t.TempDir(), "site"), testtool.Ports(t)
	testtool.Must(t, hosts.CreateSite(site, testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.02})).Inventory))
	open := func(host launch.Host) *Member {
		m := &Member{Patience: time.Minute, Progress: io.Discard, HostRun: launch.HostRun{Hosts: hosts, Host: host, Site: site, Results: t.TempDir(), Listen: "127.0.0.1", Port: port}}
		testtool.Must(t, m.Open(t.Context()))
		t.Cleanup(m.Close)
		return m
	}
	return open(hosts[0]), open(hosts[1]), open(hosts[2])
}

func (m *Member) await(t *testing.T, kind hostlog.Kind) hostlog.Event {
	t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(pollEvery) {
		for _, e := range testtool.MustGet(hostlog.Read(m.Host.File(m.Results, launch.EventsFile))) {
			if e.Kind == kind {
				return e
			}
		}
	}
	t.Fatalf("%s never logged %q", m.Host.Name, kind)
	return hostlog.Event{}
}

func TestPartingAndLossAreLoggedWhenTheyHappen(t *testing.T) {
	t.Parallel()
	_, server, field := threeMembers(t)
	run := func(task func(context.Context) error) (stop func()) {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- task(ctx) }()
		return func() { cancel(); testtool.Must(t, <-ended) }
	}
	began := time.Now()
	stopPings := run(field.ping)
	parted := field.await(t, hostlog.Parted)
	mended := time.Now()
	defer run(server.echo)()
	reached := field.await(t, hostlog.Reached)
	stopPings()
	if mended.Sub(parted.At) < hostlog.LeastParting*9/10 || parted.At.Before(began) || reached.At.Before(mended) {
		t.Errorf("a parting from %v to %v was logged as from %v to %v", began, mended, parted.At, reached.At)
	}
	if last := server.await(t, hostlog.LastHeard); last.Field != 1 || last.At.Before(mended) || time.Since(last.At) < hostlog.LeastParting {
		t.Errorf("the silence was logged as %+v", last)
	}
}

func TestDeskNamesTheMissingAndTakesOnlyResults(t *testing.T) {
	t.Parallel()
	sender, server, field := threeMembers(t)
	desk := testtool.MustGet(sender.OpenDesk(t.Context()))
	defer desk.Close()
	var joining sync.WaitGroup
	joining.Go(func() { _, _ = field.Join(t.Context()) })
	for len(desk.absentFrom(&desk.loaded)) > 1 {
		time.Sleep(pollEvery)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if missing := desk.AwaitLoaded(ended); !slices.Equal(missing, []string{"localhost"}) {
		t.Errorf("the missing are %v", missing)
	}
	zero := time.UnixMilli(1234)
	desk.Announce(hostlog.Schedule{Zero: zero, End: zero})
	joining.Wait()
	if late := testtool.MustGet(server.Join(t.Context())); !field.schedule.Zero.Equal(zero) || !late.Equal(zero) {
		t.Errorf("time zero is %v for the field, and %v for a latecomer", field.schedule.Zero, late)
	}
	testtool.Must(t, field.Finish(t.Context()))
	testtool.MustGet(os.Stat(field.Host.File(sender.Results, launch.EventsFile)))
	if err := field.call(t.Context(), http.MethodPut, "/results/txt", strings.NewReader("x"), nil); err == nil || !strings.Contains(err.Error(), "not a kind of result") {
		t.Errorf("another file gave %v", err)
	}
	anonymous := field.identity.Dialing()
	anonymous.Certificates = []tls.Certificate{}
	field.toDesk = &http.Client{Transport: &http.Transport{TLSClientConfig: anonymous}}
	if _, err := field.readClock(t.Context()); err == nil {
		t.Error("a caller without credentials was answered")
	}
}
