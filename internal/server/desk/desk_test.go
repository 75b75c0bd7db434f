package desk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

const ms = time.Millisecond

// stubHost has an engine that does only what its test tells it to.
type stubHost struct {
	status                  node.Status
	withdrawn, full, wanted bool
	lag                     time.Duration
	wakeAt                  clock.Time
	asked                   []uint64
}

func (h *stubHost) Status() *node.Status { return &h.status }
func (h *stubHost) WantBarrier()         { h.wanted = true }
func (h *stubHost) Withdrawn() bool      { return h.withdrawn }
func (h *stubHost) Lag() time.Duration   { return h.lag }
func (h *stubHost) WakeAt(at clock.Time) { h.wakeAt = at }

func (h *stubHost) LongestLag(clock.Time) time.Duration { return h.lag }

func (h *stubHost) Ask(ticket uint64, _ node.Ask) bool {
	if !h.full {
		h.asked = append(h.asked, ticket)
	}
	return !h.full
}

// soundHost has just passed a barrier, at time 1. The question's limits are 0 and 30.
func soundHost() (*stubHost, *query.Question) {
	catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\na,load,0,10\nb,load,0,20\n"))))
	catalog.Version = 2
	status := node.Status{At: 1, BarrierAt: 1, Catalog: catalog, Answering: true, ConfirmsInventory: true}
	return &stubHost{status: status, wakeAt: clock.Never}, testtool.MustGet(catalog.Resolve("sum(load)", false))
}

func TestWhatIsSaidWithoutEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		spoil  func(*stubHost)
		reason api.Reason
	}{
		"all is well":               {nil, api.Overloaded},
		"no barrier since it came":  {func(h *stubHost) { h.status.BarrierAt = 0 }, api.Overloaded},
		"the inventory is changing": {func(h *stubHost) { h.status.ConfirmsInventory = false }, api.Overloaded},
		"the inventory has changed": {func(h *stubHost) { h.status.Catalog.Version++ }, api.Overloaded},
		"the lease has run out":     {func(h *stubHost) { h.status.At -= clock.Time(node.ConfirmedFor + ms) }, api.Overloaded},
		"the engine stands still":   {func(h *stubHost) { h.status.At -= clock.Time(time.Second) }, api.NoQuorum},
		"no majority answers":       {func(h *stubHost) { h.status.Answering = false }, api.NoQuorum},
		"it has been removed":       {func(h *stubHost) { h.status.Removed = true }, api.NoQuorum},
		"it has stood aside":        {func(h *stubHost) { h.withdrawn = true }, api.NoQuorum},
	} {
		host, question := soundHost()
		if c.spoil != nil {
			c.spoil(host)
		}
		got := New(host, nil).Grounds(1, 0).Refusal(question)
		if got.Reason != c.reason || c.spoil == nil && (got.Low != 0 || got.High != 30) || c.spoil != nil && !got.Unbounded() {
			t.Errorf("when %s: %+v", name, got)
		}
	}
}

// The engine replies, sheds, leaves a fallback, stalls, fills up or loses its majority at random. Look is called only when the desk has asked for it.
func TestEveryQueryIsSettledOnceAndInTimeWhateverTheEngineDoes(t *testing.T) {
	outcomes, waited := map[string]int{}, map[bool]int{}
	for seed := range uint64(200) {
		random, limiter := rand.New(rand.NewPCG(seed, 0)), share.NewLimiter(0.02, 64)
		host, question := soundHost()
		d, now, unsettled := New(host, limiter), clock.Time(1), map[*Query]bool{}
		begun := map[uint64]bool{}
		var entered []*Query
		settled := func(q *Query) {
			reply := d.Outcome(now, q)
			outcomes[fmt.Sprint(reply.Status, reply.Reason, reply.Version, reply.Unbounded())]++
			switch {
			case !unsettled[q]:
				t.Fatalf("seed %d: settled twice", seed)
			case now > max(q.Due(), q.Received):
				t.Fatalf("seed %d: %v late", seed, now.Sub(q.Due()))
			case begun[q.Ticket()] && reply.Version == 0:
				t.Fatalf("seed %d: the evidence was dropped from %+v", seed, reply)
			case reply.Version == 0 && !reply.Unbounded() && host.status.BarrierAt <= q.Received:
				t.Fatalf("seed %d: %+v had no barrier", seed, reply)
			}
			delete(unsettled, q)
			d.Finish(now, q)
		}
		for step, stuck := 0, false; step < 2500; step++ {
			if now = now.Add(ms); step < 2000 && random.IntN(2) == 0 {
				q := &Query{Request: api.Request{DeadlineMs: 20 + random.IntN(400)}, Owner: fmt.Sprint(random.IntN(3)), Sent: now, Received: now}
				q.Request.SpentMs = random.IntN(2) * random.IntN(q.Request.DeadlineMs+1)
				if q.Settled, unsettled[q] = func() { settled(q) }, true; random.IntN(2) == 0 {
					told := 0
					q.Interim = func(*api.Reply) {
						if outcomes["interim"]++; told > 1 || told == 1 && !begun[q.Ticket()] || !unsettled[q] {
							t.Fatalf("seed %d: an interim refusal came again with no news, or after the reply", seed)
						}
						told++
					}
				}
				q.New = random.IntN(2) == 0
				if !d.Admit(now, q, 1) || d.Enter(now, q, func() { entered = append(entered, q) }) {
					d.Begin(now, q, question)
				}
			}
			if random.IntN(300) == 0 {
				stuck, host.full, host.lag = random.IntN(2) == 0, random.IntN(4) == 0, time.Duration(random.IntN(30))*ms
				host.status.Answering = random.IntN(5) > 0
			}
			if !stuck && len(host.asked) > 0 {
				switch ticket := host.asked[max(0, len(host.asked)-1-random.IntN(30))]; random.IntN(8) {
				case 0:
					d.Reply(now, ticket, &api.Reply{Status: api.Answer, Version: 1})
				case 1:
					d.Reply(now, ticket, &api.Reply{Status: api.Refusal, Reason: api.Overloaded})
				case 2:
					begun[ticket] = true
					d.Fallback(now, ticket, &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Version: 1})
				}
			}
			if !stuck {
				if host.status.At = now; host.wanted && random.IntN(4) == 0 {
					host.status.BarrierAt, host.wanted = now.Add(-2*ms), false
				}
				d.StatusChanged(now)
				d.Turned(now, Strain{Unrested: time.Duration(random.IntN(100)) * ms})
			}
			for more := now >= host.wakeAt; more; more = d.Look(now) {
				host.wakeAt = clock.Never
			}
			for ; len(entered) > 0; entered = entered[1:] {
				waited[entered[0].Admitted()]++
				d.Begin(now, entered[0], question)
			}
		}
		if len(unsettled)+d.Unsettled()+len(d.looks)+len(d.atBarrier)+len(d.placed)+limiter.Held() > 0 {
			t.Fatalf("seed %d: %d queries are unsettled, and hold %d", seed, len(unsettled), limiter.Held())
		}
	}
	if len(outcomes) != 7 || len(waited) != 2 {
		t.Errorf("the search did not reach each kind of outcome: %v, %v", outcomes, waited)
	}
}

func TestShedQueryLeavesAsSoonAsItsBarrierHasPassed(t *testing.T) {
	host, question := soundHost()
	d, settled := New(host, share.NewLimiter(1, 0)), false
	q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: 1, Received: 1, Settled: func() { settled = true }}
	d.Admit(1, q, 1)
	if d.Begin(1, q, question); settled || !host.wanted || d.Shed() != 1 {
		t.Fatal("it did not wait for a barrier")
	}
	host.status.BarrierAt = 2
	d.StatusChanged(3)
	if host.wakeAt != 3 || !d.Look(3) || !settled || d.Outcome(3, q).High != 30 {
		t.Errorf("it is to be looked at only at %d, or has no bounds", host.wakeAt)
	}
}

func TestFallbackAgesUntilItIsSent(t *testing.T) {
	for ageMs, want := range map[int64]int64{0: 0, 300: 1000} {
		host, question := soundHost()
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 1000}, Sent: 1, Received: 1, Settled: func() {}}
		d.Admit(1, q, 1)
		d.Begin(1, q, question)
		d.Fallback(clock.Time(100*ms), q.Ticket(), &api.Reply{Status: api.Refusal, Version: 1, SampleAgeMs: ageMs})
		if got := d.Outcome(clock.Time(800*ms), q).SampleAgeMs; got != want {
			t.Errorf("an age of %d ms was %d ms after 700 more, want %d", ageMs, got, want)
		}
	}
}

func TestInterimRefusalLeavesSoonerWhenCoresAreShort(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{ms: 135 * ms, 5 * ms: 85 * ms} {
		host, question := soundHost()
		d, now, sentAt := New(host, share.NewLimiter(1, 64)), clock.Time(1), clock.Never
		q := &Query{Request: api.Request{DeadlineMs: 200}, Sent: 1, Received: 1, Settled: func() {}, Interim: func(*api.Reply) { sentAt = now }}
		d.Admit(1, q, 1)
		d.Begin(1, q, question)
		for host.lag = lag; d.Unsettled() > 0; d.Look(now) {
			now = host.wakeAt
		}
		if got := sentAt.Sub(1).Round(ms); got != want {
			t.Errorf("with a lag of %v it left after %v", lag, got)
		}
	}
}

func TestExplainedQueryHasAnInterimRefusal(t *testing.T) {
	for _, c := range []struct {
		sensors, explained int
		lag, want          time.Duration
	}{{200, 200, 0, 134 * ms}, {300, 300, 0, 134 * ms}, {300, 300, 5 * ms, 134 * ms}, {1200, 1200, 0, 130 * ms}, {3000, 0, 0, 123 * ms}} {
		host, _ := soundHost()
		csv := []byte("id,station,quantity,min,max\n")
		for i := range c.sensors {
			csv = fmt.Appendf(csv, "s%d,st%d,load,0,10\n", i, i/50)
		}
		catalog := query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(string(csv)))))
		d, now, sentAfter, explained := New(host, share.NewLimiter(1, 1<<16)), clock.Time(1), time.Duration(0), 0
		q := &Query{Request: api.Request{DeadlineMs: 200, Explain: true}, Sent: 1, Received: 1, Settled: func() {}}
		q.Interim = func(r *api.Reply) {
			sentAfter, explained = now.Sub(1).Round(ms), len(r.Explain)
			// A refusal that blames the field owes its explanation.
			if r.Status != api.Refusal || (r.Reason == api.Overloaded) != (explained == 0) || r.Low != 5 || r.High != 900 {
				t.Errorf("with %d sensors, it was %s %s, from %g to %g", c.sensors, r.Status, r.Reason, r.Low, r.High)
			}
		}
		d.Admit(1, q, 1)
		d.Begin(1, q, testtool.MustGet(catalog.Resolve("sum(load)", false)))
		d.Fallback(1, q.Ticket(), &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Low: 5, High: 900, Version: 1, Explain: make([]api.Explanation, c.sensors)})
		for host.lag = c.lag; d.Unsettled() > 0; d.Look(now) {
			now = host.wakeAt
		}
		if sentAfter != c.want || explained != c.explained {
			t.Errorf("with %d sensors and a lag of %v, it left after %v and explained %d", c.sensors, c.lag, sentAfter, explained)
		}
	}
}

func TestNoQuorumRefusalBlamesNoSensor(t *testing.T) {
	for _, final := range []bool{true, false} {
		host, question := soundHost()
		d := New(host, share.NewLimiter(1, 64))
		q := &Query{Request: api.Request{DeadlineMs: 1000}, Sent: 1, Received: 1, Settled: func() {}}
		d.Admit(1, q, 1)
		d.Begin(1, q, question)
		host.status.Vague, host.status.Answering = true, false
		refusal := &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Version: 1, Blockers: []string{"a"}, Reachable: new(api.Reachable)}
		if d.Fallback(1, q.Ticket(), refusal); final {
			d.Reply(1, q.Ticket(), refusal)
		}
		if got := d.Outcome(1, q); got.Reason != api.NoQuorum || got.Blockers != nil || got.Reachable != nil {
			t.Errorf("got %+v", got)
		}
	}
}

func TestInterimRefusalOfALongListIsThatOfAQueryThatWasNotBegun(t *testing.T) {
	host, _ := soundHost()
	csv := []byte("id,station,quantity,min,max\n")
	for i := range 20_000 {
		csv = fmt.Appendf(csv, "s%d,st%d,load,0,10\n", i, i/50)
	}
	host.status.Catalog = query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(string(csv)))))
	d, got := New(host, share.NewLimiter(1, 1<<16)), new(api.Reply)
	q := &Query{Request: api.Request{DeadlineMs: 200, List: true}, Settled: func() {}, Interim: func(r *api.Reply) { got = r }}
	d.Admit(1, q, 1)
	d.Begin(1, q, testtool.MustGet(host.status.Catalog.Resolve("count(load > 5)", false)))
	d.Fallback(1, q.Ticket(), &api.Reply{Status: api.Refusal, Reason: api.Overloaded, Version: 1, Possible: make([]string, 20_000)})
	for ; d.Unsettled() > 0; d.Look(host.wakeAt) {
		host.status.At = host.wakeAt
	}
	if !WasShed(got) || got.High != 20_000 || got.Possible != nil {
		t.Errorf("got %s %s of version %d, up to %g", got.Status, got.Reason, got.Version, got.High)
	}
}

func TestQueriesThatAreSettledLeaveNoLookBehindOneThatWaits(t *testing.T) {
	host, question := soundHost()
	d := New(host, share.NewLimiter(1, 64))
	for i := range 1000 {
		now := clock.Time(1 + i)
		q := &Query{Request: api.Request{DeadlineMs: 60_000}, Sent: now, Received: now, Settled: func() {}}
		d.Admit(now, q, 1)
		if d.Begin(now, q, question); i > 0 {
			d.Reply(now, q.Ticket(), &api.Reply{Status: api.Answer, Version: 1})
			d.Finish(now, q)
		}
	}
	if len(d.looks) != 1 {
		t.Errorf("there are %d looks for one query", len(d.looks))
	}
}
