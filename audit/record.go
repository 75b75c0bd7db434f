package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	patienceBeyondDeadline = 2 * time.Second
	shortestStallMs        = 10
)

type plannedQuery struct {
	request
	AtMs float64 `json:"at_ms"`
}

type recorder struct {
	site
	varier
	lossy   lossySpell
	zero    time.Time        // holds a monotonic reading, so a stepped wall clock does not move it
	streams map[lane]*stream // empty if each query is a request
	lines   chan *exchange
	earlier sync.Map // query text to its latest answered exchange
}

// A lane is a server's stream for short replies, or the one for long replies that would hold those up.
type lane struct {
	server int
	long   bool
}

func recordCommand(args []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	r := &recorder{lines: make(chan *exchange, 1<<16), streams: map[lane]*stream{}}
	r.addFlags(flags)
	workload := flags.String("workload", "", "folder with sensors.csv and queries.jsonl")
	startAt := flags.Int64("start-at", 0, "the workload's time zero, in Unix milliseconds")
	out := flags.String("out", "", "file for the recording: JSON lines, gzipped")
	part := flags.Int("part", 1, "which of the -parts recorders this is, from 1")
	parts := flags.Int("parts", 1, "send every Nth query")
	flags.Float64Var(&r.explainShare, "explain", 0.02, "share of queries that ask for an explanation")
	flags.Float64Var(&r.richShare, "rich", 0.03, "share of queries that may be turned into a richer kind")
	flags.IntVar(&r.marks, "marks", 0, "sensors to take out of service and put back, one every 4 s; for one recorder only")
	streamed := flags.Bool("stream", false, "send the queries on streams; with -http1, each has its own connection")
	flags.Float64Var(&r.lossy.from, "lossy-from", 0, "milliseconds from time zero; from then, resend a lost packet after 8 ms, and not the kernel's 200")
	flags.Float64Var(&r.lossy.until, "lossy-until", 0, "the end of -lossy-from; not with -stream")
	if err := errors.Join(flags.Parse(args), r.connect()); err != nil {
		return err
	}
	if *workload == "" || *startAt == 0 || *out == "" || *part < 1 || *part > *parts {
		return errors.New("-workload, -start-at and -out are required, and -part is from 1 to -parts")
	}
	if *streamed && r.lossy.until != 0 {
		return errors.New("-lossy-until does not apply to streams")
	}
	for server := 1; *streamed && server <= len(r.urls); server++ {
		for _, long := range []bool{false, true} {
			r.streams[lane{server, long}] = &stream{site: &r.site, server: server}
		}
	}
	r.zero = time.Now().Add(time.Until(time.UnixMilli(*startAt)))
	r.random = rand.New(rand.NewPCG(1, uint64(*part)))
	plan, err := readPlan(*workload, *part, *parts)
	if err != nil {
		return err
	}
	file, err := os.Create(*out)
	if err != nil {
		return err
	}
	go r.send(plan)
	return errors.Join(r.write(file), file.Close())
}

func (r *recorder) connect() error {
	r.lossy.site = r.site
	r.lossy.dialer, r.lossy.promptAcks = resendingSoon, true
	return cmp.Or(r.site.connect(), r.lossy.connect())
}

func (r *recorder) siteAt(sent float64) *site {
	if r.lossy.covers(sent) {
		return &r.lossy.site
	}
	return &r.site
}

// readPlan gives this recorder's queries, with Sent as the time to send each.
func readPlan(workload string, part, parts int) (plan []*exchange, err error) {
	g, err := openSensors(workload)
	if err != nil {
		return nil, err
	}
	line := 0
	err = withFile(filepath.Join(workload, "queries.jsonl"), func(r io.Reader) error {
		return eachJSON(r, func(p *plannedQuery) error {
			if line++; line%parts != part-1 {
				return nil
			}
			q, err := g.parse(p.Query)
			plan = append(plan, &exchange{Sent: p.AtMs, Request: &p.request, question: q})
			return err
		})
	})
	return plan, err
}

func (r *recorder) now() float64 { return float64(time.Since(r.zero).Microseconds()) / 1000 }

// send is an open loop: it waits for no reply. Queries that were due before it began are left out.
func (r *recorder) send(plan []*exchange) {
	var calls, watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() { r.watchForStalls(done) })
	if r.marks > 0 {
		ids := sensorsToMark(plan, r.marks, r.random)
		watcher.Go(func() { r.setMarks(ids, done) })
	}
	began := r.now()
	for i, e := range plan {
		plan[i] = nil
		if e.Sent < began {
			continue
		}
		time.Sleep(time.Duration((e.Sent - r.now()) * float64(time.Millisecond)))
		text := e.Request.Query
		found, _ := r.earlier.Load(text)
		earlier, _ := found.(*exchange)
		r.vary(e, earlier)
		e.Server = 1 + r.random.IntN(len(r.urls))
		calls.Go(func() {
			r.ask(e)
			if e.Request.Query == text && !e.Request.Explain && json.Unmarshal(e.Body, &e.reply) == nil && e.reply.Status == "answer" {
				r.earlier.Store(text, e)
			}
			r.lines <- e
		})
	}
	calls.Wait()
	close(done)
	watcher.Wait()
	close(r.lines)
}

func (r *recorder) ask(e *exchange) {
	body, _ := json.Marshal(e.Request) // plain data
	e.Sent = r.now()
	if e.Request.SampledAfter == "now" {
		e.Since = e.Sent
	}
	status, got, err := r.carry(e, body)
	e.Received = r.now()
	switch {
	case err != nil:
		e.Failure = err.Error()
	case !json.Valid(got):
		e.Status, e.Failure = status, fmt.Sprintf("not JSON: %.200q", got)
	default:
		e.Status, e.Body = status, got
	}
}

func (r *recorder) carry(e *exchange, body []byte) (int, []byte, error) {
	patience := time.Duration(e.Request.DeadlineMs)*time.Millisecond + patienceBeyondDeadline
	if s := r.streams[lane{e.Server, e.Request.Explain || e.Request.List}]; s != nil {
		return s.call(body, time.Since(r.zero), patience)
	}
	return r.siteAt(e.Sent).call(e.Server, http.MethodPost, "/v1/query", body, patience)
}

// watchForStalls notes when this process was kept from running, which would make any server look late.
func (r *recorder) watchForStalls(done <-chan struct{}) {
	for {
		before := r.now()
		select {
		case <-done:
			return
		case <-time.After(time.Millisecond):
		}
		if after := r.now(); after-before > shortestStallMs {
			r.lines <- &exchange{Sent: before, Received: after}
		}
	}
}

func (r *recorder) write(w io.Writer) error {
	compressed, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(compressed)
	encoder.SetEscapeHTML(false)
	for e := range r.lines {
		if err := encoder.Encode(e); err != nil {
			return err
		}
	}
	return compressed.Close()
}
