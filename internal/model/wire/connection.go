package wire

import "sync"

const (
	// An acknowledgement may name a frame up to reachBack before the last one that was named.
	reachBack = 64
	// A server remembers no more than maxLogged frames, and acknowledges older ones by name and number.
	maxLogged = 4096
)

// Connection is both directions of a link, at either end. Each may be used by a goroutine of its own.
type Connection struct{ Up, Down Codec }

// NewConnection returns codecs that share a log of the frames, so that most acknowledgements take a few bits.
func NewConnection() *Connection {
	log := &frameLog{byName: map[string]*loggedStation{}}
	return &Connection{Up: Codec{log: log}, Down: Codec{log: log}}
}

// frameLog numbers a connection's frames from 0. A process logs each before its server does, and forgets it later,
// so it knows every frame that the server can name.
type frameLog struct {
	mu sync.Mutex
	// frames begins with number first.
	first  int64
	frames []loggedFrame
	byName map[string]*loggedStation
}

type loggedFrame struct {
	station *loggedStation
	seq     uint64
}

// loggedStation spares most frames and orders a search by name.
type loggedStation struct {
	name string
	// latest is the number of its last frame, which may have been forgotten.
	latest int64
}

func (l *frameLog) add(f *Frame, s *stationState, atServer bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.logged == nil {
		if s.logged = (&loggedStation{name: f.Station}); len(l.byName) < maxNumbered {
			l.byName[f.Station] = s.logged
		}
	}
	s.logged.latest = l.first + int64(len(l.frames))
	if l.frames = append(l.frames, loggedFrame{s.logged, f.Seq}); atServer {
		l.forgetBefore(s.logged.latest + 1 - maxLogged)
	}
}

func (l *frameLog) forgetBefore(number int64) {
	if number > l.first {
		l.first, l.frames = number, l.frames[number-l.first:]
	}
}

// acknowledged returns the number of a station's latest frame, if the log has that and its Seq is ack.
func (l *frameLog) acknowledged(s *stationState, ack uint64) (number int64, found bool) {
	if s == nil || ack == 0 {
		return 0, false
	}
	if s.logged == nil {
		s.logged = l.byName[s.name]
	}
	if s.logged == nil || s.logged.latest < l.first {
		return 0, false
	}
	return s.logged.latest, l.frames[s.logged.latest-l.first].seq == ack
}

// answer codes which logged frame an order acknowledges, and returns its station. That is nil if the order must name it.
func (c *Codec) answer(o *Order) (s *stationState) {
	l := c.log
	if l == nil {
		return nil
	}
	if !c.reading {
		s = c.numbered(o.Station)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	number, found := l.acknowledged(s, o.Ack)
	if !c.bit(found) {
		return nil
	}
	if number = c.delta(number, &c.answered); number < l.first || number >= l.first+int64(len(l.frames)) {
		c.fail()
		return nil
	}
	c.answered++
	o.Station, o.Ack = l.frames[number-l.first].station.name, l.frames[number-l.first].seq
	if l.forgetBefore(number - reachBack); c.reading {
		s = c.numbered(o.Station)
	}
	return s
}

func (c *Codec) numbered(name string) *stationState {
	if number := c.byName[name]; number != 0 {
		return c.stations[number-1]
	}
	return nil
}
