package cluster

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	pingInterval = 50 * time.Millisecond
	// quickTrip is the longest round trip for which the timers need no slack.
	quickTrip = leastTimeout / 2
	// margin leaves room for a burst that is worse than any so far.
	margin      = 3
	lagHalfLife = 30 * time.Second
	// longestLull is how soon after one slow trip another must begin, for the two to show a slow network.
	longestLull = 3 * time.Second
	// A spell of slow trips is over after shortestCalm without one, plus as long as it lasted, up to longestCalm.
	shortestCalm, longestCalm = 5 * time.Second, 30 * time.Second
)

// lag is what a member knows of how slow the network has lately been.
//
// It is learned from the time that a leader's pings take to come back from a majority, and never from silence.
// A pause teaches nothing. Nor does a partition, which holds one batch of pings up: a delay must show twice.
type lag struct {
	pingAt  clock.Time
	ledAt   clock.Time         // when it last pinged as the leader
	awakeAt clock.Time         // when it will have read all that came while it was last paused
	echoes  map[int]clock.Time // the latest ping that each server has sent back

	latest                  time.Duration
	recent                  []slowTrip    // of any leader
	worst                   time.Duration // as of slowAt
	spellAt, slowAt, calmAt clock.Time
}

type slowTrip struct {
	leader  int
	endedAt clock.Time
	took    time.Duration
}

// worstTrip returns the worst trip of the present spell, faded by its age, or zero between spells.
func (l *lag) worstTrip(now clock.Time) time.Duration {
	if now >= l.calmAt {
		return 0
	}
	return clock.Faded(l.worst, now.Sub(l.slowAt), lagHalfLife)
}

// learn believes a trip as far as a recent one bears it out, which must be another leader's, or have ended before this one began.
func (l *lag) learn(now clock.Time, leader int, trip time.Duration) {
	l.recent = slices.DeleteFunc(l.recent, func(t slowTrip) bool { return now.Sub(t.endedAt) > longestLull+longestTimeout })
	var borneOut time.Duration
	for _, earlier := range l.recent {
		if lull := now.Sub(earlier.endedAt) - trip; (lull >= 0 || earlier.leader != leader) && lull <= longestLull {
			borneOut = max(borneOut, min(trip, earlier.took))
		}
	}
	l.recent = append(l.recent, slowTrip{leader, now, trip})
	if borneOut == 0 {
		return
	}
	if now >= l.calmAt {
		l.spellAt = now
	}
	l.worst, l.slowAt = max(l.worstTrip(now), borneOut), now
	l.calmAt = now.Add(min(shortestCalm+now.Sub(l.spellAt), longestCalm))
}

// slack is what to add to a wait for an answer. It follows the latest trip, not the worst, because
// asking again too soon costs little.
func (m *Member) slack() time.Duration { return max(0, m.lag.latest-quickTrip) * 3 / 2 }

// timeout is the silence after which a follower gives up its leader, and a leader its quorum.
func (m *Member) timeout() time.Duration {
	trip := max(m.lag.latest, m.lag.worstTrip(m.now))
	return min(leastTimeout+margin*max(0, trip-quickTrip), longestTimeout)
}

func (m *Member) runPings() {
	if m.now < m.lag.pingAt {
		return
	}
	m.lag.pingAt = m.now.Add(pingInterval)
	if m.lead != nil {
		m.lag.ledAt = m.now
	}
	m.broadcast(encode(kindPing, ping{m.now}))
}

// onPing leaves out pings that may have waited for this process, and not for the network.
func (m *Member) onPing(from int, msg ping) {
	if m.now >= m.lag.awakeAt {
		m.config.Network.Send(from, encode(kindEcho, msg), false)
	}
}

func (m *Member) onEcho(from int, msg ping) {
	if msg.Sent > m.now { // An earlier process sent it.
		return
	}
	before := m.echoedByMajority()
	m.lag.echoes[from] = max(m.lag.echoes[from], msg.Sent)
	if m.echoedByMajority() == before {
		return
	}
	// What delayed one leader will delay the next. A follower's bad link is its own affair.
	if m.lag.latest = m.now.Sub(msg.Sent); m.lag.latest > quickTrip && msg.Sent <= m.lag.ledAt {
		m.lag.learn(m.now, m.config.Self, m.lag.latest)
		m.broadcast(encode(kindSlow, slow{m.lag.latest}))
	}
}

func (m *Member) onSlow(from int, msg slow) { m.lag.learn(m.now, from, msg.RoundTrip) }

// echoedByMajority returns the latest ping that a majority of servers have had, counting this one.
func (m *Member) echoedByMajority() clock.Time {
	var sent []clock.Time
	for server := range m.currentRoster() {
		if server == m.config.Self {
			sent = append(sent, m.now)
		} else {
			sent = append(sent, m.lag.echoes[server])
		}
	}
	slices.Sort(sent)
	return sent[(len(sent)-1)/2]
}
