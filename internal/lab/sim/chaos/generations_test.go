package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/lab/workload"
)

// These trials restart the servers again and again, under wall clocks that are far ahead or behind, and on any mix of current, old and empty disks.
// Something always remembers the last generation: the stations' witnesses in odd seeds, and in even ones only a minority of the disks.
func TestGenerationsRiseWhateverTheWallClocksSay(t *testing.T) {
	runGenerationTrials(t, max(1, *seeds/15))
}

func TestGenerationsOfPartitionsRiseToo(t *testing.T) {
	runGenerationTrials(t, max(1, *seeds/100), stationsApart)
}

func runGenerationTrials(t *testing.T, count uint64, changes ...func(*Site)) {
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := dice{rand.New(rand.NewPCG(seed, 45))}
			g := &generationTrial{dice: d, witnessed: seed%2 == 1, copies: map[*server][]*disk.Memory{}}
			servers := oneOf(d, 3, 3, 5)
			if g.witnessed {
				servers = oneOf(d, 1, 2, 3, 3, 5)
			}
			g.scene = sceneWith(t, seed, servers, 2, loneMeters(2, time.Second, jumping(100)), changes...)
			g.demandService()
			for range 5 {
				g.restart()
				g.demandService()
			}
		})
	}
}

type generationTrial struct {
	scene
	dice
	witnessed bool
	witness   lineage.Witness
	// copies has each server's disk as it was before each restart.
	copies map[*server][]*disk.Memory
}

// restart has a majority or more start again. The rest keep their disks, and are dead or cut off for a while.
func (g *generationTrial) restart() {
	const down = time.Second / 10
	away, kept := oneOf(g.dice, down, 8*time.Second, 8*time.Second), g.IntN((g.Servers+1)/2)
	if !g.witnessed {
		kept = max(1, kept)
	}
	commonError, commonAge := g.clockError(), g.IntN(3)
	var informed []int // the servers whose replies must not go back, even before the others have returned
	for i, n := range g.Perm(g.Servers) {
		s := g.servers[n]
		s.bootError = oneOf(g.dice, commonError, commonError, g.clockError())
		g.copies[s] = append(g.copies[s], s.disk.Copy())
		if i < kept || g.witnessed {
			informed = append(informed, s.number)
		}
		if i < kept {
			g.Inject(workload.Fault{At: g.Now(), For: away, Kind: oneOf(g.dice, workload.Kill, workload.Isolate), Server: s.number})
			if g.IntN(3) == 0 { // It crashes as it joins.
				g.Inject(workload.Fault{At: g.Now() + away + g.between(down/10, 5*down), For: down, Kind: workload.Kill, Server: s.number})
			}
			continue
		}
		s.kill()
		s.disk, s.recalled = g.diskOf(s, oneOf(g.dice, commonAge, commonAge, g.IntN(5))), nil
		g.after(down, func() {
			if s.revive(); g.witnessed {
				s.life.member.HearWitness(g.witness)
			}
		})
	}
	clear(g.leaders) // Old disks may use an epoch again.
	for process := range g.Processes {
		if !g.witnessed { // Until a current disk is back, nothing could tell how to number a new process's reports.
			g.Inject(workload.Fault{At: g.Now(), For: away + 4*time.Second, Kind: KillField, Server: process})
		} else if g.IntN(2) == 0 {
			g.Inject(workload.Fault{At: g.Now(), For: down, Kind: KillField, Server: process})
		}
	}
	for until := g.Now() + away + 6*time.Second; g.Now() < until; g.wait(0.02) {
		g.Send(oneOf(g.dice, informed...), api.Request{Query: "sum(load)", Accuracy: api.Within(oneOf(g.dice, 0.0, 1000)), DeadlineMs: 200})
	}
}

func (g *generationTrial) clockError() time.Duration {
	const year = 365 * 24 * time.Hour
	return oneOf(g.dice, 0, 0, time.Hour, -time.Hour, year, -year)
}

// diskOf returns the server's disk of so many restarts ago, or an empty one if the cluster is not that old.
func (g *generationTrial) diskOf(s *server, age int) *disk.Memory {
	copies := slices.DeleteFunc(g.copies[s], func(d *disk.Memory) bool { return d.Stored.Identity() != g.witness.Cluster })
	if g.copies[s] = copies; age >= len(copies) {
		return disk.NewMemory()
	}
	return copies[len(copies)-1-age].Copy()
}

// demandService wants exact answers, and every server in a generation that is above the last.
func (g *generationTrial) demandService() {
	g.keepAsking("sum(load)", 0, g.Now().Seconds()+1, api.Answer)
	for _, s := range g.servers {
		if now := s.life.member.Applied().Renewal.Epoch; now <= g.witness.Epoch {
			g.t.Fatalf("at %v: server %d has generation %d after %d", g.Now(), s.number, now, g.witness.Epoch)
		}
	}
	g.witness = g.servers[0].life.member.Witness()
}
