package server

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

// headerBytes is IPv4 and TCP with timestamps. A plain stream sends one TLS record a second, which TCP acknowledges.
const headerBytes, streamOverhead = 52, 2*52 + 22 + 8

// wireBytes asks the kernel what this process's connections to these addresses have carried, with the headers of every packet.
func wireBytes(addresses []string) (total uint64) {
	for fd := range 4096 {
		peer, _ := unix.Getpeername(fd)
		if to, ok := peer.(*unix.SockaddrInet4); ok && slices.Contains(addresses, fmt.Sprint("127.0.0.1:", to.Port)) {
			info := testtool.MustGet(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO))
			total += info.Bytes_sent + info.Bytes_received + headerBytes*uint64(info.Segs_out+info.Segs_in)
		}
	}
	return total
}

type repeated struct {
	EveryS int `json:"every_s"`
	api.Request
}

// BenchmarkStationBytes measures one station of Modbus meters, under TLS and with two spare links. A round is a minute,
// after half a minute to settle.
func BenchmarkStationBytes(b *testing.B) {
	var dozen []repeated
	testtool.Must(b, json.Unmarshal(testtool.MustGet(os.ReadFile("testdata/dozen-questions.json")), &dozen))
	var exact []repeated
	for _, quantity := range []string{"load", "voltage", "temperature"} {
		exact = append(exact, repeated{1, api.Request{Query: "sum(" + quantity + ")", Accuracy: api.Within(0), DeadlineMs: 500}})
	}
	for _, points := range []int{100, 1000} {
		for name, questions := range map[string][]repeated{"idle": nil, "dozen": dozen, "exact": exact, "exact-of-noise": exact} {
			b.Run(fmt.Sprint(points, "/", name), func(b *testing.B) {
				quantities, read := gridPoints(points)
				if name == "exact-of-noise" {
					read = func(int) float64 { return 300 * rand.Float64() }
				}
				measureStation(b, quantities, read, questions)
			})
		}
	}
}

func measureStation(b *testing.B, quantities []string, read func(int) float64, questions []repeated) {
	s := newSite(b, 3, true)
	s.enrolMeters(quantities, 1000, read)
	s.startStation(s.fieldAddresses())
	var asking sync.WaitGroup
	var refusals atomic.Int64
	b.Cleanup(asking.Wait)
	for i, q := range questions {
		asking.Go(func() {
			// Callers keep no step with the samples, or with each other.
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for clock.Sleep(b.Context(), time.Duration(float64(q.EveryS)*float64(time.Second)*(0.9+0.2*random.Float64()))) {
				if reply, err := s.admin.Query(b.Context(), q.Request); err != nil || reply.Status != api.Answer {
					refusals.Add(1)
				}
			}
		})
	}
	time.Sleep(30 * time.Second)
	before, probes := wireBytes(s.fieldAddresses()), s.status(1).Field.Probes
	for refusals.Store(0); b.Loop(); {
		time.Sleep(time.Minute)
	}
	perSecond := float64(wireBytes(s.fieldAddresses())-before) / b.Elapsed().Seconds()
	b.ReportMetric(perSecond, "B/s")
	b.ReportMetric(perSecond/float64(4*len(quantities)+streamOverhead), "of-a-stream")
	b.ReportMetric(float64(s.status(1).Field.Probes-probes), "probes")
	b.ReportMetric(float64(refusals.Load()), "refusals")
}
