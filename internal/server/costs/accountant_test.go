package costs

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/record"
	"halden.example/bracket/internal/testkit/testtool"
)

// counting adds up what its Accountant charges.
type counting struct {
	*Accountant
	charged float64
}

func (c *counting) Close(records []record.Record) func([]record.Record) {
	complete := c.Accountant.Close(records)
	return func(records []record.Record) {
		complete(records)
		for i := range records {
			c.charged += records[i].SharedCost
		}
	}
}

// Two servers start at any two times. One is asked a new question, which costs a push of 100, and then the other is.
func TestACostIsChargedOnceWheneverTheServersAreAsked(t *testing.T) {
	catalog, random := spending().Catalog, rand.New(rand.NewPCG(1, 2))
	pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
	warm := testtool.MustGet(record.Open(t.TempDir(), 1<<30)) // The first write makes a channel, which all share.
	warm.Add(new(asked("max(heat)", 5)))
	ended, end := context.WithCancel(t.Context())
	end()
	warm.Run(ended, &Accountant{Catalog: func() *query.Catalog { return catalog }, Tell: func(Uses) {}})
	for round := range 100 {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			var logs [2]*record.Log
			var pushes [2]chan float32
			servers := [2]*counting{{Accountant: new(Accountant)}, {Accountant: new(Accountant)}}
			for i, s := range servers {
				logs[i], pushes[i] = testtool.MustGet(record.Open(t.TempDir(), 1<<30)), make(chan float32, 1)
				s.Catalog = func() *query.Catalog { return catalog }
				s.Tell = func(uses Uses) { time.AfterFunc(150*time.Millisecond, func() { servers[1-i].Hear(uses) }) }
				s.Spent = func() (Spending, error) {
					spent := Spending{Catalog: catalog, Pushes: make([]float32, 4), Stations: make([]float32, 3)}
					if len(pushes[i]) > 0 {
						spent.Pushes[0] = <-pushes[i]
					}
					return spent, nil
				}
				running.Go(func() { logs[i].Run(ctx, s) })
				pause(2 * time.Second)
			}
			logs[0].Add(new(asked("max(heat)", 5)))
			pushes[0] <- 100
			pushes[1] <- 100
			pause([]time.Duration{50 * time.Millisecond, 2 * time.Second}[round%2])
			logs[1].Add(new(asked("max(heat)", 5)))
			time.Sleep(5 * time.Second)
			stop()
			running.Wait()
			if total := servers[0].charged + servers[1].charged; math.Abs(total-100) > 1 {
				t.Errorf("round %d: %v and %v are charged for 100", round, servers[0].charged, servers[1].charged)
			}
		})
	}
}

func TestRepliesThatWereWrittenEarlyKeepTheirPart(t *testing.T) {
	spent := spending()
	var other Accounts
	one := Accountant{Catalog: func() *query.Catalog { return spent.Catalog }, Spent: func() (Spending, error) { return spent, nil }, Tell: other.Hear}
	first, second := []record.Record{asked("max(heat)", 5)}, []record.Record{asked("max(heat)", 5)}
	one.Early([]record.Record{asked("max(heat)", 5), asked("max(heat)", 5)})
	one.Hear(UsesOf(spent.Catalog, second))
	one.Close(first)(first)
	other.Charge(spent, second)
	wantShares(t, append(first, second...), 26*0.75, 26*0.25)
}
