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
	log := &frameLog{latest: map[string]int64{}}
	return &Connection{Up: Codec{log: log}, Down: Codec{log: log}}
}

// frameLog numbers a connection's frames from 0. A process logs each before its server does, and forgets it later,
// so it knows every frame that the server can name.
type frameLog struct {
	mu sync.Mutex
	// frames begins with number first. latest is the number of each station's last one.
	first  int64
	frames []loggedFrame
	latest map[string]int64
}

type loggedFrame struct {
	station string
	seq     uint64
}

func (l *frameLog) add(f *Frame, atServer bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	number := l.first + int64(len(l.frames))
	if l.frames, l.latest[f.Station] = append(l.frames, loggedFrame{f.Station, f.Seq}), number; atServer {
		l.forgetBefore(number + 1 - maxLogged)
	}
}

func (l *frameLog) forgetBefore(number int64) {
	for ; l.first < number; l.first, l.frames = l.first+1, l.frames[1:] {
		if station := l.frames[0].station; l.latest[station] == l.first {
			delete(l.latest, station)
		}
	}
}

// answer codes which logged frame an order acknowledges, and reports false if it is none.
func (c *Codec) answer(o *Order) bool {
	l := c.log
	l.mu.Lock()
	defer l.mu.Unlock()
	number, logged := l.latest[o.Station]
	if !c.bit(logged && o.Ack != 0 && l.frames[number-l.first].seq == o.Ack && c.byName[o.Station] != 0) {
		return false
	}
	if number = c.delta(number, &c.answered); number < l.first || number >= l.first+int64(len(l.frames)) {
		c.fail()
		return false
	}
	c.answered++
	o.Station, o.Ack = l.frames[number-l.first].station, l.frames[number-l.first].seq
	l.forgetBefore(number - reachBack)
	return true
}
