package station

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// Driver is the sensors' side of a host's stations. A station is named by its index in Config.Stations.
type Driver interface {
	// Enrol replaces a station's sensors. Of the messages in flight, only those of unchanged sensors may arrive, renumbered.
	// kept[i] is the old index of a sensor that is unchanged, or -1 for one that starts afresh.
	Enrol(station int, roster []wire.Spec, kept []int)
	// Command carries c to its sensor.
	Command(station int, c *wire.Command)
	// Clocks returns the station's own monotonic clock, and its sampling clock, on which
	// sample k of a sensor with period P is current from k*P until (k+1)*P.
	Clocks(station int, now clock.Time) (local, sampling clock.Time)
}

// Uplink is the servers' side. A server is named by an index from 0, and a message may be lost.
type Uplink interface {
	Send(server int, up *wire.Up)
}

// Config describes a Host.
type Config struct {
	Stations []string
	Servers  int
	Driver   Driver
	Uplink   Uplink
	Seed     uint64
}

const (
	// idleSeek bounds how long a host with nothing to say can miss a greeting, or the loss of its path to the leader.
	idleSeek = 3 * time.Second
	// If the last answer took over quickAnswer, a host gathers frames until the next, for up to gatherFor.
	// So a slow leader gets fewer packets.
	quickAnswer, gatherFor = 5 * time.Millisecond, 10 * time.Millisecond
)

// Host runs the stations of one field process over shared links. It talks on the link that greeted it last,
// and when acknowledgements stop it tries the other servers, which relay to the leader.
type Host struct {
	Config
	stations []station
	byName   map[string]int
	// due is when each station is next looked at, on the caller's clock.
	due    []clock.Time
	random *rand.Rand

	session, key uint64
	way
	// ungreeted is set while a station that has just started waits for a session of its own.
	ungreeted bool
	seekAt    clock.Time
	waits     waits
	seeks     int
	heardAt   clock.Time
	// Frames are gathered until sendAt.
	sendAt clock.Time
}

// NewHost returns a host whose stations have no sensors until the leader sends their rosters.
func NewHost(config Config) *Host {
	h := &Host{
		Config: config, byName: make(map[string]int, len(config.Stations)),
		random:    rand.New(rand.NewPCG(config.Seed, 0)),
		ungreeted: true, seekAt: clock.Never, sendAt: -clock.Never, waits: newWaits(len(config.Stations)),
		way: way{homeAt: clock.Never, homeBy: -clock.Never, homeGap: firstReturn},
	}
	for i, name := range config.Stations {
		h.stations, h.due = append(h.stations, newStation(name)), append(h.due, clock.Never)
		h.byName[name] = i
	}
	return h
}

// Restart empties a station's memory.
func (h *Host) Restart(now clock.Time, station int) {
	h.stations[station] = newStation(h.Stations[station])
	h.Driver.Enrol(station, nil, nil)
	h.ungreeted, h.seekAt, h.recent = true, now, nil
}

// Signal takes a sensor's supervision signal.
func (h *Host) Signal(now clock.Time, station int, sensor uint16, signal wire.Signal) {
	if s, m, sampling := h.member(now, station, sensor); m != nil {
		m.signal(signal, sampling)
		s.heardFrom(m, sampling)
	}
}

// Report takes a sensor's push, or its reply to a probe.
func (h *Host) Report(now clock.Time, station int, r *wire.Report) {
	if s, m, sampling := h.member(now, station, r.Sensor); m != nil && r.Seq >= m.oldestUseful {
		s.reports = append(s.reports, *r)
		m.report(&s.reports[len(s.reports)-1], sampling)
		s.followUp(m, sampling)
		s.heardFrom(m, sampling)
	}
}

// member finds a sensor that has just been heard, and has its station looked at in the next Tick.
func (h *Host) member(now clock.Time, station int, sensor uint16) (*station, *member, clock.Time) {
	s := &h.stations[station]
	if int(sensor) >= len(s.members) {
		return nil, nil, 0
	}
	h.due[station] = now
	_, sampling := h.Driver.Clocks(station, now)
	return s, &s.members[sensor], sampling
}

// Receive takes a message from a server.
func (h *Host) Receive(now clock.Time, server int, down *wire.Down) {
	switch {
	case down.Session == wire.Summons, h.mayDecline(now, down):
		h.setHome(server)
		h.resume(now, server)
		return
	case down.Session <= h.session && down.Key != 0 && down.Key != h.key:
		// The greeter is out of date, or the servers have lost their history. They learn it from this.
		h.Uplink.Send(server, &wire.Up{Seek: true, Session: h.session})
		return
	case down.Session < h.session:
		return
	case down.Session > h.session:
		h.session, h.key, h.ungreeted = down.Session, down.Key, false
		h.heard = 0
		h.setHome(server)
		h.waits.slowest = max(h.waits.slowest, unknownWait) // The leader is busy with every host.
		h.startOver(now, server, down)
	case server != h.server && len(down.Orders) > 0 && down.Number <= h.heard:
		return // It was held up on a link that the host has left, and later orders have come.
	case server != h.server && len(down.Orders) == 0 && h.sought(now, server):
		if h.mayResume(now) {
			h.resume(now, server)
			return
		}
		h.startOver(now, server, down)
	}
	h.heard = max(h.heard, down.Number)
	if server == h.server && !h.ungreeted && answers(down) {
		h.seekAt, h.seeks, h.heardAt, h.sendAt = clock.Never, 0, now, now
		h.waits.end(now, len(down.Orders) > 0)
	}
	for i := range down.Orders {
		if index, ok := h.byName[down.Orders[i].Station]; ok && h.stations[index].incarnation != 0 {
			h.order(now, index, down, &down.Orders[i])
		}
	}
}

// answers reports whether a message shows that the host is heard. Probes may still come when nothing gets back.
func answers(down *wire.Down) bool {
	return len(down.Orders) == 0 || slices.ContainsFunc(down.Orders, func(o wire.Order) bool { return o.Ack != 0 || o.Resync || o.Roster != nil })
}

// startOver has every station send a snapshot by this server, since frames and orders may have been lost.
func (h *Host) startOver(now clock.Time, server int, down *wire.Down) {
	h.move(now, server)
	h.recent = nil
	for i := range h.stations {
		s, _ := h.hear(now, i, down)
		s.snapshotDue = true
		if s.incarnation == 0 && !h.ungreeted {
			s.incarnation = h.session
		}
	}
}

// hear gives a station the leader's time to echo.
func (h *Host) hear(now clock.Time, index int, down *wire.Down) (s *station, sampling clock.Time) {
	s = &h.stations[index]
	s.echo, h.due[index] = down.Sent, now
	s.echoHeardAt, sampling = h.Driver.Clocks(index, now)
	return s, sampling
}

func (h *Host) order(now clock.Time, index int, down *wire.Down, o *wire.Order) {
	s, sampling := h.hear(now, index, down)
	switch {
	case o.Roster == nil:
		s.obey(o, sampling, func(c *wire.Command) { h.Driver.Command(index, c) })
	case o.Roster.Digest != s.digest:
		s.incarnation = h.session
		h.Driver.Enrol(index, o.Roster.Sensors, s.enrol(o.Roster, sampling))
	}
}

// Tick sends what is due, and returns the latest time at which to call it again.
func (h *Host) Tick(now clock.Time) (next clock.Time) {
	next = clock.Never
	// One message leaves in a Tick. The time that a frame waits after its clock was read becomes doubt about that clock.
	var frames []wire.Frame
	entries := 0
	for i := range h.due {
		if max(h.due[i], h.sendAt) <= now && entries < wire.BatchEntries {
			if frame := h.look(now, i); frame != nil {
				frames, entries = append(frames, *frame), entries+frame.Entries()
			}
		}
		next = min(next, h.due[i])
	}
	if len(frames) > 0 {
		h.sendFrames(now, frames)
		h.keep(now, frames)
		if entries < wire.BatchEntries && h.waits.latest > quickAnswer {
			h.sendAt = now.Add(gatherFor)
		}
	}
	next = min(max(next, h.sendAt), h.seekHome(now))
	if now >= h.seekAt {
		h.seek(now)
	} else if h.seekAt == clock.Never && (len(frames) > 0 || h.ungreeted || now.Sub(h.heardAt) >= idleSeek) {
		h.seekLater(now)
	}
	if h.seekAt == clock.Never {
		return min(next, h.heardAt.Add(idleSeek))
	}
	return min(next, h.seekAt)
}

func (h *Host) look(now clock.Time, index int) *wire.Frame {
	s := &h.stations[index]
	h.due[index] = clock.Never
	if s.incarnation == 0 {
		return nil
	}
	local, sampling := h.Driver.Clocks(index, now)
	frame, wake := s.speak(local, sampling)
	if wake != clock.Never {
		h.due[index] = now.Add(max(wake.Sub(sampling), time.Millisecond))
	}
	return frame
}
