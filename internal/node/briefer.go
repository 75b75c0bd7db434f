package node

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
)

const (
	briefEvery = 10 * time.Millisecond
	// A briefing holds dossiers of about dossierSensors sensors, and only while fewer than dossierWindow are on their way.
	dossierSensors, dossierWindow = 1000, 8
	// The understudy works on the queries for rehearsal, to learn what is in demand, or until none has come for rehearsalLull.
	rehearsal, rehearsalLull = 2 * time.Second, 100 * time.Millisecond
)

// stage is how far a handover has come. Each begins once the heir has applied the one before.
type stage uint8

const (
	opening stage = iota
	copying
	rehearsing
	rehearsed
)

// briefer is the leader's side of a handover.
type briefer struct {
	lead *leadership
	heir int
	// next is the briefing that is being filled.
	next   Briefing
	sentAt clock.Time

	stage      stage
	stageBegan clock.Time
	// stageEnd is the stage's last briefing, or zero until that is known.
	stageEnd, applied uint64
	copied            int
	askedAt           clock.Time

	echo, heardAt clock.Time
	// deposedAt is when the leadership ended, or Never.
	deposedAt clock.Time
}

func (l *leadership) brief(now clock.Time, heir int) {
	b := &briefer{lead: l, heir: heir, next: Briefing{ID: l.sessions.draw(), Seq: 1, Epoch: l.epoch}, stageEnd: 1, heardAt: now, deposedAt: clock.Never}
	l.briefer = b
	b.send(now)
}

func (b *briefer) stageDone() bool { return b.stageEnd != 0 && b.applied >= b.stageEnd }

func (b *briefer) awaitsElection() bool {
	return b.heir != b.lead.self && b.stage == rehearsed && b.stageDone()
}

func (b *briefer) tick(now clock.Time) {
	if b.heir != b.lead.self && now.Sub(min(b.heardAt, b.deposedAt)) > handoverSilence {
		b.lead.briefer = nil
		if b.deposedAt != clock.Never {
			b.lead.stepDown(now)
		}
		return
	}
	if b.stageDone() && b.stage < rehearsed {
		b.begin(now, b.stage+1)
	}
	switch {
	case b.stage == opening:
		return
	case b.stageEnd != 0:
	case b.stage == copying && b.next.Seq-b.applied <= dossierWindow:
		b.copyStations(now)
	case b.stage == rehearsing && (now.Sub(b.stageBegan) >= rehearsal || now.Sub(b.askedAt) >= rehearsalLull):
		b.begin(now, rehearsed)
	}
	if n := &b.next; len(n.Ups)+len(n.Dossiers)+len(n.Asks)+len(n.Replied) > 0 || now.Sub(b.sentAt) >= briefEvery {
		b.send(now)
	}
}

func (b *briefer) begin(now clock.Time, next stage) {
	b.stage, b.stageBegan, b.stageEnd = next, now, 0
	switch next {
	case rehearsing:
		b.askedAt = now
		b.lead.engine.InHand(now, func(from engine.Origin, ask Ask) { b.asked(now, from, ask) })
	case rehearsed:
		b.next.Rehearsed, b.stageEnd = true, b.next.Seq
	default:
	}
}

func (b *briefer) copyStations(now clock.Time) {
	e := b.lead.engine
	for sensors := 0; sensors < dossierSensors && b.copied < e.Stations(); b.copied++ {
		dossier := e.Dossier(now, int32(b.copied))
		b.next.Dossiers, sensors = append(b.next.Dossiers, dossier), sensors+1+len(dossier.Evidence.Sensors)
	}
	if b.copied == e.Stations() {
		b.stageEnd = b.next.Seq
	}
}

func (b *briefer) asked(now clock.Time, from engine.Origin, ask Ask) {
	if b.stage >= rehearsing {
		ask.Left -= returnTime
		b.next.Asks, b.askedAt = append(b.next.Asks, RoutedAsk{from, ask}), now
	}
}

func (b *briefer) replied(to engine.Origin) {
	if b.stage >= rehearsing {
		b.next.Replied = append(b.next.Replied, to)
	}
}

func (b *briefer) send(now clock.Time) {
	out := b.next
	out.Sent, out.Echo, out.Held = now.Add(b.lead.shift), b.echo, now.Sub(b.heardAt)
	b.next, b.sentAt = Briefing{ID: out.ID, Seq: out.Seq + 1, Epoch: out.Epoch}, now
	b.lead.sendHandover(b.heir, &Handover{Briefing: &out})
}

func (b *briefer) takeProgress(now, arrived clock.Time, p *Progress) {
	if p.ID != b.next.ID {
		return
	}
	l := b.lead
	b.applied, b.echo, b.heardAt = max(b.applied, p.Applied), p.Sent, arrived
	for _, probes := range p.Probes {
		probes.Down.Sent = now
		l.Orders(probes.To, &probes.Down)
	}
	if !p.Stop {
		return
	}
	b.next.Sessions = new(l.sessions)
	b.send(now)
	l.briefer, l.engine = nil, nil
	if b.heir != l.self {
		l.leader = b.heir
		l.stepDown(now)
	}
}
