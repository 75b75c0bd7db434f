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
	"testing"
	"time"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/driver"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/lab/workload"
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
		quantities = append(quantities, w.Inventory.Sensors[point*len(truth)/n].Quantity)
	}
	return quantities, func(point int) float64 { return truth[point*len(truth)/n].At(int64(time.Since(began) / time.Second)) }
}

// enrolMeters makes the inventory one station, north, with a point of each of these quantities.
func (s *site) enrolMeters(quantities []string, periodMs int, read func(point int) float64) {
	var csv strings.Builder
	address := meters(s.t, read)
	csv.WriteString("id,station,quantity,min,max,period_ms,feeder,source\n")
	for point, quantity := range quantities {
		fmt.Fprintf(&csv, "%s-%d,north,%[1]s,0,300,%[3]d,%d,modbus://%s/holding/%d?type=float32&order=abcd\n", quantity, point, periodMs, point%4, address, 2*point)
	}
	s.do(1, "PUT /v1/inventory?if_version=1&retire=3", csv.String(), nil)
}

func (s *site) startStation(addresses []string) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	config := driver.Config{
		Stations: []string{"north"}, Servers: len(addresses), Links: s.dialFieldAt(ctx, "field", addresses),
		Devices: device.NewNetwork(device.Options{Dir: s.t.TempDir()}),
	}
	var running sync.WaitGroup
	running.Go(func() { driver.Run(ctx, config) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}
