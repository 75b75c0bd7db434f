package live

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
	"halden.example/bracket/internal/transport/socket"
)

const period = 50 * time.Millisecond

// server makes the one sensor of station s stream, and acknowledges every frame.
type server struct{ hub *fieldlink.Hub }

func (l *server) LinkUp(link uint64) { l.send(link) }
func (l *server) LinkDown(uint64)    {}

func (l *server) send(link uint64, orders ...wire.Order) {
	l.hub.Send(link, &wire.Down{Generation: 1, Server: 1, Serving: true, Orders: orders})
}

func (l *server) FromField(link uint64, up *wire.Up) {
	if up.Ping {
		l.send(link)
	}
	for _, frame := range up.Frames {
		order := wire.Order{Station: "s", Ack: frame.Seq}
		if frame.Hello {
			order.Incarnation = 1
			order.SensorList = &wire.SensorList{Digest: 1, Sensors: []wire.Spec{{ID: "a", Max: 9, Period: period, MaxRate: math.Inf(1)}}}
		} else if frame.Snapshot {
			order.Commands = []wire.Command{{Probe: true, Terms: wire.Terms{Rule: wire.Stream}}}
		}
		l.send(link, order)
	}
}

func TestProcessMetersAndRecordsOverARealLink(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	listener, l := testtool.MustGet(socket.Listen(ctx, "127.0.0.1:0", socket.ResendInCrowds)), &server{}
	l.hub = fieldlink.NewHub(l, nil)
	go l.hub.Serve(ctx, listener)

	v := testtool.MustGet(inventory.New([]inventory.Sensor{{
		ID: "a", Station: "s", Quantity: "q", Limits: interval.Interval{Hi: 9}, Period: period, MaxRate: math.Inf(1), Cost: 3,
	}}, nil))
	path := filepath.Join(t.TempDir(), "record")
	busy := sim.Config{Inventory: v, Truth: []workload.Series{{Values: []float64{5}}}, Servers: 1}
	idle := busy
	idle.Hosts = func(int) bool { return false }
	dial := func(int) *fieldlink.Links { return fieldlink.Dial(ctx, []string{listener.Addr().String()}, nil) }
	p := testtool.MustGet(New([]sim.Config{idle, busy}, dial, time.Now(), path))
	ended := make(chan error)
	go func() { ended <- p.Run(ctx) }()
	testtool.Within(t, time.Minute, "five reports are recorded", func() bool { return len(testtool.MustGet(record.Read(path))) >= 5 })

	call := func(controls bool, method, target string) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		p.Handler(controls).ServeHTTP(response, httptest.NewRequest(method, target, nil))
		return response
	}
	var totals sim.Totals
	if err := json.Unmarshal(call(false, http.MethodGet, "/field").Body.Bytes(), &totals); err != nil || totals.SensorCost < 15 || totals.Bytes == 0 {
		t.Errorf("totals %+v, error %v", totals, err)
	}
	logged, log := io.Pipe()
	go func() { _ = p.LogTotals(ctx, log) }()
	var reading sim.Reading
	if err := json.NewDecoder(logged).Decode(&reading); err != nil || reading.At < time.Second || reading.Totals.SensorCost < totals.SensorCost {
		t.Errorf("the log begins with %+v, error %v", reading, err)
	}
	_ = logged.Close()
	for target, want := range map[string]int{
		"/cut?station=s&for_ms=10": http.StatusNoContent,
		"/cut?station=t&for_ms=10": http.StatusNotFound,
		"/cut?station=s&for_ms=-1": http.StatusBadRequest,
	} {
		if got := call(true, http.MethodPost, target).Code; got != want {
			t.Errorf("POST %s gave %d, want %d", target, got, want)
		}
		if got := call(false, http.MethodPost, target).Code; got != http.StatusNotFound {
			t.Errorf("without controls, POST %s gave %d", target, got)
		}
	}
	stop()
	testtool.Must(t, <-ended)
	if first := testtool.MustGet(record.Read(path))[0]; first.Incarnation != 1 || first.Seq != 1 || first.Acked < first.Sent {
		t.Errorf("the first report is %+v", first)
	}
}
