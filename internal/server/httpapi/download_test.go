package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// pipeListener accepts one connection, which has no buffer.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.conns)
	return nil
}

func TestSlowReaderGetsAWholeFile(t *testing.T) {
	csv := []byte(oneSensor)
	for i := range 900 {
		csv = fmt.Appendf(csv, "s%d,load,0,1\n", i)
	}
	for _, path := range []string{"/v1/backup", "/v1/inventory"} {
		synctest.Test(t, func(t *testing.T) {
			h, _ := newHandler(t, nil)
			testtool.Must(t, h.Admin.Peers.Perform(t.Context(), &rpc.Call{Operation: admin.ApplyInventory, Parameters: "retire=2", Body: csv}).Into(new(admin.Applied)))
			near, far := net.Pipe()
			listener, server := pipeListener{conns: make(chan net.Conn, 1)}, h.Server()
			listener.conns <- far
			var serving sync.WaitGroup
			serving.Go(func() { _ = server.Serve(listener) })
			defer serving.Wait()
			defer func() { _ = server.Close() }()

			fmt.Fprintf(near, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
			response, err := http.ReadResponse(bufio.NewReader(near), nil)
			testtool.Must(t, err)
			defer response.Body.Close()
			var got bytes.Buffer
			for err == nil {
				time.Sleep(10 * time.Second)
				_, err = io.CopyN(&got, response.Body, 1000)
			}
			if err != io.EOF || !bytes.Contains(got.Bytes(), []byte("s899,")) { //nolint:errorlint // Any other end is a cut.
				t.Errorf("%s ended after %d bytes: %v", path, got.Len(), err)
			}
		})
	}
}
