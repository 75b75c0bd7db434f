package server

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// listen calls serve for each connection to the address that it returns, until the test ends.
func listen(tb testing.TB, serve func(net.Conn)) string {
	listener := testtool.MustGet(new(net.ListenConfig).Listen(tb.Context(), "tcp", "127.0.0.1:0"))
	context.AfterFunc(tb.Context(), func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(tb.Context(), func() { _ = conn.Close() })
			go func() { serve(conn); _ = conn.Close() }()
		}
	}()
	return listener.Addr().String()
}

// meters is a Modbus device whose registers hold a float32 for each point.
func meters(tb testing.TB, read func(point int) float64) (address string) {
	return listen(tb, func(conn net.Conn) {
		var request [12]byte
		for _, err := io.ReadFull(conn, request[:]); err == nil; _, err = io.ReadFull(conn, request[:]) {
			first, count := int(binary.BigEndian.Uint16(request[8:])), int(binary.BigEndian.Uint16(request[10:]))
			reply := []byte{request[0], request[1], 0, 0, 0, byte(3 + 2*count), request[6], request[7], byte(2 * count)}
			for point := first / 2; point < (first+count)/2; point++ {
				reply = binary.BigEndian.AppendUint32(reply, math.Float32bits(float32(read(point))))
			}
			_, _ = conn.Write(reply)
		}
	})
}

// gridPoints is so many of the built-in grid's signals, which move once a second.
func gridPoints(n int) (quantities []string, read func(point int) float64) {
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.02}))
	truth, began := testtool.MustGet(w.Truth(nil)), time.Now()
	for point := range n {
		quantities = append(quantities, w.Inventory.List()[point*len(truth)/n].Quantity)
	}
	return quantities, func(point int) float64 { return truth[point*len(truth)/n].At(int64(time.Since(began) / time.Second)) }
}

// enrolMeters makes the inventory one station, north, with a point of each of these quantities.
func (s *site) enrolMeters(quantities []string, periodMs int, read func(point int) float64) {
	var csv strings.Builder
	address := meters(s.t, read)
	csv.WriteString("id,station,quantity,min,max,period_ms,feeder,source,assume\n")
	for point, quantity := range quantities {
		fmt.Fprintf(&csv, "%s-%d,north,%[1]s,0,300,%[3]d,%d,modbus://%s/holding/%d?type=float32&order=abcd,reports_loss sole_master\n", quantity, point, periodMs, point%4, address, 2*point)
	}
	s.do(1, "PUT /v1/inventory?if_version=1&retire=3", csv.String(), nil)
}

func (s *site) startStation(addresses []string) {
	config := driver.Config{
		Stations: []string{"north"}, Servers: len(addresses), Links: s.dialFieldAt("field", addresses),
		Devices: device.NewNetwork(device.Options{Dir: s.t.TempDir()}),
	}
	var running sync.WaitGroup
	running.Go(func() { driver.Run(s.t.Context(), config) })
	s.t.Cleanup(running.Wait)
}

// relays stand before the field ports. opened gives each connection a test, which is asked before any bytes are passed on.
func (s *site) relays(opened func() (pass func(n int) bool)) (addresses []string) {
	pipe := func(to, from net.Conn, pass func(int) bool) {
		buffer := make([]byte, 256)
		for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
			if pass(n) {
				_, _ = to.Write(buffer[:n])
			}
		}
		_ = to.Close()
	}
	for _, address := range s.fieldAddresses() {
		addresses = append(addresses, listen(s.t, func(station net.Conn) {
			if server, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", address); err == nil {
				pass := opened()
				go pipe(station, server, pass)
				pipe(server, station, pass)
			}
		}))
	}
	return addresses
}

func TestThinLinkGivesAFirstAnswer(t *testing.T) {
	t.Parallel()
	s, line := newSite(t, 3, true), rate.NewLimiter(2000, 256)
	_, read := gridPoints(200)
	s.enrolMeters(strings.Fields(strings.Repeat("load ", 200)), 1000, read)
	began := time.Now()
	s.startStation(s.relays(func() func(int) bool {
		return func(n int) bool { return line.WaitN(t.Context(), n) == nil }
	}))
	request := api.Request{Query: "sum(load)", Accuracy: api.Accuracy{Given: true, Value: 1, Percent: true}, DeadlineMs: 5000}
	testtool.Within(t, time.Minute, "2 kB/s, for all links and both ways, brings an answer", func() bool { return s.ask(1, request).Status == api.Answer })
	t.Log("it took", time.Since(began))
	for n := range s.configs {
		if f := s.status(n).Field; f.Bytes < 4000 || float64(f.Bytes) > 2*2000*time.Since(began).Seconds() || f.BytesPerS <= 0 || f.StreamBytesPerS != 800 {
			t.Errorf("server %d shows %+v", n, f)
		}
	}
}

func TestLinkThatTakesBytesAndDeliversNoneIsDialledAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	s.enrolMeters([]string{"load"}, 200, func(int) float64 { return 7 })
	var opened, muteThrough atomic.Int64
	s.startStation(s.relays(func() func(int) bool {
		number := opened.Add(1)
		return func(int) bool { return number > muteThrough.Load() }
	}))
	for muted := range int64(2) {
		muteThrough.Store(muted)
		time.Sleep(400 * time.Millisecond) // The evidence that came before runs out.
		testtool.Within(t, time.Minute, "the station is heard", func() bool { return answers(s.ask(1, totalLoad), 7) })
	}
	if opened.Load() != 2 {
		t.Errorf("it made %d connections", opened.Load())
	}
}
