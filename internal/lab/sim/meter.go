package sim

import (
	"maps"
	"math"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// bareCost is the price of an exchange that holds neither a contact nor a vouch.
const bareCost = 1

// meter prices the field's traffic. It knows only the messages that it is shown, and takes no
// station's word for what they cost. A message is shown as it is sent, so a lost one costs the same.
type meter struct {
	totals   Totals
	stations []stationAccount
	// asked lists the stations with an order that is bare unless a probe follows it.
	asked []int
	links map[int]*linkAccount
	// encoded is the last message, kept for its memory.
	encoded []byte
	unsized bool
}

// linkAccount lasts as long as a connection.
type linkAccount struct {
	// pinged counts the pings that have had no reply.
	pinged int
	*wire.Connection
}

type stationAccount struct {
	sensors []sensorAccount
	// unanswered counts the frames whose acknowledgement, which is free, has not come yet.
	unanswered int
	// asks counts the orders since the last settlement that no probe has paid for.
	asks int
}

type sensorAccount struct {
	cost     float64
	quantity string
	period   time.Duration
	// A server that got every frame holds a promise if promised is set, and evidence through sample covered.
	promised bool
	covered  int64
	// Each report from the sensor pays for one trip up the link, and each push for one acknowledgement.
	unforwarded, unacknowledged int
	// Bit i of probed says that a probe for sample lastProbed-i has arrived.
	lastProbed int64
	probed     uint64
	// carried is set while a frame that holds the sensor's reading is being priced.
	carried bool
}

func newMeter(stations int) *meter {
	return &meter{totals: Totals{ByQuantity: map[string]float64{}}, stations: make([]stationAccount, stations), links: map[int]*linkAccount{}}
}

func (m *meter) read() Totals {
	totals := m.totals
	totals.ByQuantity = maps.Clone(totals.ByQuantity)
	return totals
}

func (m *meter) contact(s *sensorAccount, count *uint64) {
	*count++
	m.totals.SensorCost += s.cost
	m.totals.ByQuantity[s.quantity] += s.cost
}

func (m *meter) bare(count *uint64) {
	*count++
	m.totals.StationCost += bareCost
}

// report notes that a sensor sent a push, or the reply to a probe.
func (m *meter) report(station int, sensor uint16, pushed bool) {
	s := &m.stations[station].sensors[sensor]
	s.unforwarded++
	if pushed {
		s.unacknowledged++
		m.contact(s, &m.totals.Pushes)
	}
}

// command notes a message to a sensor. Any but the acknowledgement of a push starts a contact.
func (m *meter) command(station int, c *wire.Command) {
	account := &m.stations[station]
	if int(c.Sensor) >= len(account.sensors) {
		return
	}
	s := &account.sensors[c.Sensor]
	if !c.Probe && s.unacknowledged > 0 {
		s.unacknowledged--
		return
	}
	m.contact(s, &m.totals.Probes)
	account.asks = max(0, account.asks-1)
}

// relayed notes a command for a hub. The datagrams that follow are priced as they are sent.
func (m *meter) relayed(station int, c *wire.Command) {
	if account := &m.stations[station]; c.Probe {
		account.asks = max(0, account.asks-1)
	}
}

// probeArrived looks for a second probe of one sample, among the last 64.
func (m *meter) probeArrived(station int, c *wire.Command) {
	s := &m.stations[station].sensors[c.Sensor]
	if s.probed == 0 || c.Through > s.lastProbed {
		s.probed, s.lastProbed = s.probed<<uint64(c.Through-s.lastProbed), c.Through
	}
	bit := uint64(1) << (s.lastProbed - c.Through)
	if s.probed&bit != 0 {
		m.totals.DoubleProbes++
	}
	s.probed |= bit
}

func (m *meter) link(index int) *linkAccount {
	if m.links[index] == nil {
		m.links[index] = &linkAccount{Connection: wire.NewConnection()}
	}
	return m.links[index]
}

// up counts a message's bytes, and prices the part that belongs to no station.
func (m *meter) up(link int, up *wire.Up) {
	l := m.link(link)
	m.totals.Messages++
	if !m.unsized {
		m.encoded = l.Up.AppendUp(m.encoded[:0], up)
	}
	if m.totals.Bytes += uint64(len(m.encoded)); up.Ping {
		l.pinged++
	}
	if up.Ping || len(up.Frames) == 0 {
		m.bare(&m.totals.BareFrames)
	}
}

// down is like up. The reply to a ping is part of that exchange, and a request for the time is paid for by its answer.
func (m *meter) down(link int, down *wire.Down) {
	l := m.link(link)
	m.totals.Messages++
	if !m.unsized {
		m.encoded = l.Down.AppendDown(m.encoded[:0], down)
	}
	if m.totals.Bytes += uint64(len(m.encoded)); len(down.Orders) > 0 || down.AskClock {
		return
	}
	if l.pinged > 0 {
		l.pinged--
	} else {
		m.bare(&m.totals.BareOrders)
	}
}

// order prices an order. A lost one cannot count on the probes or the snapshot that would have followed it.
func (m *meter) order(station int, o *wire.Order, lost bool) {
	account := &m.stations[station]
	switch {
	case (o.Ack != 0 || o.Incarnation != 0) && account.unanswered > 0:
		account.unanswered--
	case (o.Resync || o.Resend) && !lost:
	default:
		account.asks++
		m.asked = append(m.asked, station)
	}
	for i := range o.Commands {
		if lost {
			m.command(station, &o.Commands[i])
		}
	}
}

// settle charges for the orders that led to no probe. Call it once the stations have acted on them.
func (m *meter) settle() {
	for _, station := range m.asked {
		for account := &m.stations[station]; account.asks > 0; account.asks-- {
			m.bare(&m.totals.BareOrders)
		}
	}
	m.asked = m.asked[:0]
}

func (m *meter) frame(station int, f *wire.Frame) {
	account := &m.stations[station]
	account.unanswered++
	sensors := account.sensors
	if f.Snapshot {
		for i := range sensors {
			sensors[i].promised = false
		}
	}
	for _, sensor := range f.Resent {
		m.contact(&sensors[sensor], &m.totals.Retries)
	}
	for i := range f.Reports {
		r := &f.Reports[i]
		s := &sensors[r.Sensor]
		if s.unforwarded > 0 {
			s.unforwarded--
		} else {
			m.contact(s, &m.totals.Retries)
		}
		s.promised, s.covered = r.Promise.Number != 0, r.Sample
	}
	for _, p := range f.Promises {
		s := &sensors[p.Sensor]
		s.promised, s.covered = p.Promise.Number != 0, p.Promise.Start-1
	}
	if cost := account.vouch(f); cost > 0 {
		m.totals.Vouches++
		m.totals.StationCost += cost
	} else if len(f.Reports) == 0 {
		m.bare(&m.totals.BareFrames)
	}
}

// vouch returns the cost of the cheapest sensor whose evidence the frame extends without its reading, or zero.
func (a *stationAccount) vouch(f *wire.Frame) float64 {
	if f.Vouch == nil {
		return 0
	}
	cheapest := math.Inf(1)
	for i := range f.Reports {
		a.sensors[f.Reports[i].Sensor].carried = true
	}
	behind := make(map[uint16]int64, len(f.Vouch.Behind))
	for _, b := range f.Vouch.Behind {
		behind[b.Sensor] = b.Through
	}
	for i := range a.sensors {
		s := &a.sensors[i]
		through, late := behind[uint16(i)]
		if !late {
			through = f.Vouch.Through.Sample(s.period)
		}
		if s.promised && through > s.covered {
			s.covered = through
			if !s.carried {
				cheapest = min(cheapest, s.cost)
			}
		}
		s.carried = false
	}
	if math.IsInf(cheapest, 1) {
		return 0
	}
	return cheapest
}
