package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
)

func (p *pool) homeOf(query string) int {
	return newRace(p, api.Request{Query: query}, time.Now().Add(time.Second)).first
}

// inUse gives five servers three seconds of health checks, and returns those that are then a question's home, and those that are a spare.
func inUse(p *pool, lag func(server, check int) time.Duration) (homes, spares []int) {
	for check := range 30 {
		for i, s := range p.servers {
			s.noteTrip(time.Duration(1+10*i)*time.Millisecond+lag(i, check), quietSpell)
		}
		time.Sleep(checkEvery)
	}
	for n := range 200 {
		question := aQuestion
		question.Query = fmt.Sprint(n)
		r := newRace(p, question, time.Now().Add(time.Second))
		r.standing[r.first], r.spare = running, n
		homes, spares = append(homes, r.first), append(spares, r.another())
	}
	slices.Sort(homes)
	slices.Sort(spares)
	return slices.Compact(homes), slices.Compact(spares)
}

func TestServerThatStuttersIsAvoidedUntilItIsSteady(t *testing.T) {
	uneven := func(servers ...int) func(int, int) time.Duration {
		random := rand.New(rand.NewPCG(1, 1))
		return func(server, check int) time.Duration {
			if !slices.Contains(servers, server) || check%4 == 0 {
				return 0
			}
			return time.Duration(random.ExpFloat64() * float64(8*time.Millisecond))
		}
	}
	onePause := func(server, check int) time.Duration {
		if server == 2 && check == 28 {
			return time.Second
		}
		return 0
	}
	// Every host takes some time, and the worst two are avoided whichever began first.
	graded := func(server, check int) time.Duration {
		return time.Duration(check%2*[]int{12, 2, 2, 30 * min(1, check/10), 16}[server]) * time.Millisecond
	}
	// One host takes most of the time, in long freezes, and each of the others takes a little.
	amongUneven := func(server, check int) time.Duration {
		if server == 1 {
			return time.Duration(check%2) * 60 * time.Millisecond
		}
		return time.Duration(check%2) * 8 * time.Millisecond
	}
	all := []int{0, 1, 2, 3, 4}
	for name, c := range map[string]struct {
		lag          func(int, int) time.Duration
		want, spares []int
	}{
		"far but steady": {uneven(), all, all},
		"one pause":      {onePause, all, all},
		"one stutters":   {uneven(3), []int{0, 1, 2, 4}, []int{0, 1, 2, 4}},
		"two stutter":    {uneven(0, 3), []int{1, 2, 4}, []int{1, 2, 4}},
		"three stutter":  {graded, []int{1, 2}, []int{1, 2}},
		"none is steady": {amongUneven, []int{0, 2, 3, 4}, []int{0, 2, 3, 4}},
		"all seem to":    {func(_, check int) time.Duration { return time.Duration(check%3) * 9 * time.Millisecond }, all, all},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPool([]string{"a", "b", "c", "d", "e"}, func(*server) carrier { return nil })
			if homes, spares := inUse(p, c.lag); !slices.Equal(homes, c.want) || !slices.Equal(spares, c.spares) {
				t.Errorf("%s: the homes are %v and the spares %v, want %v and %v", name, homes, spares, c.want, c.spares)
			}
			inUse(p, uneven(1, 2))
			if usable := slices.DeleteFunc(slices.Clone(p.servers), func(s *server) bool { return s.ranked.Avoided }); len(usable) < 3 {
				t.Errorf("%s: when two more stutter, only %d may be homes", name, len(usable))
			}
			for range 3 {
				inUse(p, uneven())
			}
			if homes, _ := inUse(p, uneven()); !slices.Equal(homes, all) {
				t.Errorf("%s: once all are steady, only %v are in use", name, homes)
			}
		})
	}
}

// muteCarrier is a server that has stalled.
type muteCarrier struct{ cannedCarrier }

func (muteCarrier) ask(context.Context, []byte, time.Time, func([]byte, error)) {}

func TestThirdServerIsAskedIfTwoStallTogether(t *testing.T) {
	p := newPool([]string{"a", "b", "c"}, func(*server) carrier { return muteCarrier{} })
	p.interims = true
	synctest.Test(t, func(t *testing.T) {
		r := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond))
		r.spare = r.first
		p.servers[(r.first+2)%3].carrier = cannedCarrier(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`)
		if reply, err := r.run(t.Context()); err != nil || reply == nil || reply.Reason != api.Overloaded {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}
