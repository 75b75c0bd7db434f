//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"halden.example/bracket/internal/transport/tagged"
)

const deadline = time.Second

// flood asks new questions at a fixed rate on one stream, whatever comes back. Nothing is counted until skip.
type flood struct {
	temperatures []string
	rate         float64
	length, skip time.Duration
}

// replies counts those that came in time, for each second.
type replies struct{ answers, refusals float64 }

func (f flood) run(ctx context.Context) (replies, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	link, err := dialer.DialContext(ctx, "tcp", address(0))
	if err != nil {
		return replies{}, err
	}
	defer link.Close()
	zero := time.Now()
	if err := link.SetDeadline(zero.Add(f.length)); err != nil {
		return replies{}, err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { f.send(link, zero) })
	return f.receive(link, zero)
}

func (f flood) due(tag uint64) time.Duration {
	return time.Duration(float64(tag) / f.rate * float64(time.Second))
}

func (f flood) request() []byte {
	all := f.temperatures
	text, accuracy := fmt.Sprintf("count(temperature > %.6f)", 60+40*rand.Float64()), len(all)/96
	if *kind == "sums" {
		text, accuracy = fmt.Sprintf("sum(temperature{id!=%q,id!=%q})", all[rand.N(len(all))], all[rand.N(len(all))]), 10*len(all)
	}
	return fmt.Appendf(nil, `{"query":%q,"accuracy":%d,"deadline_ms":%d,"client":"script"}`, text, accuracy, deadline.Milliseconds())
}

// send leaves out a query whose deadline has passed while the server would not read. It ends when the link does.
func (f flood) send(link net.Conn, zero time.Time) {
	_, err := fmt.Fprint(link, "POST /v1/stream HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n")
	for tag := uint64(1); err == nil && f.due(tag) < f.length; time.Sleep(time.Millisecond) {
		var lines []byte
		for now := time.Since(zero); f.due(tag) < now; tag++ {
			if now-f.due(tag) < deadline {
				lines = tagged.Line{Tag: tag, Number: f.due(tag).Microseconds() + 1, Body: f.request()}.Append(lines)
			}
		}
		if len(lines) > 0 {
			_, err = fmt.Fprintf(link, "%x\r\n%s\r\n", len(lines), lines)
		}
	}
}

func (f flood) receive(link net.Conn, zero time.Time) (got replies, _ error) {
	response, err := http.ReadResponse(bufio.NewReaderSize(link, 1<<20), nil)
	if err != nil {
		return got, err
	}
	defer response.Body.Close()
	lines, each := bufio.NewScanner(response.Body), 1/(f.length-f.skip).Seconds()
	for lines.Buffer(make([]byte, 1<<20), 1<<26); lines.Scan(); {
		line, err := tagged.Parse(lines.Bytes())
		switch now := time.Since(zero); {
		case err != nil || now < f.skip || now > f.due(line.Tag)+deadline:
		case bytes.Contains(line.Body, []byte(`"status":"refusal"`)):
			got.refusals += each
		case bytes.Contains(line.Body, []byte(`"status":"answer"`)):
			got.answers += each
		}
	}
	return got, nil
}
