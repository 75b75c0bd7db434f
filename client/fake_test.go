package client

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/stutter"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/tagged"
)

var (
	anAnswer  = api.Reply{Status: api.Answer, Low: 1, High: 2}
	aQuestion = api.Request{Query: "sum(load)", Accuracy: api.Within(5), DeadlineMs: 10_000}
)

func refusal(reason api.Reason, width float64) *api.Reply {
	return &api.Reply{Status: api.Refusal, Reason: reason, High: width}
}

// fake is a server whose reply can be set, and which can be paused like a stopped process.
type fake struct {
	*httptest.Server
	reply   atomic.Pointer[api.Reply]
	interim atomic.Pointer[api.Reply]
	delay   atomic.Int64
	queries atomic.Int64
	streams atomic.Int64
	last    atomic.Pointer[api.Request]
	running sync.RWMutex
	paused  bool
	// Once it is refusing, only newer connections than the old ones have their queries answered.
	refusing atomic.Bool
	old      sync.Map
}

func (f *fake) pause() {
	f.running.Lock()
	f.paused = true
}

func (f *fake) resume() {
	if f.paused {
		f.paused = false
		f.running.Unlock()
	}
}

func (f *fake) kill() {
	_ = f.Config.Close()
}

// pausable is a fake's listener. While the fake is paused, connections are made but nothing is sent on them.
type pausable struct {
	net.Listener
	running *sync.RWMutex
}

func (l pausable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.running}, err
}

type pausableConn struct {
	net.Conn
	running *sync.RWMutex
}

func (c pausableConn) Write(p []byte) (int, error) {
	c.running.RLock()
	defer c.running.RUnlock()
	return c.Conn.Write(p)
}

// respond takes an empty request as a health check.
func (f *fake) respond(body []byte) (int, []byte) {
	if len(body) == 0 && f.reply.Load().Reason == api.NoQuorum {
		return http.StatusServiceUnavailable, []byte(`{"code":"unavailable"}`)
	}
	var request api.Request
	if json.Unmarshal(body, &request) == nil {
		f.queries.Add(1)
		f.last.Store(&request)
		time.Sleep(time.Duration(f.delay.Load()))
	}
	reply, _ := json.Marshal(f.reply.Load())
	return http.StatusOK, reply
}

func (f *fake) stream(w http.ResponseWriter, r *http.Request) {
	f.streams.Add(1)
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	var writing sync.Mutex
	write := func(tag uint64, status int, body []byte) {
		writing.Lock()
		defer writing.Unlock()
		_, _ = w.Write(tagged.Line{Tag: tag, Number: int64(status), Body: body}.Append(nil))
		_ = control.Flush()
	}
	var responses sync.WaitGroup
	for lines := bufio.NewScanner(r.Body); lines.Scan(); {
		line, _ := tagged.Parse([]byte(lines.Text()))
		responses.Go(func() {
			if interim := f.interim.Load(); interim != nil && len(line.Body) > 0 && r.Header[api.InterimHeader] != nil {
				body, _ := json.Marshal(interim)
				write(line.Tag, http.StatusProcessing, body)
			}
			status, body := f.respond(line.Body)
			write(line.Tag, status, body)
		})
	}
	responses.Wait()
}

func (f *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/readyz", "/v1/query":
		request, _ := io.ReadAll(r.Body)
		status, body := f.respond(request)
		if !f.refusing.Load() {
			f.old.Store(r.RemoteAddr, true)
		} else if _, old := f.old.Load(r.RemoteAddr); old && len(request) > 0 {
			body, _ = json.Marshal(refusal(api.NoQuorum, 9))
		}
		w.WriteHeader(status)
		_, _ = w.Write(body)
	case "/v1/stream":
		f.stream(w, r)
	}
}

// cluster starts n fakes that answer with their own index as the version. The client starts on the first.
func cluster(tb testing.TB, n int) (*Client, []*fake) {
	tb.Helper()
	fakes := make([]*fake, n)
	var addresses []string
	for i := range fakes {
		f := new(fake)
		f.Server = unstarted(tb, f)
		testtool.Must(tb, f.Listener.Close())
		f.Listener = pausable{listenApart(), &f.running}
		f.Start()
		tb.Cleanup(f.resume)
		fakes[i] = f
	}
	// The usual question goes to the first that is well.
	slices.SortFunc(fakes, func(a, b *fake) int {
		return cmp.Compare(stutter.Affinity(aQuestion.Query, b.URL), stutter.Affinity(aQuestion.Query, a.URL))
	})
	for i, f := range fakes {
		answer := anAnswer
		answer.Version = uint64(i)
		f.reply.Store(&answer)
		addresses = append(addresses, f.Listener.Addr().String())
	}
	return connect(tb, Config{Servers: addresses}), fakes
}

var addressesTaken atomic.Uint32

// listenApart takes a loopback address of its own, so that no other test's server can come up where a killed one was.
func listenApart() net.Listener {
	n := addressesTaken.Add(1)
	return testtool.MustGet(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 7, byte(n>>8), byte(n))}))
}

func unstarted(tb testing.TB, handler http.Handler) *httptest.Server {
	tb.Helper()
	server := httptest.NewUnstartedServer(handler)
	tb.Cleanup(server.Close)
	return server
}

func connect(tb testing.TB, config Config) *Client {
	tb.Helper()
	c, err := New(config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(c.Close)
	c.streamed.turn.Store(uint32(len(config.Servers) - 1))
	c.single.turn.Store(uint32(len(config.Servers) - 1))
	return c
}

func mustAnswer(t *testing.T, c *Client) *api.Reply {
	t.Helper()
	answer, err := c.Query(t.Context(), aQuestion)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}
