package resolver

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestCallerWaitsForAnothersSearchButOnlyForHalfItsTime(t *testing.T) {
	const allowed = 100 * time.Millisecond
	catalog := fleet()
	for station, othersTake := range []time.Duration{allowed / 10, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, began, text := &Resolver{Limiter: share.NewLimiter(1, 1000)}, time.Now(), fmt.Sprintf(`sum(q{station!="st%d"})`, station)
			done := r.follow(search{catalog: catalog, text: text}, nil, began.Add(time.Hour))
			var other sync.WaitGroup
			other.Go(func() {
				time.Sleep(othersTake)
				done()
			})
			_, err := r.Check(catalog, &api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 200}, Caller{}, began.Add(allowed))
			if testtool.Must(t, err); time.Since(began) != min(othersTake, allowed/2) {
				t.Errorf("beside a search of %v, it took %v", othersTake, time.Since(began))
			}
			other.Wait()
		})
	}
}
