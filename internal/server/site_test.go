package server

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/live"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// The sensors read 1, 2 and 3, always.
const sensorsCSV = `id,station,quantity,min,max,period_ms,latency_ms,feeder
a,north,load,0,10,200,5,1
b,north,load,0,10,200,5,1
c,south,load,0,10,200,5,2
`

// site is servers and a simulated field in this process, joined by real sockets.
type site struct {
	t       testing.TB
	dir     string
	configs map[int]Config
	stops   map[int]func()
	// authority is nil for a plain site.
	authority *creds.Site
	admin     *client.Client
}

func freeAddresses(t testing.TB, n int) (addresses []string) {
	t.Helper()
	first := testtool.Ports(t)
	for i := range n {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", first+i))
	}
	return addresses
}

func newSite(t testing.TB, servers int, secured bool, adjust ...func(*Config)) *site {
	t.Helper()
	s := &site{t: t, dir: t.TempDir(), configs: map[int]Config{}, stops: map[int]func(){}}
	seed := filepath.Join(s.dir, "sensors.csv")
	testtool.Must(t, os.WriteFile(seed, []byte(sensorsCSV), 0o600))
	if secured {
		var err error
		s.authority, err = creds.Create(filepath.Join(s.dir, "credentials"), creds.Party{Name: "field", Stations: []string{"north", "south"}})
		testtool.Must(t, err)
	}
	free, peers := freeAddresses(t, 3*servers), map[int]string{}
	for n := 1; n <= servers; n++ {
		name := fmt.Sprint("server-", n)
		c := Config{ID: n, HTTP: free[3*n-3], Field: free[3*n-2], Peers: peers, Data: filepath.Join(s.dir, name), Inventory: seed, RecordMiB: 64}
		peers[n] = free[3*n-1]
		if secured {
			testtool.Must(t, s.authority.Issue(creds.Party{Name: name, Server: true, Hosts: []string{"127.0.0.1"}}))
			c.Credentials = s.authority.Folder(name)
		}
		for _, change := range adjust {
			change(&c)
		}
		if secured {
			testtool.Must(t, disk.PermitFounding(c.Data))
		}
		s.configs[n] = c
	}
	for n := range s.configs {
		s.start(n)
	}
	token := ""
	if secured {
		token = tokenOf(s.authority)
	}
	s.admin = s.connect(token)
	for n := range s.configs {
		s.awaitReady(n)
	}
	return s
}

func (s *site) start(n int) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	config := s.configs[n]
	running.Go(func() {
		if err := Run(ctx, config); err != nil {
			s.t.Errorf("server %d: %v", n, err)
		}
	})
	s.stops[n] = func() { cancel(); running.Wait() }
	s.t.Cleanup(s.stops[n])
}

func (s *site) awaitReady(n int) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprint("server ", n, " is ready"), func() bool { return s.callServer(s.admin, n, "GET /readyz", "", nil) == nil })
}

func (s *site) connect(token string) *client.Client {
	s.t.Helper()
	config := client.Config{Token: token}
	for n := 1; n <= len(s.configs); n++ {
		config.Servers = append(config.Servers, s.configs[n].HTTP)
	}
	if s.authority != nil {
		config.CAFile = filepath.Join(s.authority.Folder(creds.AdminFolder), creds.AuthorityFile)
	}
	c, err := client.New(config)
	testtool.Must(s.t, err)
	s.t.Cleanup(c.Close)
	return c
}

// callServer sends "METHOD /path" to one server. The result is nil, a *string or a value for JSON.
func (s *site) callServer(c *client.Client, n int, line, body string, result any) error {
	method, path, _ := strings.Cut(line, " ")
	response, err := c.CallServer(s.t.Context(), n-1, method, path, []byte(body))
	if err != nil || result == nil {
		return err
	}
	if text, ok := result.(*string); ok {
		*text = string(response)
		return nil
	}
	return json.Unmarshal(response, result)
}

func (s *site) do(n int, line, body string, result any) {
	s.t.Helper()
	if err := s.callServer(s.admin, n, line, body, result); err != nil {
		s.t.Fatalf("%s on server %d: %v", line, n, err)
	}
}

func (s *site) status(n int) (status httpapi.Status) {
	s.t.Helper()
	s.do(n, "GET /v1/status", "", &status)
	return status
}

func (s *site) follower() int { return s.status(1).Leader%len(s.configs) + 1 }

func (s *site) fieldAddresses() (addresses []string) {
	for n := 1; n <= len(s.configs); n++ {
		addresses = append(addresses, s.configs[n].Field)
	}
	return addresses
}

func (s *site) dialField(party string) *fieldlink.Links {
	return s.dialFieldAt(party, s.fieldAddresses())
}

func (s *site) dialFieldAt(party string, addresses []string) *fieldlink.Links {
	s.t.Helper()
	var secure func() *tls.Config
	if s.authority != nil {
		identity, err := creds.Open(s.t.Context(), s.authority.Folder(party))
		testtool.Must(s.t, err)
		secure = identity.Dialing
	}
	return fieldlink.Dial(s.t.Context(), addresses, secure)
}

// startField returns once the servers give exact answers.
func (s *site) startField() (stop func()) { return s.startFieldWith(3) }

// startFieldWith gives sensor c another reading.
func (s *site) startFieldWith(c float64) (stop func()) {
	s.t.Helper()
	sensors, err := sheet.Read(strings.NewReader(sensorsCSV))
	testtool.Must(s.t, err)
	truth := []workload.Series{{Values: []float64{1}}, {Values: []float64{2}}, {Values: []float64{c}}}
	process, err := live.New([]sim.Config{{Inventory: sensors, Truth: truth, Servers: len(s.configs), Seed: 1}}, func(int) *fieldlink.Links { return s.dialField("field") }, time.Now(), "")
	testtool.Must(s.t, err)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(s.t.Context())
	running.Go(func() {
		if err := process.Run(ctx); err != nil {
			s.t.Error(err)
		}
	})
	s.t.Cleanup(running.Wait)
	testtool.Eventually(s.t, "the field answers", func() bool {
		reply := s.ask(1, totalLoad)
		return reply.Status == api.Answer || c > 10 && reply.OutOfRange != nil
	})
	return func() { cancel(); running.Wait() }
}

var totalLoad = api.Request{Query: "sum(load)", Accuracy: api.Within(0.5), DeadlineMs: 2000}

func (s *site) ask(n int, request api.Request) *api.Reply {
	s.t.Helper()
	body, err := json.Marshal(request)
	testtool.Must(s.t, err)
	reply := new(api.Reply)
	s.do(n, "POST /v1/query", string(body), reply)
	return reply
}

func answers(reply *api.Reply, truth float64) bool {
	return reply.Status == api.Answer && reply.Low <= truth && truth <= reply.High
}

func (s *site) stopAll() {
	var stopping sync.WaitGroup
	for _, stop := range s.stops {
		stopping.Go(stop)
	}
	stopping.Wait()
}

func (s *site) awaitAlive(n int) {
	s.t.Helper()
	testtool.Eventually(s.t, fmt.Sprint("server ", n, " is alive"), func() bool { return s.callServer(s.admin, n, "GET /healthz", "", nil) == nil })
}
