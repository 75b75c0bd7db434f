package iec104

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
)

// kind is one RTU with its gateway, among those that the package comment allows, and how it is read.
type kind struct {
	asked subject
	// numbers is the frames that have their request's number: "all", "none", "control" or "data".
	// "latest" gives each that of the latest request, and "own" an address that our numbers will meet.
	numbers string
	// groups is what it does with a group that no source names: "serves", "refuses" at once, "queues" the refusal, "ignores",
	// or "closes" the connection. One that "relabels" has such groups empty, and terminates every group as the whole station.
	groups         string
	confirmsAtOnce bool
	// overlap is "queues", "restarts" or "declared", which restarts and whose source says so.
	overlap string
}

func everyKind() (kinds []kind) {
	var k kind
	for _, k.asked = range []subject{wholeStation, groupOf(3), {true, 1}} {
		for _, k.numbers = range []string{"all", "none", "control", "data", "latest", "own"} {
			for _, k.groups = range []string{"serves", "refuses", "queues", "ignores", "closes", "relabels"} {
				for _, k.overlap = range []string{"queues", "restarts", "declared"} {
					for _, k.confirmsAtOnce = range []bool{true, false} {
						if k.confirmsAtOnce || k.overlap != "restarts" { // One that confirms in turn never has two to overlap.
							kinds = append(kinds, k)
						}
					}
				}
			}
		}
	}
	return kinds
}

const scadaNumber, ownNumber = 99, 6

// epoch is the one time in the model, since nothing that the search checks may depend on a clock.
var epoch = time.Unix(1, 0).UTC()

// job is a reply that the RTU has yet to finish.
type job struct {
	// frame is the next one to send.
	frame
	// old says that its values were taken before the reading in hand began.
	old, foreign, repeated bool
	// crossed counts our requests that have reached the RTU while this frame was held.
	crossed uint64
}

// world is an RTU, the process that reads it, and that process's device folder.
type world struct {
	kind
	rule    rule
	station *account
	disk    books

	jobs []job
	// held has the frames that have left the RTU on a link that has stalled. stalls says that the next one begins that.
	held   []job
	stalls bool
	// inside says that they wait in the RTU instead, so that they acknowledge each request which comes meanwhile.
	inside bool
	latest uint8
	// unacknowledged is the last reply, until our next request shows that it came.
	unacknowledged []job
	// busy says that the next request is refused at once.
	busy bool
	// unlisted says that a reply may be under way which the station had no means to list.
	unlisted bool
	// met says that the station has heard the other master read the point, while nothing else was under way.
	met bool
	// crowded says that the other master has asked anything.
	crowded bool
	// seasoned says that the station has read this RTU before.
	seasoned bool

	// kept has the old of each data frame that the station has kept.
	kept  []bool
	wrong bool
}

func (b books) clone() books {
	b.Interrogations, b.Reads, b.Shared = b.Interrogations.Clone(), b.Reads.Clone(), maps.Clone(b.Shared)
	return b
}

func (w world) clone() *world {
	a := *w.station
	a.books, a.unconfirmed, a.numbers.trials = a.clone(), a.unconfirmed.Clone(), maps.Clone(a.numbers.trials)
	w.station, w.jobs, w.held, w.kept = &a, slices.Clone(w.jobs), slices.Clone(w.held), slices.Clone(w.kept)
	return &w
}

func (w *world) reading() bool { return w.station.reading.state == open }

// settle lets the station act until it must wait, and returns for what.
func (w *world) settle() step {
	for w.station.reading.state != none {
		w.rule.bend(w.station)
		next := w.station.next()
		if next == send || next == finish {
			w.disk = w.station.clone()
		}
		if next != send {
			w.wrong = w.wrong || w.station.reading.state == taken && slices.Contains(w.kept, true)
			return next
		}
		for i := 0; i < len(w.held) && !w.inside; i++ {
			w.held[i].crossed++
		}
		w.unacknowledged = nil
		w.receive(job{frame: w.station.reading.last})
	}
	return finish
}

func (w *world) begin() {
	for i := range w.jobs {
		w.jobs[i].old = true
	}
	for i := range w.held {
		w.held[i].old = true
	}
	w.kept = nil
	w.station.begin(w.asked, source.Habits{Restarts: w.overlap == "declared", QueuesRefusals: w.groups == "queues"}, epoch)
}

func (w *world) receive(j job) {
	w.latest, w.crowded = j.number, w.crowded || j.foreign
	unserved := j.subject != w.asked && j.subject != wholeStation && w.groups != "serves" && w.groups != "relabels"
	switch {
	case unserved && w.groups == "closes":
		w.reconnect(false)
		return
	case unserved && w.groups == "ignores":
		return
	case unserved || w.busy:
		if j.role, w.busy = refusal, false; w.groups != "queues" {
			w.send(j)
			return
		}
	case j.byRead:
		j.role = data
	default:
		if j.role = confirmation; w.confirmsAtOnce {
			if w.overlap != "queues" {
				w.jobs = slices.DeleteFunc(w.jobs, func(j job) bool { return !j.byRead && !j.repeated && j.role != refusal })
			}
			for len(w.jobs) > 0 && w.jobs[0].repeated { // These are already on the wire.
				w.deliver(0)
			}
			w.send(j)
			j.role = data
		}
	}
	w.jobs = append(w.jobs, j)
}

func (w *world) send(j job) {
	f := j.frame
	if w.groups == "relabels" && f.role == termination {
		f.subject = wholeStation
	} else if w.groups == "relabels" && f.role == data && f.isMarkerGroup() {
		return
	}
	switch {
	case w.numbers == "latest" && !j.repeated:
		f.number = w.latest
	case w.numbers == "own":
		f.number = ownNumber
	case w.numbers == "none", w.numbers == "control" && f.role == data, w.numbers == "data" && f.role != data:
		f.number = 0
	}
	if j.frame = f; w.stalls || len(w.held) > 0 {
		w.held, w.stalls = append(w.held, j), false
	} else {
		w.arrive(j)
	}
}

func (w *world) release() {
	j := w.held[0]
	w.held = w.held[1:]
	w.inside = w.inside && len(w.held) > 0
	w.arrive(j)
}

func (w *world) arrive(j job) {
	if w.station.hear(j.frame, j.crossed, epoch) {
		w.kept = append(w.kept, j.old)
	}
	w.kept = w.kept[len(w.kept)-w.station.reading.kept:]
}

func (w *world) deliver(i int) {
	j := w.jobs[i]
	if w.jobs[i].role++; j.byRead || j.role >= termination {
		w.jobs = slices.Delete(w.jobs, i, i+1)
		again := job{frame: j.frame, old: true, repeated: true}
		if w.numbers == "latest" && !j.repeated {
			again.number = w.latest
		}
		if j.role == termination {
			again.role = confirmation
		}
		w.unacknowledged = []job{again}
	}
	w.send(j)
}

// mayDeliver lets a read overtake interrogations, and nothing else overtake anything.
func (w *world) mayDeliver(i int) bool {
	return i == 0 || w.jobs[i].byRead && !slices.ContainsFunc(w.jobs[:i], func(j job) bool { return j.byRead || j.repeated })
}

func (w *world) reconnect(repeat bool) {
	if w.station.reading.state == open { // Its turn ends with an error.
		w.station.cutOff()
		w.disk = w.station.clone()
	}
	w.station.missedFrames()
	if repeat {
		w.jobs = slices.Concat(w.unacknowledged, w.jobs)
	}
	w.unlisted = w.unlisted || slices.ContainsFunc(w.jobs, func(j job) bool { return j.foreign || j.repeated })
	w.kept, w.unacknowledged, w.held, w.inside = nil, nil, nil, false
}

// handOver is a restart, or the turn of a check. The other process knows only what was saved.
func (w *world) handOver(repeat bool) {
	w.station = newAccount(w.station.numbers.last + 20)
	w.station.books = w.disk.clone()
	w.rule.restart(w.station)
	w.reconnect(repeat)
}

// mayStopListening is the two assumptions that the package comment makes. An RTU that has served a marker gets neither.
func (w *world) mayStopListening() bool {
	return len(w.jobs)+len(w.held) == 0 || !w.unlisted && w.numbers != "latest" || w.seasoned && w.groups == "serves" && w.rule == byProof
}

func (w *world) stopListening() {
	w.unlisted = w.unlisted && len(w.jobs) > 0
	w.station.listened()
	w.rule.afterSilence(w.station)
	w.begin()
}

// event is one thing that may happen next. A fault counts towards the search's depth.
type event struct {
	name  string
	fault bool
	do    func(*world)
}

func (w *world) events(waits step) (events []event) {
	add := func(name string, fault bool, do func(*world)) { events = append(events, event{name, fault, do}) }
	for i, j := range w.jobs {
		if w.mayDeliver(i) {
			add("a frame comes", false, func(w *world) { w.deliver(i) })
		}
		add("the rest of a reply is lost", true, func(w *world) { w.jobs = slices.Delete(w.jobs, i, i+1) })
		if (j.role == confirmation || j.byRead) && !j.repeated && w.groups != "queues" {
			add("a request is refused out of turn", true, func(w *world) { w.jobs[i].role = refusal; w.deliver(i) })
		}
	}
	switch {
	case waits == await:
		add("the wait ends", len(w.jobs)+len(w.held) > 0, func(w *world) { w.station.timedOut(); w.rule.afterTimeout(w.station) })
	case waits == listen && w.mayStopListening():
		add("the listening ends", len(w.jobs)+len(w.held) > 0, (*world).stopListening)
	}
	if !w.busy {
		add("the RTU gets busy", true, func(w *world) { w.busy = true })
	}
	for repeats := range 1 + len(w.unacknowledged) {
		add(fmt.Sprint("a new connection, with repeats: ", repeats), true, func(w *world) { w.reconnect(repeats > 0) })
		add(fmt.Sprint("another process takes over, with repeats: ", repeats), true, func(w *world) { w.handOver(repeats > 0) })
	}
	scada := func(s subject) func(*world) {
		return func(w *world) { w.receive(job{frame: frame{subject: s, number: scadaNumber}, foreign: true}) }
	}
	// With no answer to a marker, only one reply that waits inside the RTU can be passed over.
	if w.confirmsAtOnce && (!w.inside || w.station.Markers[groupMarker].Answered) {
		add("the SCADA interrogates", true, scada(wholeStation))
	}
	if len(w.held) > 0 {
		add("a held frame comes", false, (*world).release)
	} else if w.confirmsAtOnce {
		add("the SCADA interrogates as the link stalls", true, func(w *world) { w.stalls = true; scada(wholeStation)(w) })
		if w.station.checksEach {
			add("the SCADA interrogates as the RTU stalls", true, func(w *world) { w.stalls, w.inside = true, true; scada(wholeStation)(w) })
		}
	}
	// Another master's first read of the point is byte for byte ours, unless it has a true number.
	if w.asked.byRead && (w.met || w.seasoned && (w.numbers == "all" || w.numbers == "data")) {
		add("the SCADA reads the point", true, scada(w.asked))
	}
	return events
}

// readInPeace makes one reading with no faults, and returns its outcome.
func (w *world) readInPeace() state {
	for w.begin(); ; {
		switch waits := w.settle(); {
		case len(w.held) > 0:
			w.release()
		case len(w.jobs) > 0:
			w.deliver(0)
		case waits == await:
			w.station.timedOut()
		case waits == listen:
			w.stopListening()
		default:
			return w.station.reading.state
		}
	}
}
