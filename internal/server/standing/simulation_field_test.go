package standing

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const idlePing = 3 * time.Second

// node stands for a server's node, and for one field process whose clock is true.
// Like the real one, it learns nothing of a stop from before it became alone or ceased to be, or from before that process began.
type node struct {
	watch clock.Watch
	alone bool
	// known is how much of machine.lost came before the watch, or has been told.
	known   time.Duration
	process uint64
	reading clock.Reading
	// trips are under way. Their Back is in the world's time.
	trips               []clock.Trip
	pingAt, silentUntil time.Duration
}

func (w *world) askField(m *machine) {
	way := func() time.Duration { return time.Duration(w.fieldRandom.Int64N(int64(w.trip))) }
	if heard := clock.Time(w.now + way()); w.now >= m.silentUntil {
		m.trips = append(m.trips, clock.Trip{Sent: w.clock(m), Heard: heard, Spoke: heard, Back: heard.Add(way())})
	}
}

func (w *world) hearField(m *machine) {
	if alone := len(m.others) == 0; alone != m.alone {
		m.alone, m.watch.Vacant = alone, true
	}
	if w.now >= m.pingAt {
		m.pingAt = w.now + idlePing
		w.askField(m)
	}
	for ; len(m.trips) > 0 && clock.Time(w.now) >= m.trips[0].Back; m.trips = m.trips[1:] {
		m.reading = clock.Reading{Process: m.process, Trip: m.trips[0]}
		m.reading.Back = w.clock(m)
	}
}

// checkClock is the check that a server makes before it replies. A query about its own machine's stations needs none.
func (w *world) checkClock(m *machine, r Round) {
	if m.watch.Vacant || !w.handovers || w.fieldRandom.IntN(4) > 0 {
		if m.watch.Vacant {
			m.watch.Vacant, m.watch.Since, m.known = false, w.clock(m), m.lost
		}
		m.watch.Until.At = max(m.watch.Until.At, m.watch.Since, r.asked)
		m.watch.Lost, m.known = m.watch.Lost+m.lost-m.known, m.lost
	}
	w.noteClocks(m)
}

func (w *world) noteClocks(m *machine) {
	m.NoteClocks(func() (clock.Time, Clocks) { return w.clock(m), Clocks{m.watch, []clock.Reading{m.reading}} })
}

func (w *world) stopAround(m *machine) {
	if w.handovers && w.now < faultsEnd && w.IntN(3) > 0 {
		m.stopsAt = w.now + w.upTo(pick(w, 10*step, 500*time.Millisecond))
	}
}

// stopAtHandover may also replace the field process, or silence it until after the stop.
func (w *world) stopAtHandover(m *machine) {
	w.stopClock(m, w.now+w.upTo(8*time.Second))
	switch w.IntN(4) {
	case 0:
		m.process, m.trips, m.watch.Vacant = m.process+1, nil, true
	case 1:
		m.trips, m.silentUntil = nil, m.stoppedUntil+w.upTo(2*time.Second)
	}
}

func TestNoOldResultLooksNewBetweenOneServerAndTwo(t *testing.T) {
	playSeeds(t, troubles{harsh: true, members: true, clocks: true, handovers: true})
}

func TestOnlyAFieldProcessElsewhereDatesANoAmongStrangers(t *testing.T) {
	for _, local := range []bool{false, true} {
		r := newRoom(t, 1)
		hearField := func() {
			ours := r.clock(1)
			reading := clock.Reading{Process: 1, Local: local, Trip: clock.Trip{Sent: ours, Heard: r.now, Spoke: r.now, Back: ours}}
			if local {
				reading.Heard, reading.Spoke = ours, ours
			}
			r.schedulers[1].NoteClocks(func() (clock.Time, Clocks) { return ours, Clocks{Field: []clock.Reading{reading}} })
		}
		r.reply = no
		r.run(4*time.Second, hearField)
		lastNo := r.now
		r.reply, r.now, r.lost[1] = unsure, r.now.Add(time.Minute), time.Minute
		r.start(2)
		r.start(3)
		var age time.Duration
		r.run(5*time.Second, hearField, func() {
			if shown := r.schedulers[1].entries[0].shown; shown.Reply == no {
				age = r.clock(1).Sub(shown.asked) - r.now.Sub(lastNo)
			}
		})
		if age < 0 || (age > 2*time.Second) != local {
			t.Errorf("local: %t; the no is taken for %v older than it is", local, age)
		}
	}
}
