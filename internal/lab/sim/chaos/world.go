// Package chaos is a deterministic simulation of a whole site. The production server, cluster, station and
// sensor logic run in virtual time, on simulated disks, clocks and networks that fail as a seed decides.
package chaos

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/desk"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// step is how often every running process is ticked.
const step = 2 * time.Millisecond

// Site is what a world is made of.
type Site struct {
	Seed      uint64
	Servers   int
	Policy    string
	Inventory *inventory.Inventory
	// Readings is what the sensors read. Truth differs from it only under a bad reading.
	Readings, Truth []workload.Series
	// Processes is how many field processes share the stations.
	Processes int
	// Trace, if set, is told of every fault, change of leader and reply.
	Trace io.Writer
	Seams Seams
}

// Seams are the places where a test can tamper with a world. Each may be nil.
type Seams struct {
	// Host wraps the stations of each field process.
	Host func(sim.Host) sim.Host
	// Up sees each message as it reaches a server, may change it or reply to it, and returns how long to hold it back.
	Up func(up *wire.Up, reply func(*wire.Down)) (hold time.Duration)
}

// World is a running site. Its methods take and give true time, which none of its machines can read.
type World struct {
	Site
	// Weather may be changed at any time.
	Weather Weather

	now       clock.Time
	random    *rand.Rand
	agenda    *sim.Wheel[func()]
	catalog   *query.Catalog
	version   uint64
	desk      *desk.Desk
	servers   []*server
	processes []*process
	// severed counts the faults that stop messages from one machine to another.
	severed map[route]int
	links   uint64

	fieldFaults []workload.Fault
	// leaders holds the server that led each epoch.
	leaders  map[uint64]int
	breaches []string
}

// NewWorld starts every machine at time zero, with empty disks and in calm weather.
func NewWorld(site Site) *World {
	w := &World{
		Site: site, Weather: Calm, random: rand.New(rand.NewPCG(site.Seed, 1)), agenda: sim.NewWheel[func()](0),
		catalog: query.NewCatalog(site.Inventory), severed: map[route]int{}, leaders: map[uint64]int{},
	}
	w.desk = desk.New(w.catalog)
	for n := 1; n <= site.Servers; n++ {
		w.servers = append(w.servers, newServer(w, n))
	}
	for i := range site.Processes {
		w.processes = append(w.processes, newProcess(w, i))
	}
	return w
}

// Now is the true time.
func (w *World) Now() time.Duration { return time.Duration(w.now) }

// RunUntil lets time pass.
func (w *World) RunUntil(until time.Duration) {
	for w.Now() < until {
		w.now = w.now.Add(step)
		w.agenda.Run(w.now, func(_ clock.Time, do *func()) { (*do)() })
		for _, s := range w.servers {
			s.tick()
		}
		for _, p := range w.processes {
			p.field.Advance(w.now)
		}
	}
}

func (w *World) after(d time.Duration, do func()) { w.agenda.Add(w.now.Add(d), do) }

func (w *World) at(t time.Duration, do func()) { w.agenda.Add(clock.Time(t), do) }

// upTo draws a duration evenly from zero to most.
func (w *World) upTo(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(most) + 1))
}

func (w *World) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%8.3f  %s\n", w.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

// breachf notes something that must never happen, and that the replies might not show.
func (w *World) breachf(format string, args ...any) {
	w.breaches = append(w.breaches, fmt.Sprintf("at %v: %s", w.Now(), fmt.Sprintf(format, args...)))
}

// Judge checks every reply so far against the five promises. It returns the checker's counts,
// and an error that describes what was broken.
func (w *World) Judge() (*check.Result, error) {
	run := check.Run{Inventory: w.Inventory, Truth: w.Truth, Faults: w.fieldFaults, Acks: w.desk.Acks, WarmUp: w.Now()}
	for _, r := range w.desk.Records {
		// A query to a server that was dead or paused has no reply. A real client would have asked another.
		if r.Reply != nil || r.Failure != "" {
			run.Records = append(run.Records, r)
		}
	}
	result := check.Judge(run)
	if len(w.breaches) > 0 {
		return result, fmt.Errorf("%s (first of %d)", w.breaches[0], len(w.breaches))
	}
	if result.Broken() > 0 {
		return result, fmt.Errorf("promises were broken:\n%s", result)
	}
	return result, nil
}
